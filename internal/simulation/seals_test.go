package simulation

import (
	"flag"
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

type heldFrame struct {
	awaited replica.Awaited
	since   time.Duration
}

// awaitsSecondDisk does what packages link and regional do for relays whose disks take no time. It reports whether the first frame must wait.
func (w *world) awaitsSecondDisk(to *end) bool {
	n := to.node
	if !w.restores || to.peer.Remote.Role != replica.Origin {
		return false
	}
	for i := range to.inbox {
		next := &to.inbox[i]
		if next.arrives > w.now {
			break
		}
		if next.held != nil {
			continue
		}
		next.held, to.heard = &heldFrame{since: w.now}, w.now
		kept, mustWait := to.peer.KeepSealsAhead(w.clock(n), next.bytes)
		if kept {
			w.saveSeals(n)
		}
		if mustWait {
			next.held.awaited = n.replica.AwaitSecondDisk()
		}
	}
	first := to.inbox[0].held
	may, _ := n.replica.MayTake(first.awaited, w.now-first.since)
	return !may
}

func (w *world) saveSeals(n *node) {
	seals, _ := n.replica.Seals()
	if err := n.cache.SaveSeals(seals); err != nil {
		w.fatalf("%s: %v", n.Name, err)
	}
	n.replica.SealsSaved(n.cache.SavedSeals())
}

func init() {
	flag.DurationVar(&replica.GoAloneAfter, "alone", 0, "how long a relay waits for a second disk; 0 is for ever")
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
