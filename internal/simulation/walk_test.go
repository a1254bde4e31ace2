package simulation

import (
	"fmt"
	"testing"
	"time"
)

// A world's backlogs are so short that one step of a walk (feed/walk.go) covers any of them. Here steps are
// so small that sessions, publishes, drops and changes of leader all come in the middle of walks.
func TestFaultsWhileBacklogsAreWalkedInSmallSteps(t *testing.T) {
	for seed := max(*replay, 1); seed <= max(*seeds/2, *replay); seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, seed)
			w.options.WalkStep = pick(w.random, 16, 64, 400)
			for _, n := range w.nodes {
				w.stop(n)
				w.start(n)
			}
			w.run(4*time.Second, w.train)
			w.run(8*bound, w.train, w.maybeFault, func() {
				if w.chance(float64(step) / float64(2*bound)) {
					w.drop(pick(w.random, w.rows...).table)
				}
			})
			w.heal()
			w.run(target, w.train)
			w.converge()
		})
	}
}
