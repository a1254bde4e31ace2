package group_test

import (
	"strings"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/storage/disk"
)

// slowCheckpointDisk makes one machine's checkpoints take time to open, as large ones take time to load.
// The rest of the world goes on meanwhile.
type slowCheckpointDisk struct {
	disk.FS
	machine *machine
	takes   *time.Duration
}

func (d slowCheckpointDisk) Open(name string) (disk.File, error) {
	if span := *d.takes; span > 0 && d.FS == disk.FS(d.machine.folder) && strings.HasPrefix(name, "group-") {
		*d.takes = 0 // only the next load is slow
		d.machine.run(span)
	}
	return d.FS.Open(name)
}

// slowDownNextLoad has the next load of a checkpoint take so long, in processes that start from now on.
func (m *machine) slowDownNextLoad() (takes *time.Duration) {
	takes = new(time.Duration)
	m.bug.wrapDisk = func(folder disk.FS) disk.FS { return slowCheckpointDisk{folder, m, takes} }
	return takes
}

// A member that has restarted waits to be admitted, and meanwhile finds a flipped bit and loads its checkpoint again.
// If it is admitted during that load, it must still apply every entry once, in order, on top of the checkpoint.
func TestAMemberThatIsAdmittedWhileItReloadsSkipsNoEntry(t *testing.T) {
	for name, thirdStartsAfter := range map[string]time.Duration{"admitted during the reload": time.Second, "control: admitted after it": 8 * time.Second} {
		t.Run(name, func(t *testing.T) {
			script(t, 3, 1, func(w *world) {
				w.forged = true // status may tell of the flipped bit
				victim, third := w.machines[0], w.machines[2]
				takes := victim.slowDownNextLoad()
				w.run(35 * time.Second) // so that it has a checkpoint, and a log after that

				// All lose power, and the third is slow to come back. So the other two wait for it.
				third.keepDown()
				w.blackOut(nil)
				w.run(3 * time.Second)

				*takes = 6 * time.Second
				victim.process.watchers[0].damaged = true
				w.after(thirdStartsAfter, third.bringUp)
				w.run(12 * time.Second)
			})
		})
	}
}

// These are the faults of TestFaults, while memory is damaged every second or so, and half of the reloads are slow.
func TestFaultsWhileMembersReload(t *testing.T) {
	t.Parallel()
	first, count := *from, *seeds
	if *replay != 0 {
		first, count = *replay, 1
	}
	for seed := first; seed < first+count; seed++ {
		w := seededWorld(seed)
		w.forged = true // status may tell of the flipped bits
		var damage func()
		damage = func() {
			if w.calm {
				return
			}
			if p := w.anyMachine().process; p != nil && p.node != nil {
				number := w.random.IntN(len(p.watchers))
				p.watchers[number].damaged = true
				p.watchers[number].slowLoad = time.Duration(w.random.IntN(2)) * w.upTo(3*time.Second)
			}
			w.after(w.upTo(2*time.Second), damage)
		}
		w.after(2*time.Second, damage)
		if err := w.play(w.chaos); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}
