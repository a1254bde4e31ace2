package group_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/publishing/batch"
	"github.com/larkfeed/freshet/internal/publishing/entry"
	"github.com/larkfeed/freshet/internal/storage/disk"
)

// One follower is cut off. The leader logs a publish and stops, and the other follower loses its disk. The first is
// overridden, the trainer is restarted, and the leader's folder returns. If the lost disk had stored the publish, it
// was acknowledged, and must come back. If not, the trainer's restart should have fenced it. No disk that is left tells which, so the operator does.
func TestAnUnacknowledgedPublishIsNotMergedAfterItsTrainerHasRestarted(t *testing.T) {
	for name, stored := range map[string]bool{"acknowledged": true, "unacknowledged": false} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(1, 3, 1)
			r := &rescues{world: w, pasts: map[string]uint64{}, shelves: map[*machine][]*disk.Memory{}}
			w.rescues, w.calm = r, true
			open := func(epoch uint64) {
				leader := w.leader(0).process
				data, _ := entry.EncodeOpen(leader.wall(), entry.Stamp{Writer: "trainer", Epoch: epoch})
				r.proposeAndWait(leader, data)
			}
			rows := batch.Batch{Table: table, IDs: []uint64{1}, Values: bytes.Repeat([]byte{1, 2, 3, 4}, table.Dimension())}
			published := func() (found bool) {
				w.leader(0).process.watchers[0].View().Read(table, []row.Key{table.Key(1)}, func(_ int, got row.Row) { found = !got.Deleted() })
				return found
			}
			if err := w.play(func() {
				for _, m := range w.machines {
					m.start()
				}
				r.awaitWhole()
				open(1)
				w.run(time.Second)
				leader, lost, survivor := w.machines[0], w.machines[1], w.machines[2]
				w.isolate(survivor, time.Second)
				if !stored {
					w.isolate(lost, time.Second)
				}
				acknowledged := false
				data, _ := entry.EncodePublish(leader.process.wall(), entry.Stamp{Writer: "trainer", Epoch: 1, Sequence: 1}, rows, w.shape, 0)
				_ = leader.process.node.Propose(leader.process.clock(), 0, data, func(_ uint64, err error) { acknowledged = err == nil })
				for end := w.now + 100*time.Millisecond; !acknowledged && w.now < end; {
					w.run(time.Millisecond)
				}
				leader.keepDown()
				r.changeDisks(map[*machine]*disk.Memory{lost: disk.NewMemory()})
				w.run(8 * time.Second)
				r.overrideAsOperator(0)
				w.run(8 * time.Second)
				open(2)
				if acknowledged != stored || published() {
					w.violate("the story did not unfold")
				}

				leader.bringUp()
				r.awaitWhole()
				if kept := r.importQuarantined(); kept != 1 || published() {
					w.violate("a publish that nobody may have acknowledged took effect after its writer was opened again")
				}
				r.merge()
				if !published() {
					w.violate("the publish did not come back, though the operator chose it")
				}
			}); err != nil {
				t.Error(err)
			}
		})
	}
}
