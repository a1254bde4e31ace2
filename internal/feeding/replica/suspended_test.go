package replica_test

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/exporter"
	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
)

// Every relay that comes back from a suspension is refused for a moment. That must not read as a loss of data.
func TestARefusedRelayThatIsNotAheadIsNotLoggedAsAhead(t *testing.T) {
	p := newPair(t)
	p.origin.Close()
	p.toOrigin.Close()
	id := partition.BaseModel.Copy(0)
	relay := p.relay.Copy(id).Options
	self := replica.Identity{Name: "origin", Site: "home", Role: replica.Origin, Incarnation: 1}
	p.origin = exporter.New(exporter.Options{
		Options: replica.Options{Self: self, Partitions: 2, Target: relay.Target, FeedMemory: 1 << 20},
		Regions: []string{"east"},
		Admit:   func(time.Duration, exporter.Subscription) bool { return false },
	})
	p.origin.Hold(0, id).SetLeading(true)
	var logged strings.Builder
	p.origin.Copy(id).Log = slog.New(slog.NewTextHandler(&logged, nil))
	p.toRelay = p.origin.Connect(p.now, relay.Self, func() {})
	p.toOrigin = p.relay.Connect(p.now, self, func() {})
	for version := range row.Version(30) {
		p.publish(version + 1) // a leader that lags logs nothing
		p.run(t, 1, untouched)
	}
	if text := logged.String(); strings.Contains(text, "leader lacks") || !strings.Contains(text, "not fed") {
		t.Errorf("the origin logged %q", text)
	}
}
