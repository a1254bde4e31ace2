package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/freeze"
	"github.com/larkfeed/freshet/internal/feeding/frontier"
	"github.com/larkfeed/freshet/internal/feeding/replica"
)

// wall is the true time since 1970.
func (w *world) wall() time.Duration { return 57*365*24*time.Hour + w.now }

// lookupClock is a node's clock as a lookup reads it. A thawed node has two callers whose clocks are right: one that is new, and
// one that connected at the thaw, whose jump a mark can settle. Neither may be served stale rows. Other nodes must do without their callers' clocks.
func (w *world) lookupClock(n *node) time.Duration {
	return w.clockForProof(n, frontier.Never)
}

// clockForRow is lookupClock for a lookup of one row. As in package lookup, no doubt touches a proof that is newer.
func (w *world) clockForRow(n *node, h *history) time.Duration {
	held := n.serving.Copy(n.copyID(h.partition))
	if held == nil {
		return w.lookupClock(n)
	}
	return w.clockForProof(n, held.AsOf())
}

func (w *world) clockForProof(n *node, asOf time.Duration) time.Duration {
	if !n.thawed {
		return w.clock(n)
	}
	jumpOf := func(caller *freeze.Clock) time.Duration {
		freezes, reading := n.replica.Freezes(), w.wall()+n.callersError
		freezes.TickIfStepped(w.clock(n))
		jump := freezes.ForCaller(caller, w.clock(n), reading)
		byWall, byUptime := freezes.Doubts(caller, w.clock(n), freeze.CallerReading{Wall: reading, ID: n.callersID, Uptime: w.now})
		for _, doubt := range []freeze.Jump{byWall, byUptime, freezes.SharedStep()} {
			if asOf <= doubt.SeenAt {
				jump.By = max(jump.By, doubt.By)
			}
		}
		return jump.By
	}
	return w.clock(n) + min(jumpOf(new(freeze.Clock)), jumpOf(n.caller))
}

// eachWithWallClocks is eachLoaded, with nodes that show each other their clocks.
func eachWithWallClocks(t *testing.T, scenario func(w *world)) {
	t.Parallel()
	for seed := range firstSeeds(3) {
		w := newWorld(t, seed)
		w.loadWithWallClocks()
		scenario(w)
	}
}

func (w *world) loadWithWallClocks() {
	w.wallClocks = true
	for _, n := range w.nodes {
		w.wipe(n.Name)
	}
	w.run(time.Second)
	w.publish(w.rows)
	w.converge()
	w.run(target)
}

// freeze stops some nodes with all their clocks, while every row changes.
func (w *world) freeze(length time.Duration, nodes []*node, meanwhile func()) {
	w.freezeDuring(nodes, func() {
		w.publish(w.rows)
		w.run(length / 2)
		meanwhile()
		w.run(length / 2)
	})
}

func (w *world) freezeDuring(nodes []*node, meanwhile func()) {
	for _, n := range nodes {
		n.paused = true
	}
	began := w.now
	meanwhile()
	for _, n := range nodes {
		n.offset -= w.now - began
		n.wallError -= w.now - began
		n.paused = false
		n.thawed = true
		n.caller = new(freeze.Clock)
	}
}

// unawareOfFreeze reports whether a node has been frozen, and no sender's clock has shown it yet.
func (w *world) unawareOfFreeze(n *node) bool {
	return n.thawed && n.replica.Freezes().Generation(w.clock(n)).LostFor(freeze.Host) == 0
}

func (w *world) cutOffEast(length time.Duration) {
	for _, site := range append([]string{home}, w.regions[1:]...) {
		w.cutFor([2]string{site, "east"}, length)
	}
}

