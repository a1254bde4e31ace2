package freeze

import (
	"testing"
	"time"
)

func (m *machine) expectDoubt(when string, caller *Clock, wrongBy, want time.Duration) {
	m.t.Helper()
	if got := m.Doubt(caller, m.boot, m.real+wrongBy).By; got.Round(time.Second) != want {
		m.t.Errorf("%s, the doubt is %v, want %v", when, got, want)
	}
}

// catchUp takes every proof from before now out of use.
func (m *machine) catchUp() {
	m.mark()
	m.SetOldestProof(m.boot)
	m.mark()
}

func TestADoubtOutlastsNewMarksAndEndsWithTheOldProofs(t *testing.T) {
	m := newMachine(t)
	right, fast, slow := new(Clock), new(Clock), new(Clock)
	m.expectDoubt("for a fast caller", fast, time.Hour, time.Hour)
	m.expectDoubt("for a slow one", slow, -time.Hour, 0)
	m.expectDoubt("for one that is right", right, 0, 0)
	m.mark()
	m.expectDoubt("after a mark", fast, time.Hour, time.Hour)
	m.catchUp()
	m.expectDoubt("once the node has caught up", fast, time.Hour, 0)

	m.freeze(time.Hour)
	for range 2 {
		m.expectDoubt("after a freeze, for the fast caller", fast, time.Hour, time.Hour)
		m.expectDoubt("for the slow one", slow, -time.Hour, time.Hour)
		m.expectDoubt("for the right one", right, 0, time.Hour)
		m.expectDoubt("for a new one", new(Clock), 0, time.Hour)
		m.mark()
	}
}

func TestALateLookupNeitherRaisesADoubtNorProlongsOne(t *testing.T) {
	m := newMachine(t)
	right, fast := new(Clock), new(Clock)
	m.expectDoubt("for a late first lookup", right, -8*time.Second, 0)
	m.expectDoubt("for the next", right, 0, 0)

	seenAt := m.Doubt(fast, m.boot, m.real+time.Hour).SeenAt
	for _, delay := range []time.Duration{8 * time.Second, 0} {
		m.run(time.Second)
		if doubt := m.Doubt(fast, m.boot, m.real+time.Hour-delay); doubt.SeenAt != seenAt {
			t.Errorf("the doubt has moved from %v to %v", seenAt, doubt.SeenAt)
		}
	}
}

func TestClocksThatNTPSetsAfterAFreezeDoNotHideItFromANewCaller(t *testing.T) {
	m := newMachine(t)
	stopped := m.reading("a", 1, 0).Boot
	m.freeze(time.Hour)
	m.wall = m.real
	for range 3 {
		for _, name := range []string{"a", "b"} {
			reading := m.reading(name, 1, 0)
			reading.Boot = stopped + m.boot - time.Second
			m.ObserveSender(m.Generation(m.boot), reading)
		}
		m.mark()
	}
	m.expectJump("after some marks", new(Clock), 0, 0)
	m.expectDoubt("for a new caller", new(Clock), 0, time.Hour)
	m.expectDoubt("for one that sends no clock", new(Clock), -m.real, 0)
	m.catchUp()
	m.expectDoubt("in the end, for a new caller", new(Clock), 0, 0)
}

func BenchmarkDoubt(b *testing.B) {
	m, caller := newMachine(nil), new(Clock)
	for b.Loop() {
		m.Doubt(caller, m.boot, m.real)
	}
}
