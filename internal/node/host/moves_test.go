package host

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/model/placement"
	"github.com/larkfeed/freshet/internal/node/config"
	"github.com/larkfeed/freshet/internal/node/relay"
)

// The old process runs on with its old file, and is the only relay that the host is told to ask.
func TestAMovedRelaysOldProcessDoesNotKeepAHostFromTheNewOne(t *testing.T) {
	t.Parallel()
	r := newRegion(t)
	text, err := os.ReadFile(r.configPath)
	r.check(err)
	path, address := filepath.Join(r.folder, "moved.yaml"), r.freeAddress()
	r.check(os.WriteFile(path, []byte(strings.Replace(string(text), r.relays[1], address, 1)), 0o600))
	cluster, err := config.Load(path)
	r.check(err)
	moved := cluster.Catalog()
	moved.Revision = r.origin.Catalog().Revision + 1
	r.origin.Learn(moved)
	r.await(func() error {
		response, err := http.Get("http://" + r.relays[1] + "/readyz")
		if err != nil {
			return err
		}
		defer response.Body.Close()
		if why, _ := io.ReadAll(response.Body); !strings.Contains(string(why), address) {
			return fmt.Errorf("the old process has not heard of its move: %s", why)
		}
		return nil
	})
	r.stopRelay[0]()
	r.run(func(ctx context.Context) error {
		return relay.Run(ctx, relay.Options{ConfigPath: path, Name: "r1", Data: t.TempDir(), Log: r.log("moved")})
	})

	r.publish(items, model(100, 1))
	options := r.hostOptions(whole)
	options.Relay = r.relays[1]
	host, _ := r.startHost(options)
	r.await(r.holds(host, "items", model(100, 1)))
}

func TestAHostDoubtsOnlyAnAddressThatItHasSeenARelayLeave(t *testing.T) {
	old, now := placement.List{{Name: "r1", Address: "old"}}, placement.List{{Name: "r1", Address: "new"}}
	described := &freshetv1.DescribeResponse{Relays: []*freshetv1.Node{{Name: "r1", Address: "old"}}}
	moving := placement.Membership{Relays: now, Change: placement.Change{Stage: placement.Leaving, Other: old}}
	var m moves
	for _, step := range []struct {
		when            string
		recorded        placement.Membership
		connected       placement.List
		ready           bool
		misled, doubted bool
	}{
		{"while the description may be the newer", placement.Membership{Relays: now}, now, true, false, false},
		{"during the move", moving, old, true, false, false},
		{"on meeting the old process", placement.Membership{Relays: now}, old, true, true, true},
		{"back with the new one", placement.Membership{Relays: now}, now, true, false, true},
		{"once that has let the host go stale", placement.Membership{Relays: now}, now, false, false, false},
	} {
		misled := m.observe(step.recorded, step.connected, step.ready)
		if doubted := m.areMissedBy(described); misled != step.misled || doubted != step.doubted {
			t.Errorf("%s: misled is %v, and doubted is %v", step.when, misled, doubted)
		}
	}
}