func TestNodesThatWereFrozenWithTheirClocksServeNothingPastTheBound(t *testing.T) {
	host, relays := []string{"east-host-0"}, []string{"east-relay-0", "east-relay-1"}
	for name, c := range map[string]struct {
		frozen, restarted []string
		// restartedAfter start again once they have thawed, with their wall clocks still behind.
		restartedAfter []string
		// stranded cannot reach the other sites even after the cut.
		stranded string
	}{
		"a host":                           {frozen: host},
		"a host, while its relays restart": {frozen: host, restarted: relays},
		"a relay":                          {frozen: relays[:1]},
		"both relays":                      {frozen: relays},
		"both, while a host restarts":      {frozen: relays, restarted: host},
		"a host and its relays":            {frozen: slices.Concat(host, relays)},
		"the same, with a relay stranded":  {frozen: slices.Concat(host, relays), stranded: relays[1]},
		"the same, and the relays restart": {frozen: slices.Concat(host, relays), restartedAfter: relays},
		"the same, and one relay restarts": {frozen: slices.Concat(host, relays), restartedAfter: relays[:1]},
		"the same, and the other stranded": {frozen: slices.Concat(host, relays), restartedAfter: relays[:1], stranded: relays[1]},
		"the same, with no host frozen":    {frozen: relays, restartedAfter: relays[:1], stranded: relays[1]},
	} {
		t.Run(name, func(t *testing.T) {
			eachWithWallClocks(t, func(w *world) {
				var frozen []*node
				for _, name := range c.frozen {
					frozen = append(frozen, w.named(name))
				}
				// The cut keeps the new rows away until after the thaw, and then they cross slowly.
				w.cutOffEast(2*bound + bound/6)
				for _, other := range w.nodes {
					if c.stranded != "" && other.Site != "east" {
						w.cutBothWays(w.named(c.stranded), other, 3*bound)
					}
				}
				w.freeze(2*bound, frozen, func() {
					for _, name := range c.restarted {
						w.wipe(name)
					}
				})
				for _, name := range c.restartedAfter {
					w.wipe(name)
				}
				rate := w.rate
				w.rate = min(rate, 4000)
				w.run(bound, func() {
					for _, n := range w.withRole(replica.Relay, replica.Host) {
						w.checkAnswer(n, pick(w.random, w.rows...))
					}
				})
				w.rate = rate
				for _, n := range frozen {
					n.wallError = 0 // NTP sets it right
				}
				w.converge()
				w.run(2 * bound)
				for _, n := range frozen {
					if err := n.serving.Ready(w.lookupClock(n)); err != nil {
						w.fatalf("%s has not recovered: %v", n.Name, err)
					}
				}
			})
		})
	}
}

func TestOnlyTheRelayThatWasFrozenCountsTheTimeAsLost(t *testing.T) {
	eachWithWallClocks(t, func(w *world) {
		w.freeze(4*bound, []*node{w.named("east-relay-0")}, func() {})
		w.run(2 * bound)
		for _, n := range w.withRole(replica.Relay, replica.Host) {
			lost := n.replica.Freezes().Generation(w.clock(n)).LostFor(freeze.Host)
			if (lost > 0) != (n.Name == "east-relay-0") {
				w.fatalf("%s counts %v as lost", n.Name, lost)
			}
		}
	})
}

func TestARelayThatRestartsAmongSteppedWallClocksCostsItsHostsNoReadiness(t *testing.T) {
	eachWithWallClocks(t, func(w *world) {
		host := w.named("east-host-0")
		for _, relay := range []string{"east-relay-0", "east-relay-1"} {
			w.named(relay).wallError += time.Hour
			host.wallError += 5 * time.Hour
			w.wipe(relay)
			w.run(2*bound, func() { w.expectReady(host) })
		}
	})
}

func TestSteppedWallClocksCostNoReadiness(t *testing.T) {
	eachWithWallClocks(t, func(w *world) {
		for range 20 {
			pick(w.random, w.nodes...).wallError = w.between(0, 10*time.Hour) - 5*time.Hour
			w.run(time.Second, func() {
				for _, n := range w.withRole(replica.Relay, replica.Host) {
					w.expectReady(n)
				}
			})
		}
	})
}

// In a cut, the new process gets no marks from its sibling. The hosts must do with those that they have.
func TestARelayThatRestartsInAShortCutCostsItsHostsNoReadiness(t *testing.T) {
	eachWithWallClocks(t, func(w *world) {
		for _, relay := range []string{"east-relay-0", "east-relay-1"} {
			w.cutOffEast(bound / 3)
			w.wipe(relay)
			w.run(2*bound, func() {
				for _, host := range w.withRole(replica.Host) {
					w.expectReady(host)
				}
			})
		}
	})
}
