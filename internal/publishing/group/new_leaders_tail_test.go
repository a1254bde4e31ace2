package group_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/publishing/batch"
	"github.com/larkfeed/freshet/internal/publishing/entry"
	"github.com/larkfeed/freshet/internal/storage/disk"
)

// A leader is elected, is cut off, and logs its first publish, which nobody acknowledges.
// The others acknowledge a later one of that row, and are then away for an override.
func TestANewLeadersTailLeavesALaterPublishToTheOperator(t *testing.T) {
	playChecked(t, func(w *world, r *rescues) {
		publish := func(to *machine, value byte) (acknowledged bool) {
			rows := batch.Batch{Table: table, IDs: []uint64{1 << 20}, Values: bytes.Repeat([]byte{value}, 4*table.Dimension())}
			data, _ := entry.EncodePublish(to.process.wall(), entry.Stamp{}, rows, w.shape, 0)
			if err := to.process.node.Propose(to.process.clock(), 0, data, func(_ uint64, err error) { acknowledged = err == nil }); err != nil {
				w.violate("the story did not unfold: %v", err)
			}
			w.run(4 * time.Second)
			return acknowledged
		}
		w.calm = true
		publish(w.leader(0), 1)
		w.isolate(w.leader(0), 4*time.Second)
		w.run(8 * time.Second)
		r.awaitWhole()
		elected := w.leader(0)
		others := slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return m == elected })
		w.isolate(elected, 15*time.Second)
		if publish(elected, 2) || !publish(w.leader(0), 3) {
			w.violate("the story did not unfold")
		}
		r.changeDisks(map[*machine]*disk.Memory{others[0]: disk.NewMemory()})
		r.overrideAlone(elected)
		r.awaitWhole()
		r.expectOneRowToAwaitTheOperator()
	})
}
