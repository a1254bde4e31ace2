package simulation

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/publishing/lineage"
	"github.com/larkfeed/freshet/internal/storage/checkpoint"
)

// loneRelay is the one that is dead at the cold starts below.
const loneRelay = "east-relay-0"

// idleRegions returns a world of four relays, each of which has saved all that the origin has.
func idleRegions(t *testing.T, mesh bool) *world {
	w := twoRegions(t, mesh).withSeals()
	w.run(target)
	return w
}

// cutOffOtherRelays leaves loneRelay as the only one that any node can reach, until the world is healed.
func (w *world) cutOffOtherRelays() {
	for _, relay := range w.otherRelays() {
		for _, n := range w.nodes {
			w.cutFor([2]string{n.Name, relay.Name}, time.Hour)
			w.cutFor([2]string{relay.Name, n.Name}, time.Hour)
		}
	}
}

func (w *world) otherRelays() []*node {
	return slices.DeleteFunc(w.withRole(replica.Relay), func(n *node) bool { return n.Name == loneRelay })
}

// marksOfOtherRelays returns what their folders know of the origin's versions.
func (w *world) marksOfOtherRelays() (all []checkpoint.Marks) {
	for _, n := range w.otherRelays() {
		marks, err := n.cache.LoadMarks()
		if err != nil {
			w.fatalf("%s: %v", n.Name, err)
		}
		all = append(all, marks)
	}
	return all
}

// A relay that is alone in the origin's reach is fed. A restore to the moment when it came to be alone then leaves the same log,
// and the same marks and seals on every other relay, as a loss of power at that moment. So neither may do without that relay.
func TestARestoreBesideADeadRelayLooksLikeALossOfPower(t *testing.T) {
	for name, mesh := range map[string]bool{"direct": false, "mesh": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			outage := idleRegions(t, mesh)
			outage.stopAll(loneRelay)
			outage.restartOriginOn(outage.backUp())

			w := idleRegions(t, mesh)
			backup := w.backUp()
			w.cutOffOtherRelays()
			w.run(2*longAbsence, w.train)
			w.expectAnswering(loneRelay, "east-host-0")
			if held := w.named("east-host-0").replica.Copy(partition.BaseModel.Copy(0)).Position().Highest; held <= backup.version {
				w.fatalf("the host is at %d, and the backup at %d", held, backup.version)
			}
			w.stopAll(loneRelay, "east-host-0", "east-host-1")
			w.restore(backup)
			w.heal()

			if got, want := w.marksOfOtherRelays(), outage.marksOfOtherRelays(); w.version != outage.version || !reflect.DeepEqual(got, want) {
				w.fatalf("the restore leaves version %d and %v, but the loss of power %d and %v", w.version, got, outage.version, want)
			}
			w.run(2 * longAbsence)
			w.expectWaitFor(lineage.Wait{Absent: []string{loneRelay}})
		})
	}
}
