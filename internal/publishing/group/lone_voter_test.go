package group_test

import (
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/storage/disk"
)

// One member is overridden behind a cut, and the other two begin a later era. They lose their disks one after
// the other, so each still goes by that era's membership, and can claim no seat from the member that went on alone.
func TestAnOverrideHelpsALoneVoterThatHasHeardOfALostEra(t *testing.T) {
	playChecked(t, func(w *world, r *rescues) {
		lone := w.machines[2]
		r.publishFor(time.Second)
		w.run(time.Second)
		w.calm = true
		w.isolate(lone, 20*time.Second)
		w.run(8 * time.Second)
		if lone.process.node.Override(lone.process.clock(), 0, unasked) == "" {
			w.violate("the story did not unfold")
		}
		w.run(2 * time.Second)
		w.leader(0).process.node.RecordOverride(0)
		for _, m := range w.machines[:2] {
			w.run(2 * time.Second)
			r.changeDisks(map[*machine]*disk.Memory{m: disk.NewMemory()})
		}
		w.run(15 * time.Second)
		if outcomes := r.overrideRepeatedly(); len(outcomes) != 1 {
			w.violate("the override did %q: %s%s", outcomes, w.excuses(0), r.plans())
		}
		r.awaitWhole()
		r.checkRows(w.leader(0), r.merge())
	})
}
