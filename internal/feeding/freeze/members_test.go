package freeze

import (
	"testing"
	"time"
)

// answerOf is a member's reading, asked for at a time on this node's clock, by which that clock is behind.
func answerOf(name string, process uint64, askedAt, delay, behind time.Duration) Reading {
	read := askedAt + delay/2 + behind
	return Reading{Name: name, Incarnation: process, Boot: 100*time.Hour + read, Wall: 500_000*time.Hour + read, After: askedAt, Before: askedAt + delay}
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
	for _, names := range [][]string{{"a"}, {"a", "b"}, {"new"}} {
		var m Members
		m.Observe(answerOf("a", 1, time.Second, 0, 0))
		m.Observe(answerOf("b", 1, time.Second, 0, 0))
		for now := 2 * time.Second; now <= 10*time.Second; now += time.Second {
			for _, name := range names {
				m.Observe(answerOf(name, 2, now, time.Millisecond, time.Hour))
				if found := m.Finding(); found.Lost == 0 && found.CheckedAt > time.Second {
					t.Fatalf("beside %v, the clock has missed an hour, and counts as checked", names)
				}
			}
		}
		if found := m.Finding(); (found.Lost-time.Hour).Abs() > minTolerance || found.CheckedAt != 10*time.Second {
			t.Errorf("beside %v, after a freeze of an hour: %+v", names, found)
		}
	}
}

func TestARestartIsNoFreeze(t *testing.T) {
	for name, test := range map[string]struct {
		wrongBy     time.Duration
		thirdRunsOn bool
	}{"a right clock": {}, "a clock that is behind": {wrongBy: -time.Hour}, "a clock that is ahead": {time.Hour, true}} {
		var m Members
		m.Observe(answerOf("a", 1, time.Second, 0, 0))
		m.Observe(answerOf("b", 1, time.Second, 0, 0))
		for now := 2 * time.Second; now <= 10*time.Second; now += time.Second {
			m.Observe(answerOf("a", 2, now, time.Millisecond, test.wrongBy))
			if test.thirdRunsOn && now < 5*time.Second {
				m.Observe(answerOf("b", 1, now, time.Millisecond, 0))
			}
		}
		if found := m.Finding(); found.Lost != 0 || found.CheckedAt != 10*time.Second {
			t.Errorf("after a restart with %s: %+v", name, found)
		}
	}
}

func TestAFreezeIsSeenThoughAnotherMemberWasFrozenToo(t *testing.T) {
	freezeBesideAMemberThatShowsNothing(t, 1, time.Second)
}

func TestAFreezeIsSeenThoughAMemberRestartsWithItsWallClockBehind(t *testing.T) {
	freezeBesideAMemberThatShowsNothing(t, 2, time.Second)
}

func freezeBesideAMemberThatShowsNothing(t *testing.T, itsProcess uint64, thirdAnswersAfter time.Duration) {
	var m Members
	m.Observe(answerOf("second", 1, time.Second, 0, 0))
	m.Observe(answerOf("third", 1, time.Second, 0, 0))
	now := time.Second
	for now < time.Second+thirdAnswersAfter {
		now += time.Second / 4
		m.Observe(answerOf("second", itsProcess, now, 0, 0))
	}
	checkedAt := m.Finding().CheckedAt
	if lost := m.Observe(answerOf("third", 1, now, 0, time.Hour)); lost != time.Hour {
		t.Fatalf("the third member shows %v as lost", lost)
	}
	if checkedAt > time.Second {
		t.Error("the clock has missed an hour, and counts as checked until the third member answers")
	}
}

func TestADeadOrSlowMemberHoldsUpTheCheckForTwoSeconds(t *testing.T) {
	var m Members
	m.Observe(answerOf("dead", 1, time.Second, 0, 0))
	m.Observe(answerOf("running", 1, time.Second, 0, 0))
	m.Observe(answerOf("slow", 1, time.Second, 2*time.Second, 0))
	m.Observe(answerOf("running", 1, 3*time.Second, 0, 0))
	if found := m.Finding(); found != (Finding{CheckedAt: 3 * time.Second}) {
		t.Errorf("2 s after a death: %+v", found)
	}
}
