package freeze

import (
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/frontier"
)

// machine is a node with a detector. Its clocks run with real time, unless it is frozen.
type machine struct {
	*Detector
	t *testing.T
	// real is the true time since 1970.
	real, boot, wall time.Duration
	aged             time.Duration
}

// newMachine has met the senders a and b.
func newMachine(t *testing.T) *machine {
	const start = 57 * 365 * 24 * time.Hour
	m := &machine{t: t, real: start, wall: start}
	m.Detector = New(Options{
		Target:    10 * time.Minute,
		Wall:      func() time.Duration { return m.wall },
		AgeProofs: func(by time.Duration) { m.aged += by },
	})
	m.run(time.Second)
	m.hear("a", 1, 0)
	m.hear("b", 1, 0)
	m.mark()
	return m
}

func (m *machine) run(length time.Duration) {
	m.real += length
	m.boot += length
	m.wall += length
	m.Tick(m.boot)
}

func (m *machine) freeze(length time.Duration) { m.real += length }

// mark has a new mark arrive, between two ticks.
func (m *machine) mark() {
	m.run(100 * time.Millisecond)
	m.Marked(m.boot, m.boot, frontier.Never, frontier.Never)
	m.run(100 * time.Millisecond)
}

// reading is of a sender whose machine has booted again for each incarnation.
func (m *machine) reading(name string, incarnation uint64, wrongBy time.Duration) Reading {
	boot := m.real - time.Duration(incarnation)*24*time.Hour
	return Reading{Name: name, Incarnation: incarnation, Upstream: true, Boot: boot, Wall: m.real + wrongBy, After: m.boot, Before: m.boot}
}

func (m *machine) hear(name string, incarnation uint64, wrongBy time.Duration) {
	m.ObserveSender(m.Generation(m.boot), m.reading(name, incarnation, wrongBy))
}

func (m *machine) expectJump(when string, caller *Clock, wrongBy, want time.Duration) {
	m.t.Helper()
	if got := m.ForCaller(caller, m.boot, m.real+wrongBy).By; got.Round(time.Second) != want {
		m.t.Errorf("%s, the jump is %v, want %v", when, got, want)
	}
}

func (m *machine) expectAged(when string, want time.Duration) {
	m.t.Helper()
	if m.aged.Round(time.Second) != want {
		m.t.Errorf("%s, the proofs have been aged by %v, want %v", when, m.aged, want)
	}
}

func TestAWrongCallerCostsItselfOneMarkAndHidesNoFreeze(t *testing.T) {
	m := newMachine(t)
	fast, slow := new(Clock), new(Clock)
	m.expectJump("at a fast caller's first call", fast, time.Hour, time.Hour)
	m.expectJump("at a slow one's", slow, -time.Hour, 0)
	m.expectJump("for others", new(Clock), 0, 0)
	m.mark()
	m.expectJump("after a mark", fast, time.Hour, 0)

	m.freeze(time.Hour)
	m.expectJump("after a freeze, for the fast caller", fast, time.Hour, time.Hour)
	m.expectJump("for the slow one", slow, -time.Hour, time.Hour)
	m.expectJump("for a new one", new(Clock), 0, time.Hour)
}

func TestAStepOfTheOwnClockShowsInReadinessOnlyIfNoMarkComes(t *testing.T) {
	m := newMachine(t)
	m.wall += time.Hour
	m.TickIfStepped(m.boot)
	if jump := m.ForCaller(new(Clock), m.boot, 0); jump.By != time.Hour {
		t.Errorf("before any tick, a caller with no clock has a jump of %v", jump.By)
	}
	m.run(time.Second)
	m.expectJump("for a caller whose clock is right", new(Clock), 0, time.Hour)
	if jump := m.ForReadiness(); jump != 0 {
		t.Errorf("after a second, readiness counts %v", jump)
	}
	m.run(ProofTimeout)
	if jump := m.ForReadiness(); jump != time.Hour {
		t.Errorf("with no mark, readiness counts %v", jump)
	}
	m.wall += time.Hour
	m.run(time.Second)
	if jump := m.ForReadiness(); jump != 2*time.Hour {
		t.Errorf("after a second step, readiness counts %v", jump)
	}
	m.mark()
	if jump := m.ForReadiness(); jump != 0 {
		t.Errorf("after a mark, readiness counts %v", jump)
	}
	m.expectAged("in the end", 0)
}

func TestSendersOutvoteAWrongOwnClock(t *testing.T) {
	for _, wrongBy := range []time.Duration{-5 * time.Hour, 5 * time.Hour} {
		m := newMachine(t)
		m.wall += wrongBy
		m.mark()
		m.mark()
		m.expectJump("with no freeze", new(Clock), 0, 0)
		m.freeze(time.Hour)
		m.expectJump("after a freeze", new(Clock), 0, time.Hour)
	}
}

