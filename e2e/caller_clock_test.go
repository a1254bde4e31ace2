package e2e

import (
	"math"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/tool/local"
)

// To a host, a caller whose clock is an hour ahead is the same as having been frozen for an hour.
func TestAHostProvesItsFreshnessAgainWhenACallersClockJumps(t *testing.T) {
	plan := smallest()
	plan.Cuttable = true
	c := start(t, plan)
	trainer := newTrainer(c.publisher("trainer"))
	c.must(trainer.step(c.ctx))
	c.awaitEqual(trainer)

	connect := func(node *local.Process) freshetv1.LookupServiceClient {
		return freshetv1.NewLookupServiceClient(c.dial(node.Address))
	}
	expect := func(who string, caller freshetv1.LookupServiceClient, clock time.Time, want codes.Code) {
		t.Helper()
		_, lookup := caller.Lookup(c.ctx, &freshetv1.LookupRequest{Table: "users", Ids: []uint64{7}, CallerTimeUs: clock.UnixMicro()})
		_, scan := caller.Scan(c.ctx, &freshetv1.ScanRequest{Table: "users", CallerTimeUs: clock.UnixMicro()})
		for _, err := range []error{lookup, scan} {
			if status.Code(err) != want || err != nil && !strings.Contains(err.Error(), "may have been frozen") {
				t.Errorf("%s got %v, want %v", who, err, want)
			}
		}
	}
	nodes := []*local.Process{c.Hosts[0], c.Relays["europe"][0]}
	known := map[*local.Process]freshetv1.LookupServiceClient{}
	for _, node := range nodes {
		known[node] = connect(node)
		expect("a caller with a fast clock", known[node], time.Now().Add(time.Hour), codes.OK)
		expect("one with an absurd clock", connect(node), time.UnixMicro(math.MaxInt64), codes.OK)
	}

	c.SetCut("europe", c.Origins, true)
	for _, node := range nodes {
		expect("in a cut, the same caller", known[node], time.Now().Add(time.Hour), codes.OK)
		expect("the same, an hour later", known[node], time.Now().Add(2*time.Hour), codes.Unavailable)
		expect("a new caller, an hour ahead", connect(node), time.Now().Add(time.Hour), codes.Unavailable)
		expect("one that is a minute ahead", connect(node), time.Now().Add(time.Minute), codes.OK)
		expect("one with a slow clock", connect(node), time.Now().Add(-time.Hour), codes.OK)
		expect("one whose clock is right", connect(node), time.Now(), codes.OK)
		if _, err := c.fetch(node, "/readyz"); err != nil {
			t.Errorf("callers have made %s unready: %v", node.Name, err)
		}
	}
}
