package agreedtime

import (
	"testing"
	"time"

	"github.com/larkfeed/freshet/knownbug"
)

const noon = 500_000 * time.Hour

type node struct {
	Clock
	wrongBy, frozenFor time.Duration
	down               bool
	// before is its clock from before a restart.
	before Clock
}

// world is three nodes that were started at noon.
type world struct {
	t       *testing.T
	elapsed time.Duration
	nodes   [3]node
}

func (w *world) run(d time.Duration) {
	for end := w.elapsed + d; w.elapsed < end; w.elapsed += time.Second {
		for i := range w.nodes {
			asking := &w.nodes[i]
			var readings []Reading
			for j := range w.nodes {
				if n := w.nodes[(i+j)%len(w.nodes)]; !n.down {
					now := w.elapsed - asking.frozenFor
					r := Reading{Asked: now - time.Millisecond, Answered: now + time.Millisecond, Wall: noon + w.elapsed + n.wrongBy, Steps: n.Steps}
					if n.Set {
						r.GuessedAt = n.GuessedAt
						r.Agreed = n.At(w.elapsed - n.frozenFor)
					} else if n.before.Set {
						r.Remembered = n.before.At(w.elapsed - n.frozenFor)
					}
					readings = append(readings, r)
				}
			}
			if !asking.down {
				asking.Clock = asking.Following(readings, len(w.nodes))
			}
		}
	}
}

func (w *world) runAllWrongBy(wrongBy, d time.Duration) {
	for i := range w.nodes {
		w.nodes[i].wrongBy = wrongBy
	}
	w.run(d)
}

func (w *world) expectRight(steps uint64) {
	w.t.Helper()
	w.run(2 * time.Second)
	for i, n := range w.nodes {
		if off := n.At(w.elapsed-n.frozenFor) - noon - w.elapsed; !n.down && (off.Abs() > 10*time.Millisecond || n.Steps.Count != steps) {
			w.t.Fatalf("node %d is off by %v, after %+v", i, off, n.Steps)
		}
	}
}

func (w *world) expectFit(minutes map[time.Duration]bool) {
	w.t.Helper()
	for minute, want := range minutes {
		for i, n := range w.nodes {
			if fit := n.Steps.UnfitUntil(noon+minute*time.Minute) == 0; fit != want {
				w.t.Errorf("node %d finds minute %d fit: %t", i, minute, fit)
			}
		}
	}
}

func TestOneWrongClockMovesNoNodesTime(t *testing.T) {
	for _, wrongBy := range []time.Duration{-5 * time.Minute, 15 * time.Second, 5 * time.Hour} {
		w := &world{t: t}
		w.nodes[0].wrongBy = wrongBy
		w.expectRight(0)
		w.nodes[2].down = true
		w.expectRight(0)
		for restarted := range 2 {
			w.nodes[restarted].Clock = Clock{}
			w.expectRight(0)
		}
	}
}

func TestAWrongGuessInAColdStartSpoilsNoEarlierRestorePoint(t *testing.T) {
	w := &world{t: t}
	w.run(10 * time.Minute)
	w.nodes = [3]node{{wrongBy: -10 * time.Second}, {}, {down: true}}
	w.run(2 * time.Minute)
	w.nodes[2].down = false
	w.expectRight(2)
	w.expectFit(map[time.Duration]bool{9: true, 11: false, 13: true})
}

func TestAFrozenNodeCatchesUpAndSpoilsNoRestorePoint(t *testing.T) {
	w := &world{t: t}
	w.expectRight(0)
	w.nodes[0].frozenFor = time.Minute
	w.expectRight(0)
}

func TestOnlyTheTimesThatSlowClocksMisdatedAreUnfit(t *testing.T) {
	w := &world{t: t}
	w.run(10 * time.Minute)
	w.nodes[2].down = true
	w.runAllWrongBy(-5*time.Minute, 15*time.Minute)
	w.runAllWrongBy(0, 5*time.Minute)
	w.nodes[2] = node{}
	w.expectRight(2)
	w.expectFit(map[time.Duration]bool{4: true, 6: false, 18: false, 24: false, 26: true})
}