func TestLostTimeIsCountedOnce(t *testing.T) {
	m := newMachine(t)
	before := m.Generation(m.boot)
	m.freeze(time.Hour)
	m.hear("a", 1, 0)
	m.hear("b", 1, 0)
	m.expectAged("once both senders have shown it", time.Hour)
	m.expectJump("for a caller", new(Clock), 0, 0)
	m.wall = m.real
	m.run(time.Second)
	m.expectJump("once the wall clock has been set right", new(Clock), 0, 0)
	if !m.Ended(before) {
		t.Error("a connection from before the freeze may still be used")
	}
}

// Each is only half a second later than the one before, which is within the tolerance.
func TestPingsThatQueuedUpDuringAFreezeAddUp(t *testing.T) {
	m := newMachine(t)
	for range 120 {
		m.freeze(500 * time.Millisecond)
		reading := m.reading("a", 1, 0)
		reading.After -= 200 * time.Millisecond
		m.ObserveSender(m.Generation(m.boot), reading)
	}
	m.expectAged("after a minute of them", time.Minute)
}

func TestDelayDriftAndASendersOwnFreezeAreNotLostTime(t *testing.T) {
	m := newMachine(t)
	late := m.reading("c", 1, 0)
	m.run(10 * time.Minute)
	late.Before = m.boot
	m.ObserveSender(m.Generation(m.boot), late)
	m.hear("c", 1, 0)
	m.expectAged("after a first reading that came late", 0)

	m.run(50 * time.Minute)
	m.freeze(2500 * time.Millisecond)
	m.hear("c", 1, 0)
	m.expectAged("after a drift of under 0.1%", 0)

	thawed := m.reading("c", 1, 0)
	thawed.Boot -= time.Hour
	m.ObserveSender(m.Generation(m.boot), thawed)
	m.hear("c", 1, 0)
	m.expectAged("after a sender has lost an hour and added it back", 0)
}

func TestANewSendersWallClockIsBelievedUnlessAnotherContradictsIt(t *testing.T) {
	for name, c := range map[string]struct {
		frozen, wrongBy time.Duration
		incarnationOfB  uint64
	}{
		"both restarted during a freeze": {frozen: time.Hour, incarnationOfB: 2},
		"one restarted with a bad clock": {wrongBy: time.Hour, incarnationOfB: 1},
		"both did, one with a bad clock": {wrongBy: time.Hour, incarnationOfB: 2},
	} {
		m := newMachine(t)
		m.freeze(c.frozen)
		m.hear("a", 2, c.wrongBy)
		m.mark()
		m.expectJump(name+": after its mark", new(Clock), 0, time.Hour)
		for range 3 {
			m.hear("a", 2, c.wrongBy)
			m.hear("b", c.incarnationOfB, 0)
			m.run(contradictionTimeout)
		}
		m.expectAged(name, c.frozen)
		m.expectJump(name+": in the end", new(Clock), 0, 0)
	}
}

func TestARestartedRelaysMarksSettleAJumpOnlyOnceEarlierProofsAreOutOfUse(t *testing.T) {
	m := newMachine(t)
	m.SetOldestProof(m.boot - time.Second)
	reading := m.reading("a", 2, 0)
	reading.Tier = OwnRegion
	metAfter := m.ObserveSender(m.Generation(m.boot), reading)
	caller := new(Clock)
	m.expectJump("at first", caller, time.Hour, time.Hour)

	m.run(time.Second)
	m.Marked(m.boot, m.boot, frontier.Never, metAfter)
	m.expectJump("with a proof from before the restart", caller, time.Hour, time.Hour)
	m.SetOldestProof(reading.Before)
	m.Marked(m.boot, m.boot, frontier.Never, metAfter)
	m.expectJump("with none", caller, time.Hour, 0)
}

func TestAMarkSettlesAJumpOnlyOnceItsSenderHasCheckedItsOwnClock(t *testing.T) {
	m := newMachine(t)
	caller, seenAt := new(Clock), m.boot
	m.expectJump("at first", caller, time.Hour, time.Hour)
	m.run(time.Second)
	m.Marked(m.boot, seenAt, frontier.Never, frontier.Never)
	m.expectJump("before the sender has checked", caller, time.Hour, time.Hour)
	m.Marked(m.boot, m.boot, frontier.Never, frontier.Never)
	m.expectJump("afterwards", caller, time.Hour, 0)
}

func TestLostTimeIsNotPassedBackTowardItsSource(t *testing.T) {
	m := newMachine(t)
	m.freeze(time.Hour)
	reading := m.reading("a", 1, 0)
	reading.Tier = OtherRegion
	m.ObserveSender(m.Generation(m.boot), reading)
	for tier, want := range map[Tier]time.Duration{Origin: 0, OtherRegion: 0, OwnRegion: time.Hour, Host: time.Hour} {
		if got := m.Generation(m.boot).LostFor(tier); got.Round(time.Second) != want {
			t.Errorf("tier %d is told of %v, want %v", tier, got, want)
		}
	}
}

func BenchmarkForCaller(b *testing.B) {
	m, caller := newMachine(nil), new(Clock)
	for b.Loop() {
		m.ForCaller(caller, m.boot, m.real)
	}
}
