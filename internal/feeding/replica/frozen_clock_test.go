package replica_test

import (
	"math"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/freeze"
	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/feeding/serving"
	"github.com/larkfeed/freshet/internal/model/partition"
)

// A hypervisor stops a host, and its boot clock too, for twice the bound. A new caller's lookup comes as it wakes.
func TestAHostThatWasFrozenWithItsClockServesNothingPastTheBound(t *testing.T) {
	const bound = 2 * chainTarget
	c := newChain(t, "relay")
	options := chainOptions("host", "east", replica.Host)
	options.Bound = bound
	const wallAtStart = 57 * 365 * 24 * time.Hour
	frozenAt := 2 * chainTarget
	options.Wall = func() time.Duration { return wallAtStart + min(c.now, frozenAt) }
	host := serving.NewHost(serving.HostOptions{Options: options, Relays: func(partition.ID) []string { return []string{"relay"} }})
	c.add(host.Node)
	c.connect(c.relay.Node.Node, host.Node, math.Inf(1))
	for c.now < frozenAt {
		c.step()
	}
	if servedVersion(host, frozenAt) == 0 {
		t.Fatal("the host is not ready before it is frozen")
	}
	c.nodes, c.ways = c.nodes[:2], c.ways[:2] // only the origin and the relay run on
	for c.now < frozenAt+2*bound {
		c.step()
	}
	jump := host.Freezes().ForCaller(new(freeze.Clock), frozenAt, wallAtStart+c.now)
	if version := servedVersion(host, frozenAt+jump.By); version != 0 {
		t.Errorf("frozen with its clock, the host served version %d, which was replaced %v ago", version, c.now-frozenAt)
	}
	if servedVersion(host, c.now) != 0 {
		t.Fatal("it does not refuse even if its clock has run on")
	}
}
