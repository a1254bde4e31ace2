package freeze

import (
	"fmt"
	"testing"
	"time"
)

// newReceivers has met the receiver "a" one second after its start.
func newReceivers() *Receivers {
	r := NewReceivers(10 * time.Minute)
	r.Tick(0, 500_000*time.Hour)
	r.Observe(answerOf("a", 1, time.Second, time.Millisecond, 0))
	return r
}

func expectLoss(t *testing.T, r *Receivers, when string, reading Reading, want time.Duration) {
	t.Helper()
	if got := r.Observe(reading).By; (got - want).Abs() > time.Second {
		t.Errorf("%s, the loss is %v, and should be %v", when, got, want)
	}
}

func TestAReceiverShowsALossOnlyForItsOwnEarlierMarks(t *testing.T) {
	r := newReceivers()
	r.Observe(answerOf("b", 1, time.Second, time.Millisecond, 0))
	expectLoss(t, r, "after a freeze", answerOf("a", 1, 2*time.Second, 0, time.Hour), time.Hour)
	loss := r.Observe(answerOf("a", 1, time.Minute, 0, time.Hour))
	if early, late := loss.AsOf(time.Second), loss.AsOf(3*time.Second); early > -59*time.Minute || late != 3*time.Second {
		t.Errorf("marks of 1 s and 3 s are sent as of %v and %v", early, late)
	}
	expectLoss(t, r, "in its next process", answerOf("a", 2, time.Minute, 0, time.Hour), time.Hour)
	expectLoss(t, r, "for another receiver", answerOf("b", 1, time.Minute, 0, 0), 0)
}

func TestOnlyAFreezeOfTheSenderIsALoss(t *testing.T) {
	r := newReceivers()
	expectLoss(t, r, "after a slow ping", answerOf("a", 1, 2*time.Second, time.Minute, 0), 0)
	expectLoss(t, r, "after a quick one", answerOf("a", 1, 2*time.Minute, 0, 0), 0)
	expectLoss(t, r, "after the receiver was frozen", answerOf("a", 1, 3*time.Minute, 0, -time.Hour), 0)
	expectLoss(t, r, "once it has found out", answerOf("a", 1, 4*time.Minute, 0, 0), 0)
	stepped := answerOf("a", 1, 5*time.Minute, 0, 0)
	stepped.Wall += time.Hour
	expectLoss(t, r, "after a step of its wall clock", stepped, 0)
	stepped.Incarnation, stepped.Boot = 2, 900*time.Hour
	expectLoss(t, r, "after a restart with that wall clock and another boot clock", stepped, 0)
	expectLoss(t, r, "for a new receiver", answerOf("b", 1, 5*time.Minute, 0, 0), 0)
	expectLoss(t, r, "after an hour of drift", answerOf("b", 1, 65*time.Minute, 0, 7*time.Second), 0)
}

func TestALossThatTheSenderHasCountedItselfIsNotCountedAgain(t *testing.T) {
	for _, shownFirst := range []bool{false, true} {
		r := newReceivers()
		if shownFirst {
			r.Observe(answerOf("a", 1, 2*time.Second, 0, time.Hour))
		}
		r.Counted(time.Hour)
		expectLoss(t, r, "after the sender has aged its marks", answerOf("a", 1, 3*time.Second, 0, time.Hour), 0)
		expectLoss(t, r, "after a second freeze", answerOf("a", 1, 4*time.Second, 0, 3*time.Hour), 2*time.Hour)
	}
}

func TestANewReceiverShowsAFreezeWhetherOrNotTheSendersWallClockWasSetRight(t *testing.T) {
	for _, step := range []time.Duration{0, time.Hour} {
		r := newReceivers()
		r.Tick(2*time.Second, 500_000*time.Hour+2*time.Second+step)
		expectLoss(t, r, fmt.Sprint("after a step of ", step), answerOf("new", 1, 3*time.Second, 0, time.Hour), time.Hour)
	}
}

func TestAHostThatChangesItsNameTakesBoundedMemory(t *testing.T) {
	r := newReceivers()
	for i := range mostReceivers + 10 {
		r.Observe(answerOf(fmt.Sprint(i), 1, time.Second, 0, 0))
	}
	if len(r.byName) > mostReceivers {
		t.Errorf("there are %d records", len(r.byName))
	}
}
