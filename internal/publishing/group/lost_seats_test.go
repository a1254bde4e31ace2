package group_test

import (
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/storage/disk"
)

// Each member has had a new disk, and so a new id, since the backup. The fourth node has no seat, and remembers that.
func TestAnOverrideGoesOnFromBackupsOfMembersThatWereAllReplaced(t *testing.T) {
	for seed := *from; seed < *from+4; seed++ {
		w := newWorld(seed, 4, 1)
		r := &rescues{world: w, pasts: map[string]uint64{}, shelves: map[*machine][]*disk.Memory{}}
		w.rescues = r
		if err := w.play(func() {
			for _, m := range w.machines {
				m.start()
			}
			r.awaitWhole()
			r.publish()
			w.run(2 * time.Second)
			w.calm = true
			w.run(time.Second)
			members, backups := w.machines[:3], map[*machine]*disk.Memory{}
			for _, m := range members {
				backups[m] = m.folder.Clone()
			}
			for _, m := range members {
				m.swapDisk(disk.NewMemory())
				w.run(5 * time.Second)
				r.awaitWhole()
			}
			w.run(15 * time.Second) // in which the fourth node hears of it
			r.changeDisks(backups)
			w.run(15 * time.Second)
			if len(w.overrideAsOperator(0)) != 1 {
				w.violate("the override did not go on from one backup: %s", w.excuses(0))
			}
			r.awaitWhole()
			r.checkRows(w.leader(0), r.merge())
		}); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}
