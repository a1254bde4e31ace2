package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/feed"
	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/model/partition"
)

// docs/guarantees.md: a sick relay costs no more than a dead one. With one dead, the other answers for the whole shard.
func TestSiblingsThatAreCutOnlyFromEachOtherLeaveOneOfThemReady(t *testing.T) {
	faults := map[string]func(w *world, one, other *node){
		"control: one is dead": func(w *world, one, _ *node) { w.stop(one) },
		"they cannot talk":     func(w *world, one, other *node) { w.cutBothWays(one, other, time.Hour) },
	}
	for name, fault := range faults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newBusyWorld(t, 2)
			relays := []*node{w.named("east-relay-0"), w.named("east-relay-1")}
			fault(w, relays[0], relays[1])
			w.run(10*bound, w.trainSteadily) // several times as long as it takes to find a relay sick
			var refusals []string
			for _, n := range relays {
				if n.running() {
					err := n.serving.Ready(w.clock(n))
					if err == nil {
						return
					}
					refusals = append(refusals, fmt.Sprintf("%s: %v", n.Name, err))
				}
			}
			w.fatalf("both relays reach the origin, and neither is ready: %q", refusals)
		})
	}
}

// Raft turns a change of members that it is not ready for into an empty entry, in the middle of a term (group/seats.go).
// A session that has just opened must be fed all the same.
func TestAnEmptyEntryInTheMiddleOfATermLeavesNoRegionUnfed(t *testing.T) {
	for name, empty := range map[string]bool{"control": false, "empty entry": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newFullDirectWorld(t, 1)
			w.run(target, w.train)
			w.converge()

			// A relay's connection to the leader breaks, and it subscribes again.
			relay := w.named("east-relay-0")
			for _, c := range w.connections {
				if c.ends[0].node == relay && c.ends[1].node == w.leader {
					w.hangUp(c, 0, true)
					w.hangUp(c, 1, true)
				}
			}
			subscribed := func() bool {
				return slices.ContainsFunc(w.leader.replica.Copy(partition.BaseModel.Copy(0)).Outbound, func(out *replica.Outbound) bool { return out.Sender.State() == feed.Comparing })
			}
			for !subscribed() {
				w.run(step)
			}
			if empty {
				w.log = append(w.log, entry{election: true}) // ahead of the note that the session waits for
			}
			w.run(target, w.train)
			w.converge()
		})
	}
}

// A session that opens while its sender has given its rows their new versions, but has not passed the override, has no checks.
// TestAnOverrideSendsNoRowThatHasKeptItsValue comes upon this by chance, with 8 of the seeds from 0 to 89.
func TestASessionThatOpensInTheMiddleOfAnOverrideIsSentNoRowAgain(t *testing.T) {
	for name, reconnects := range map[string]bool{"control": false, "a host reconnects": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newLevelWorldOf(t, 1, func(*world) {})
			relay, host := w.named("east-relay-0"), w.named("east-host-0")
			const p = partition.ID(0) // which that relay imports
			w.localRowBytes = 0
			w.override(0)
			for relay.replica.Copy(partition.BaseModel.Copy(p)).Partition.Rows.Ceiling() < w.version {
				w.run(step)
			}
			// The link stalls for a second, so the relay's frontier has yet to pass the override.
			w.cutFor([2]string{home, relay.Name}, time.Second)
			if reconnects {
				w.severAtOnce(relay, host, step)
			}
			w.run(target)
			w.converge()
			model := 0
			for _, h := range w.rows {
				model += len(h.newest().value)
			}
			if w.localRowBytes > model/20 {
				w.fatalf("%d bytes of rows were sent, for a model of %d", w.localRowBytes, model)
			}
		})
	}
}
