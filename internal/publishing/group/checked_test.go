package group_test

import (
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/storage/disk"
)

// An empty node hears the last running member. Then the other two go back to a backup, and take the empty node in.
func TestANodeWithoutAMemberDoesNotVouchForTheBackupThatItJoins(t *testing.T) {
	w := newWorld(*from, 3, 1)
	r := &rescues{world: w, pasts: map[string]uint64{}, shelves: map[*machine][]*disk.Memory{}}
	w.rescues = r
	if err := w.play(func() {
		for _, m := range w.machines {
			m.start()
		}
		r.awaitWhole()
		emptied, first, last := w.machines[0], w.machines[1], w.machines[2]
		first.keepDown()
		emptied.swapDisk(disk.NewMemory())
		w.run(5 * time.Second)
		if !last.process.node.Checked(0) {
			w.violate("the story did not unfold")
		}
		last.keepDown()
		w.run(time.Second)
		first.bringUp()
		last.bringUp()
		r.awaitWhole()
		for _, m := range w.machines {
			if m.process.node.Checked(0) {
				w.violate("every member has restarted, and %s takes the group for checked", m.name)
			}
		}
	}); err != nil {
		t.Error(err)
	}
}
