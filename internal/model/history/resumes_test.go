package history

import (
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/model/row"
)

func TestAFloorIsTheLastResumeThatAFrontierHasPassed(t *testing.T) {
	resumes := ResumesOf([]uint64{100, 200})
	resumes[0][1] ^= 1 << 5 // a flipped bit
	for frontier, want := range map[row.Version]row.Version{99: 0, 100: 100, 199: 100, 200: 200, 900: 200} {
		if got := resumes.Floor(frontier); got != want {
			t.Errorf("at %d the floor is %d, want %d", frontier, got, want)
		}
	}
}

func TestACopyKeepsALostResumeOnlyOnItsWayToAnOverride(t *testing.T) {
	lost := History{Resumes: ResumesOf([]uint64{100})}
	if floor := lost.Join(History{Restamped: 300}).Resumes.Floor(150); floor != 100 {
		t.Errorf("before it has passed the override, its floor is %d", floor)
	}
	if floor := lost.Join(History{}).Resumes.Floor(150); floor != 0 {
		t.Errorf("on a log with no override, its floor is %d", floor)
	}
}

func TestATimeIsInTheEraThatDatedIt(t *testing.T) {
	at := func(second int64) time.Time { return time.Unix(second, 0) }
	override := row.Version(0).NextEra(at(100))
	first := override.Resumed(at(200))
	second := first.Resumed(at(150)) // the clock is behind
	third := second.Resumed(at(300))
	h := History{Restamped: override, Resumes: ResumesOf([]uint64{uint64(first), uint64(second), uint64(third)})}
	for time, want := range map[int64]uint64{50: 1, 150: 1, 200: 1, 201: 3, 300: 3, 301: 4} {
		if era := h.EraAt(at(time), third); era != want {
			t.Errorf("second %d is in era %d, want %d", time, era, want)
		}
	}
}