func TestTheTimesBeforeClocksWereAheadStayFitAndKept(t *testing.T) {
	w := &world{t: t}
	w.run(10 * time.Minute)
	w.runAllWrongBy(time.Hour, 5*time.Minute)
	w.expectFit(map[time.Duration]bool{9: false, 69: false, 71: true})
	if n := w.nodes[0]; n.Steps.Earliest(n.At(w.elapsed), 30*time.Minute) > noon+w.elapsed+time.Second {
		t.Error("the history would be trimmed by the clocks that are ahead")
	}
	w.runAllWrongBy(0, 5*time.Minute)
	w.expectRight(2)
	w.expectFit(map[time.Duration]bool{9: true, 11: false, 18: false, 74: false, 76: true})
}

func TestATimeAfterClocksThatWereAheadIsFit(t *testing.T) {
	if knownbug.StillFails(t, "finds minute 3 fit: false") {
		return
	}
	w := &world{t: t}
	w.run(time.Minute)
	w.runAllWrongBy(time.Hour, time.Minute)
	w.runAllWrongBy(0, 2*time.Minute)
	w.expectFit(map[time.Duration]bool{3: true})
}

// restartAll restarts the processes, and not their machines.
func (w *world) restartAll() {
	for i, n := range w.nodes {
		w.nodes[i].before, w.nodes[i].Clock = n.Clock, Clock{Steps: n.Steps}
	}
}

func TestATimeOfWrongClocksIsUnfitThoughTheyWereSetWhileAllWereDown(t *testing.T) {
	w := &world{t: t}
	w.run(10 * time.Minute)
	w.restartAll()
	w.runAllWrongBy(-5*time.Minute, 15*time.Minute)
	w.restartAll()
	w.runAllWrongBy(0, 5*time.Minute)
	w.expectRight(2)
	w.expectFit(map[time.Duration]bool{4: true, 6: false, 18: false, 24: false, 26: true})
}

func TestOneMachinesFaultInARestartSpoilsNoRestorePoint(t *testing.T) {
	for i := range 3 {
		for _, fault := range []node{{wrongBy: -time.Hour}, {wrongBy: time.Hour}, {frozenFor: time.Minute}} {
			w := &world{t: t}
			w.run(2 * time.Minute)
			w.restartAll()
			w.nodes[i].wrongBy, w.nodes[i].frozenFor = fault.wrongBy, fault.frozenFor
			w.expectRight(0)
		}
	}
}

func TestANodeThatMissedAStepDoesNotRecordItAgain(t *testing.T) {
	w := &world{t: t}
	w.run(time.Minute)
	w.nodes[0].down = true
	w.runAllWrongBy(time.Hour, time.Minute)
	w.restartAll()
	w.nodes[0].down, w.nodes[1].before, w.nodes[2].before = false, Clock{}, Clock{}
	w.run(time.Minute)
	if steps := w.nodes[0].Steps; steps.Count != 1 {
		t.Errorf("the steps are %+v", steps)
	}
}

func (w *world) expectChecked(minutes map[time.Duration]bool) {
	w.t.Helper()
	for minute, want := range minutes {
		for i, n := range w.nodes {
			if checked := n.Steps.IsChecked(noon + minute*time.Minute); checked != want {
				w.t.Errorf("node %d finds minute %d checked: %t", i, minute, checked)
			}
		}
	}
}

func TestATimeOfWrongClocksIsUnfitThoughARebootOfAllSetThem(t *testing.T) {
	w := &world{t: t}
	w.runAllWrongBy(-time.Hour, 2*time.Minute)
	for i, n := range w.nodes {
		w.nodes[i].Clock = Clock{Steps: n.Steps}
	}
	w.nodes[2].down = true
	w.runAllWrongBy(0, time.Minute)
	w.nodes[2].down = false
	w.run(time.Minute)
	w.restartAll()
	w.run(time.Minute)
	w.expectChecked(map[time.Duration]bool{-59: false, 1: false, 3: true})
}

func TestTimesStayCheckedWhileOneMachineKeepsItsBootClock(t *testing.T) {
	for kept := range 3 {
		w := &world{t: t}
		w.run(2 * time.Minute)
		w.restartAll()
		w.nodes[(kept+1)%3].before, w.nodes[(kept+2)%3].before = Clock{}, Clock{}
		w.run(time.Minute)
		for rebooted := range 3 { // now in turn
			w.nodes[rebooted] = node{}
			w.run(time.Minute)
		}
		w.expectChecked(map[time.Duration]bool{1: true})
	}
}

func TestANewClusterHasNoUncheckedTime(t *testing.T) {
	empty := Reading{Wall: noon, New: true}
	if c := (Clock{}).Following([]Reading{empty, empty}, 3); !c.Set || c.Steps.UncheckedUntil != 0 {
		t.Errorf("it begins with %+v", c)
	}
}
