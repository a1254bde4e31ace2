package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/freeze"
	"github.com/larkfeed/freshet/internal/feeding/replica"
)

// eachMeshWithWallClocks runs a scenario on the first seeds that give a mesh of three regions.
func eachMeshWithWallClocks(t *testing.T, scenario func(w *world)) {
	t.Parallel()
	for seed, left := uint64(0), firstSeeds(2); left > 0; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			if w := newWorld(t, seed); w.mesh && len(w.regions) == 3 {
				left--
				w.loadWithWallClocks()
				scenario(w)
			}
		})
	}
}

func TestRegionsThatWereFrozenTogetherServeNothingPastTheBound(t *testing.T) {
	east := []string{"east-relay-0", "east-relay-1"}
	onlyEastHearsTheOrigin := [][2]string{{home, "west"}, {home, "south"}}
	for name, c := range map[string]struct {
		hostsFrozen bool
		// restarted start again once they have thawed, with their wall clocks still behind.
		restarted []string
		// cuts last until well after the thaw.
		cuts [][2]string
	}{
		"one region's relays restart": {restarted: east, cuts: onlyEastHearsTheOrigin},
		"the same, with the hosts":    {hostsFrozen: true, restarted: east, cuts: onlyEastHearsTheOrigin},
		"one relay restarts":          {hostsFrozen: true, restarted: east[:1], cuts: onlyEastHearsTheOrigin},
		"a chain of three regions":    {hostsFrozen: true, cuts: append([][2]string{{"east", "south"}}, onlyEastHearsTheOrigin...)},
	} {
		t.Run(name, func(t *testing.T) {
			eachMeshWithWallClocks(t, func(w *world) {
				frozen := w.withRole(replica.Relay)
				if c.hostsFrozen {
					frozen = w.withRole(replica.Relay, replica.Host)
				}
				w.cutFor([2]string{home, "east"}, 2*bound+bound/6)
				for _, way := range c.cuts {
					w.cutFor(way, 4*bound)
				}
				w.freeze(2*bound, frozen, func() {})
				for _, name := range c.restarted {
					w.wipe(name)
				}
				rate := w.rate
				w.rate = min(rate, 4000)
				w.run(bound)
				w.rate = rate
				for _, n := range frozen {
					n.wallError = 0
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

// The host's callers were frozen with it, so only its relays' wall clocks can show it anything.
func TestAHostBelievesNoProofsOnceNTPHasSetItsFrozenRelaysRight(t *testing.T) {
	eachWithWallClocks(t, func(w *world) {
		host, relays := w.named("east-host-0"), []*node{w.named("east-relay-0"), w.named("east-relay-1")}
		w.cutOffEast(3 * bound)
		w.freeze(2*bound, slices.Concat(relays, []*node{host}), func() {})
		for _, relay := range relays {
			relay.wallError = 0
		}
		w.run(time.Second)
		now := w.clock(host)
		jump := host.replica.Freezes().ForCaller(new(freeze.Clock), now, w.wall()+host.wallError)
		if host.serving.Ready(now+jump.By) == nil {
			w.fatalf("%s serves rows that are twice the bound old", host.Name)
		}
		w.converge()
	})
}
