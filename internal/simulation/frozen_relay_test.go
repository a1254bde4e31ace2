package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/freeze"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
)

// The host starts while a relay is frozen, and its wall clock is behind by the length of the freeze, so it shows that relay nothing.
// The relay then thaws, and hears nobody else. Its last marks look as if they were made after the host's start.
func TestAHostThatStartsWithASlowClockTakesNoYoungMarksFromAFrozenRelay(t *testing.T) {
	for name, siblingIsHeard := range map[string]bool{"it hears the other relay": true, "it hears no other": false} {
		t.Run(name, func(t *testing.T) {
			eachWithWallClocks(t, func(w *world) {
				host, frozen := w.named("east-host-0"), w.named("east-relay-0")
				w.cutOffEast(3 * bound)
				for _, other := range w.nodes {
					if other != host && other != frozen {
						w.cutBothWays(frozen, other, 3*bound)
					}
				}
				if !siblingIsHeard {
					w.cutBothWays(host, w.named("east-relay-1"), 3*bound)
				}
				ask := func() { w.checkAnswer(host, pick(w.random, w.rows...)) }
				w.freezeDuring([]*node{frozen}, func() {
					w.publish(w.rows)
					w.run(bound)
					host.wallError = -2 * bound
					w.wipe(host.Name)
					host.thawed, host.caller = true, new(freeze.Clock) // so that its callers' clocks count
					w.run(bound, func() { w.lookupClock(host) })
				})
				w.run(bound, ask)
				host.wallError, frozen.wallError = 0, 0
				w.converge()
			})
		})
	}
}

// East hears only west, whose relays restart. East's clocks then stay unchecked until base has caught up with a flood.
func TestANewHostDoesNotWaitForAnotherModelsBacklog(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 0)
	for seed := uint64(1); !w.mesh || len(w.regions) != 2; seed++ {
		w = newWorld(t, seed)
	}
	w.options.Bound = 100 * bound
	w.withAds(0.5)
	w.rate, w.localRate = 20_000, 1e6
	w.rows = slices.DeleteFunc(w.rows, func(h *history) bool { return h.table.Dense() })[:8] // so that ads is quick to load again
	w.loadWithWallClocks()
	var flood []*history
	wide := row.NewTable("wide", row.FP32, 256)
	for id := uint64(0); len(flood) < 1000; id++ {
		if key := wide.Key(id); partition.Of(key, partitions) == 0 {
			flood = append(flood, &history{table: wide, key: key, weights: make([]float32, 256), states: []state{{}}, served: map[*node]row.Version{}})
		}
	}
	w.rows = append(w.rows, flood...)
	w.cutFor([2]string{home, "east"}, 10*bound)
	w.run(2 * bound)
	w.publish(flood)
	w.run(time.Second)
	w.wipe("west-relay-0")
	w.wipe("west-relay-1")
	w.run(2 * bound)
	relay, host := w.named("east-relay-0"), w.named("east-host-0")
	w.wipe(host.Name)
	w.run(target)
	if err := relay.serving.ModelReady(w.clock(relay), ads); err != nil || w.clock(relay)-relay.replica.Freezes().CheckedAt() < 2*bound {
		w.fatalf("%s should serve ads with its clock unchecked: %v", relay.Name, err)
	}
	if err := host.serving.ModelReady(w.clock(host), ads); err != nil {
		w.fatalf("%s: %v", host.Name, err)
	}
}
