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
