package simulation

import (
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/replica"
)

// A relay whose sibling also imports, for a moment or for long, has two senders, and neither sees what the other sends.
func TestFaultsWhileRelaysChangePlaces(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		w := newWorld(t, seed)
		w.run(4*time.Second, w.train)
		w.run(4*bound, w.train, w.maybeFault, w.maybeSwap)
		w.heal()
		w.run(target, w.train)
		w.converge()
	})
}

// maybeSwap restarts a relay with a file that lists its region's relays in the other order.
// Until its sibling has that file too, both take some partitions to be theirs.
func (w *world) maybeSwap() {
	if n := pick(w.random, w.withRole(replica.Relay)...); w.chance(0.02) && n.running() {
		w.logf("%s restarts with another file", n.Name)
		w.stop(n)
		n.swapped = 1 - n.swapped
		w.start(n)
	}
}
