package group_test

import (
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/storage/disk"
)

// Two members acknowledge a publish that the third misses. They stop, and are back on older disks so soon
// that the third may still count on either one's last answer.
func TestTwoMembersThatAreSoonBackOnOldDisksAreAColdStart(t *testing.T) {
	for name, cutLasts := range map[string]time.Duration{"the third hears both": 0, "the third hears only one": time.Minute} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(60) {
				w := newWorld(seed, 3, 1)
				err := w.play(func() { returnSoonOnOldDisks(w, cutLasts) })
				if err != nil {
					t.Errorf("seed %d: %v", seed, err)
				}
			}
		})
	}
}

func returnSoonOnOldDisks(w *world, cutLasts time.Duration) {
	r := &rescues{world: w, pasts: map[string]uint64{}}
	w.rescues = r
	for _, m := range w.machines {
		m.start()
	}
	r.awaitWhole()
	restored, third := w.machines[:2], w.machines[2]
	w.isolate(third, 300*time.Millisecond)
	unheard := restored[w.random.IntN(2)]
	w.sever(unheard, third, cutLasts)
	w.sever(third, unheard, cutLasts)
	for _, m := range restored {
		backup := m.folder.Clone()
		w.after(200*time.Millisecond, func() {
			m.keepDown()
			m.folder = backup
			w.after(w.upTo(3*time.Second), m.bringUp)
		})
	}
	r.send(w.leader(0).process)
	w.run(14 * time.Second)
	if !r.writes[0].acknowledged {
		w.violate("the story did not unfold")
	}
	for _, m := range w.machines {
		if m.process.node.Checked(0) {
			w.violate("an acknowledged publish is lost, and %s takes the group for checked", m.name)
		}
	}
}

// The third never hears the first one ask as a silent member, and has only its earlier run's answer when the second restarts.
func TestARestartThatShowsOnlyInAnAnswerCountsToo(t *testing.T) {
	playChecked(t, func(w *world, r *rescues) {
		second, first, third := w.machines[0], w.machines[1], w.machines[2]
		w.sever(first, third, 2*time.Second)
		first.keepDown()
		first.folder = disk.NewMemory()
		first.bringUp()
		second.keepDown()
		second.bringUp()
		r.awaitWhole()
		for _, m := range w.machines {
			if m.process.node.Checked(0) {
				w.violate("two members have restarted, and %s takes the group for checked", m.name)
			}
		}
	})
}
