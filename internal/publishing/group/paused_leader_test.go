package group_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/model/row"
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
		if len(sleeper.process.node.Terms()) == 0 || survivor.process.node.Override(survivor.process.clock(), 0) == "" {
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
