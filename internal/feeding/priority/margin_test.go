package priority

import (
	"testing"
	"time"
)

const wantedCut = 8 * time.Minute

func TestTheMarginLetsAReceiverOutlastTheCut(t *testing.T) {
	t.Parallel()
	for cut, wantRefusal := range map[time.Duration]bool{0: true, wantedCut: false} {
		trial := newTrial(reference("reference", func(w *workload) { w.cut = cut }), Priority, smallPartition, 1)
		for trial.second < 3600 {
			trial.cut = trial.second >= 1800 && trial.second < 1800+int(wantedCut.Seconds())
			trial.advance(true, true)
		}
		if refused := trial.worst > (bound - proofLag).Seconds(); refused != wantRefusal {
			t.Errorf("with a margin for %v, the worst row was %.0f s old", cut, trial.worst)
		}
	}
}

func TestTheMarginRaisesNoMeanByOverATenth(t *testing.T) {
	for _, name := range []string{"reference", "budget-0.8", "raw-1.25", "no-skew", "ekko", "burst"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := workloadNamed(name)
			without := newTrial(w, Priority, 3*smallPartition, 1).steady()
			w.cut = wantedCut
			if with := newTrial(w, Priority, 3*smallPartition, 1).steady(); with.mean > 1.1*without.mean {
				t.Errorf("got %+v with the margin, and %+v without", with, without)
			}
		})
	}
}

// On a real link a partition gets its rows in turns, and a little less than the reference's budget.
func TestASlightlyThinLinkKeepsMostOfItsMargin(t *testing.T) {
	t.Parallel()
	w := reference("slightly thin", func(w *workload) { w.cut, w.budget, w.frameSeconds = wantedCut, 0.95, 5 })
	const partitions = 6
	var usualWorst float64
	for seed := range uint64(partitions) {
		usualWorst += newTrial(w, Priority, smallPartition, seed).steady().worst / partitions
	}
	const lastCall = bound * 94 / 100
	if usualWorst+wantedCut.Seconds() > lastCall.Seconds() {
		t.Errorf("a partition's worst row waits %.0f s on average, so the cut would take it past the last call", usualWorst)
	}
}

// The lab needs up to 4 s to resume, and a dial that was lost in the cut holds up the next for over a second.
func TestAShortBoundLeavesSecondsToResumeAfterTheCut(t *testing.T) {
	for _, bound := range []time.Duration{20 * time.Second, 30 * time.Second, 45 * time.Second} {
		planner, cut := NewPlanner(bound*2/3, bound), bound*8/15
		planner.SetCut(cut)
		ticks := planner.tick(bound)
		longestWait := deadline(ticks) - planner.wantedMargin()
		if left := time.Duration(lastCall(ticks)-longestWait)*planner.tickLength - cut; left < 5*time.Second {
			t.Errorf("under a bound of %v, the oldest row has %v left after the cut", bound, left)
		}
	}
}
