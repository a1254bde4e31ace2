package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/replica"
)

// withSeals has the origin put a key in its log, and seal from then on.
func (w *world) withSeals() *world {
	w.seals = true
	w.restartOriginOn(w.backUp())
	for w.cold {
		w.run(step)
	}
	w.run(time.Second, w.train)
	w.converge()
	return w
}

// saveSealsAhead does what packages link and regional do for a relay whose disk takes no time.
func (w *world) saveSealsAhead(to *end, frame []byte) {
	n := to.node
	if !w.restores || to.peer.Remote.Role != replica.Origin {
		return
	}
	if kept, _ := to.peer.KeepSealsAhead(w.clock(n), frame); kept {
		seals, _ := n.replica.Seals()
		if err := n.cache.SaveSeals(seals); err != nil {
			w.fatalf("%s: %v", n.Name, err)
		}
	}
}

func TestFaultsWhileAnOriginThatSealsIsRestoredFromBackups(t *testing.T) {
	for seed := uint64(1); seed < firstSeeds(7); seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			newWorldWithRestores(t, seed).withSeals().restoreAmidFaults()
		})
	}
}

// The relay that is left has been restarted too, so the seal is from its folder.
func TestOneRelaysSealHaltsARestoredOrigin(t *testing.T) {
	w := twoRegions(t, false).withSeals()
	backup := w.loseSomePublishes()
	for _, n := range w.withRole(replica.Relay) {
		w.stop(n)
	}
	w.restore(backup)
	w.start(w.named("east-relay-1"))
	w.run(20 * time.Second)
	if !w.halted() {
		w.fatalf("the origin would acknowledge a publish")
	}
	w.override(0)
	for _, n := range w.withRole(replica.Relay) {
		w.start(n)
	}
	w.converge()
	if w.halted() {
		w.fatalf("the override has not ended the halt")
	}
}
