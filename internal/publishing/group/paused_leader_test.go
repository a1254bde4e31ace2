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

// A leader is frozen, and an override goes on without it, which fences every writer. When it wakes it
// has yet to notice either. What it logged then would be merged, like the rest of its log.
func TestALeaderThatSleptThroughAnOverrideLogsNoPublishOfAFencedWriter(t *testing.T) {
	w := newWorld(*from, 3, 1)
	r := &rescues{world: w, pasts: map[string]uint64{}, shelves: map[*machine][]*disk.Memory{}}
	w.rescues, w.calm = r, true
	if err := w.play(func() {
		for _, m := range w.machines {
			m.start()
		}
		r.awaitWhole()
		sleeper, emptied, survivor := w.machines[0], w.machines[1], w.machines[2]
		sleeper.process.pausedUntil = w.now + 20*time.Second
		emptied.swapDisk(disk.NewMemory())
		w.run(10 * time.Second)
		if len(sleeper.process.node.Terms()) == 0 || survivor.process.node.Override(survivor.process.clock(), 0, unasked) == "" {
			w.violate("the story did not unfold")
		}
		w.run(sleeper.process.pausedUntil - w.now - time.Microsecond)
		r.send(sleeper.process)
		r.awaitWhole()
		r.merge()
		late := r.writes[0]
		w.leader(0).process.watchers[0].View().Read(table, []row.Key{table.Key(late.id)}, func(_ int, found row.Row) {
			if bytes.Equal(found.Value, late.value) {
				w.violate("a publish that was sent after the override has been merged")
			}
		})
	}); err != nil {
		t.Error(err)
	}
}

// A leader stalls, is cut off, and logs a publish that nobody acknowledges. The others acknowledge a later one of that row, and are then away for an override.
func TestAStalledLeadersTailLeavesALaterPublishToTheOperator(t *testing.T) {
	playChecked(t, func(w *world, r *rescues) {
		stalled, emptied := w.machines[0], w.machines[1]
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
		publish(stalled, 1)
		w.isolate(stalled, 15*time.Second)
		stalled.process.pausedUntil = w.now + 1300*time.Millisecond
		w.run(1300 * time.Millisecond)
		if publish(stalled, 2) || !publish(w.leader(0), 3) {
			w.violate("the story did not unfold")
		}
		r.changeDisks(map[*machine]*disk.Memory{emptied: disk.NewMemory()})
		r.overrideAlone(stalled)
		r.awaitWhole()
		r.expectOneRowToAwaitTheOperator()
	})
}
