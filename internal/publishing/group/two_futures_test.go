package group_test

import (
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/storage/disk"
	"github.com/larkfeed/freshet/knownbug"
)

// The leader's machine and a follower's are rolled back, memory and all, and the third is not. One seed is played twice
// for that, and the second run's third node gets the folder of the first's, which has one publish more. It
// starts when the other follower's disk has stalled, and the leader has logged another publish. In the control it keeps its folder.
func TestAMemberFromAnotherFutureOfItsTermTakesNoEntry(t *testing.T) {
	if knownbug.StillFails(t, `(?s)o2 applied entry \d+ on top of another history.*--- PASS: \w+/one_future`) {
		return
	}
	play := func(t *testing.T, future func(r *rescues, follower, third *machine)) {
		w := newWorld(1, 3, 1)
		r := &rescues{world: w, pasts: map[string]uint64{}, shelves: map[*machine][]*disk.Memory{}}
		w.rescues, w.calm = r, true
		if err := w.play(func() {
			for _, m := range w.machines {
				m.start()
			}
			r.awaitWhole()
			future(r, w.machines[1], w.machines[2])
		}); err != nil {
			t.Fatal(err)
		}
	}
	for name, rolledBack := range map[string]bool{"one future": false, "two futures": true} {
		t.Run(name, func(t *testing.T) {
			var folder *disk.Memory
			play(t, func(r *rescues, _, third *machine) {
				if rolledBack {
					r.send(r.leader(0).process)
				}
				r.run(time.Second)
				folder = third.folder.Clone()
			})
			play(t, func(r *rescues, follower, third *machine) {
				third.keepDown()
				r.changeDisks(map[*machine]*disk.Memory{third: folder})
				r.run(3 * time.Second)
				follower.diskTime = time.Hour
				r.send(r.leader(0).process)
				third.bringUp()
				r.run(5 * time.Second)
				if !rolledBack && !r.writes[0].acknowledged {
					r.violate("the story did not unfold")
				}
			})
		})
	}
}
