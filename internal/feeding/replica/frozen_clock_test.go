package replica_test

import (
	"math"
	"testing"

	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/feeding/serving"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/knownbug"
)

// A hypervisor stops a host, and its boot clock too, for twice the bound. A lookup comes as it wakes.
func TestAHostThatWasFrozenWithItsClockServesNothingPastTheBound(t *testing.T) {
	if knownbug.StillFails(t, "frozen with its clock, the host served") {
		return
	}
	const bound = 2 * chainTarget
	c := newChain(t, "relay")
	options := chainOptions("host", "east", replica.Host)
	options.Bound = bound
	host := serving.NewHost(serving.HostOptions{Options: options, Relays: func(partition.ID) []string { return []string{"relay"} }})
	c.add(host.Node)
	c.connect(c.relay.Node.Node, host.Node, math.Inf(1))
	for c.now < 2*chainTarget {
		c.step()
	}
	frozenAt := c.now
	if servedVersion(host, frozenAt) == 0 {
		t.Fatal("the host is not ready before it is frozen")
	}
	c.nodes, c.ways = c.nodes[:2], c.ways[:2] // only the origin and the relay run on
	for c.now < frozenAt+2*bound {
		c.step()
	}
	if version := servedVersion(host, frozenAt); version != 0 {
		t.Errorf("frozen with its clock, the host served version %d, which was replaced %v ago", version, c.now-frozenAt)
	}
	if servedVersion(host, c.now) != 0 {
		t.Fatal("it does not refuse even if its clock has run on")
	}
}
