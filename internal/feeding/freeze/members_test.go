package freeze

import (
	"testing"
	"time"

	"github.com/larkfeed/freshet/knownbug"
)

// answerOf is a member's reading, asked for at a time on this node's clock, by which that clock is behind.
func answerOf(name string, process uint64, askedAt, delay, behind time.Duration) Reading {
	return Reading{Name: name, Incarnation: process, Boot: 100*time.Hour + askedAt + delay/2 + behind, After: askedAt, Before: askedAt + delay}
}

func TestMembersShowAFreezeOnceAndNothingElse(t *testing.T) {
	var m Members
	const quick = time.Millisecond
	for _, reading := range []Reading{
		answerOf("a", 1, time.Second, quick, 0), answerOf("b", 1, time.Second, quick, 0), answerOf("c", 1, time.Second, quick, 0),
		answerOf("a", 1, 2*time.Second, time.Minute, 0),   // this process was paused
		answerOf("b", 1, time.Hour, quick, 7*time.Second), // the clocks drift
		answerOf("c", 1, time.Hour, quick, -time.Minute),  // that member was frozen
		answerOf("c", 2, time.Hour, quick, 50*time.Hour),  // and has moved to another machine
	} {
		if lost := m.Observe(reading); lost != 0 {
			t.Errorf("%+v shows %v as lost", reading, lost)
		}
	}
	m.Observe(answerOf("b", 1, time.Hour+time.Second, quick, time.Hour+7*time.Second))
	m.Observe(answerOf("a", 1, time.Hour, 2*time.Second, 0)) // it was on its way
	m.Observe(answerOf("a", 1, time.Hour+3*time.Second, quick, time.Hour))
	if found := m.Finding(); (found.Lost-time.Hour).Abs() > minTolerance || found.CheckedAt != time.Hour+3*time.Second {
		t.Errorf("after a freeze of an hour: %+v", found)
	}
}

func TestAFreezeIsSeenThoughTheOtherMembersRestartMeanwhile(t *testing.T) {
	if knownbug.StillFails(t, "counts as checked") {
		return
	}
	var m Members
	m.Observe(answerOf("a", 1, time.Second, 0, 0))
	m.Observe(answerOf("a", 2, 2*time.Second, 0, time.Hour))
	m.Observe(answerOf("a", 2, 3*time.Second, 0, time.Hour))
	if found := m.Finding(); found.Lost == 0 && found.CheckedAt > time.Second {
		t.Error("the clock has missed an hour, and counts as checked")
	}
}
