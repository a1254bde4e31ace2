package fitness_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/health"
	"github.com/larkfeed/freshet/knownbug"
)

// Node 0 has all the CPU that it needs, and a path that carries half of its share. On a full link that is too little for the bound.
// Node 2 has CPU to spare too. That node 1 waits a little for a core explains nothing of node 0's shortfall.
func TestANodeWithCPUToSpareIsNotExcusedByAnothersShortage(t *testing.T) {
	if knownbug.StillFails(t, "") {
		return
	}
	for _, slowdown := range []health.Slowdown{0, 1.4} {
		t.Run(fmt.Sprint("node 1 has a slowdown of ", slowdown), func(t *testing.T) {
			s := newSite(t)
			s.nodes[1].slowdown = slowdown
			s.nodes[0].carries = everywhere(0.5)
			s.run(5 * time.Minute)
			if s.nodes[0].verdicts == 0 {
				s.run(time.Hour)
				t.Errorf("it was not found sick in 5 minutes, and %d times in the next hour", s.nodes[0].verdicts)
			}
		})
	}
}

// The same, but node 1 is short of CPU only while it does the sick node's work as well as its own.
// The lab's `sick-origin` wants the node named for 90% of the time from its first verdict.
func TestASickNodeDoesNotPassItsTrialBecauseItsSuccessorIsBusy(t *testing.T) {
	if knownbug.StillFails(t, "") {
		return
	}
	for _, slowdown := range []health.Slowdown{0, 1.4} {
		t.Run(fmt.Sprint("the successor has a slowdown of ", slowdown), func(t *testing.T) {
			s := newSite(t)
			sick := s.nodes[0]
			sick.carries = everywhere(0.5)
			var seconds, named, recoveries int
			for range int(20 * time.Minute / time.Second) {
				s.nodes[1].slowdown = 0
				if len(s.groupsLed()[1]) > groups/len(s.nodes) {
					s.nodes[1].slowdown = slowdown
				}
				before := sick.report.State
				s.run(time.Second)
				if sick.verdicts > 0 {
					seconds++
				}
				if sick.report.State != healthy {
					named++
				} else if before != healthy {
					recoveries++
				}
			}
			share := float64(named) / float64(seconds)
			t.Logf("it was named for %.0f%% of the time, and was found to have recovered %d times", 100*share, recoveries)
			if recoveries > 0 || share < 0.9 {
				t.Error("it got all its groups back while the fault lasted")
			}
		})
	}
}
