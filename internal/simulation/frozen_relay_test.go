package simulation

import (
	"testing"

	"github.com/larkfeed/freshet/internal/feeding/freeze"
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
