package fitness_test

import (
	"testing"
	"time"
)

func TestALeaderIsNotSickForAWaitThatItsFollowersExplain(t *testing.T) {
	for excused, verdicts := range map[time.Duration]int{0: 1, time.Minute: 0} {
		s := newSite(t)
		s.nodes[1].sample.Commit, s.nodes[1].sample.Excused = time.Minute, excused
		s.run(3 * symptomTimeout)
		s.expectVerdicts(0, verdicts, 0)
	}
}

func TestALeaderIsNotSickForFrontiersThatItsFollowersHoldStill(t *testing.T) {
	for verdicts, hindered := range [][]int{{1, 4}, nil} {
		s := newSite(t)
		s.nodes[1].wastesBytes, s.nodes[1].sample.Hindered = true, hindered
		s.run(8 * symptomTimeout)
		s.expectVerdicts(0, verdicts, 0)
	}
}
