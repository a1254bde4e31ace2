package freeze

import (
	"testing"
	"time"

	"github.com/larkfeed/freshet/knownbug"
)

// expectDoubts has a caller that has never been frozen call on a new connection.
func (m *machine) expectDoubts(when string, id uint64, wrongBy, want time.Duration) {
	m.t.Helper()
	m.expectDoubtsOf(when, CallerReading{Wall: m.real + wrongBy, ID: id, Uptime: m.real}, want)
}

func (m *machine) expectDoubtsOf(when string, reading CallerReading, want time.Duration) {
	m.t.Helper()
	byWall, byUptime := m.Doubts(new(Clock), m.boot, reading)
	if got := max(byWall.By, byUptime.By); got.Round(time.Second) != want {
		m.t.Errorf("%s, the doubt is %v, want %v", when, got, want)
	}
}

// newSettledMachine is past the pause with which every machine begins.
func newSettledMachine(t *testing.T) *machine {
	m := newMachine(t)
	for range 10 {
		m.mark()
	}
	return m
}

func TestACallerThatRanOnShowsAFreezeWhateverItsWallClockSays(t *testing.T) {
	m := newSettledMachine(t)
	m.expectDoubts("for a slow caller", 1, -time.Hour, 0)
	m.expectDoubts("for one that is right", 2, 0, 0)
	m.freeze(time.Hour)
	for range 2 {
		m.expectDoubts("after a freeze, for the slow caller", 1, -time.Hour, time.Hour)
		m.expectDoubts("for one whose clock was set back meanwhile", 2, -time.Hour, time.Hour)
		m.mark()
	}
	m.catchUp()
	m.expectDoubts("once the node has caught up", 1, -time.Hour, 0)
}

func TestACallerThatWasFrozenTooShowsItOnceNTPHasSetItsClock(t *testing.T) {
	m := newSettledMachine(t)
	before := CallerReading{Wall: m.real, ID: 1, Uptime: time.Minute}
	m.expectDoubtsOf("at first", before, 0)
	m.freeze(time.Hour)
	m.expectDoubtsOf("after the step", CallerReading{Wall: m.real, ID: 1, Uptime: time.Minute}, time.Hour)
}

// A client takes a new name when its wall clock steps ahead.
func TestANewNameTakesNoDoubtFromAnOldConnection(t *testing.T) {
	m, connection := newSettledMachine(t), new(Clock)
	for range 2 {
		m.Doubts(connection, m.boot, CallerReading{Wall: m.real - time.Hour, ID: 1, Uptime: m.real})
		m.catchUp()
	}
	m.Doubts(connection, m.boot, CallerReading{Wall: m.real - time.Hour, ID: 1, Uptime: m.real})
	m.freeze(30 * time.Minute)
	for range 2 {
		byWall, _ := m.Doubts(connection, m.boot, CallerReading{Wall: m.real - 59*time.Minute, ID: 2, Uptime: m.real})
		if byWall.By.Round(time.Second) != 31*time.Minute {
			t.Errorf("the doubt is %v", byWall.By)
		}
		m.mark()
	}
}

func TestAFastCallerIsDoubtedOnlyAtItsFirstContact(t *testing.T) {
	m := newSettledMachine(t)
	m.expectDoubts("at first", 1, time.Hour, time.Hour)
	m.catchUp()
	m.expectDoubts("on a new connection", 1, time.Hour, 0)
	m.expectDoubts("for one with no name", 0, time.Hour, time.Hour)
	m.freeze(time.Minute)
	m.expectDoubts("after a freeze", 1, time.Hour, time.Minute)
}

func TestASlowClockThatIsSetRightRaisesNoDoubtOnANewConnection(t *testing.T) {
	m := newSettledMachine(t)
	m.expectDoubts("at first", 1, -time.Hour, 0)
	m.catchUp()
	m.expectDoubts("still", 1, -time.Hour, 0)
	m.expectDoubts("after the step", 1, 0, 0)
}

func TestAFirstCallThatWaitedForAPauseMakesNoDoubtOfTheNext(t *testing.T) {
	m := newSettledMachine(t)
	sent := CallerReading{Wall: m.real, ID: 1, Uptime: m.real}
	m.run(10 * time.Minute)
	m.expectDoubtsOf("for the call that waited", sent, 0)
	m.expectDoubts("for the next", 1, 0, 0)
}

func TestALaterCallThatWaitedForAPauseMakesNoDoubtOfTheNext(t *testing.T) {
	m := newSettledMachine(t)
	m.expectDoubts("at first", 1, 0, 0)
	sent := CallerReading{Wall: m.real, ID: 1, Uptime: m.real}
	m.run(10 * time.Minute)
	m.expectDoubtsOf("for the call that waited", sent, 0)
	m.catchUp()
	m.expectDoubts("for the next, once the node has caught up", 1, 0, 0)
	m.run(time.Second)
	m.freeze(time.Hour)
	m.expectDoubtsOf("after a pause and a freeze", CallerReading{ID: 1, Uptime: m.real}, time.Hour)
}

func TestACallThatTheNetworkDelayedMakesNoDoubtOnANewConnection(t *testing.T) {
	if knownbug.StillFails(t, "for the next, the doubt is 4s") {
		return
	}
	m := newSettledMachine(t)
	m.expectDoubts("at first", 1, 0, 0)
	m.expectDoubtsOf("for the late call", CallerReading{Wall: m.real - 4*time.Second, ID: 1, Uptime: m.real - 4*time.Second}, 0)
	m.catchUp()
	m.expectDoubts("for the next", 1, 0, 0)
}

func TestAFloodOfNamesPushesNoCallerOutAndIsForgotten(t *testing.T) {
	m := newSettledMachine(t)
	for id := range uint64(maxCallers + 10) {
		m.expectDoubts("in the flood", id+1, -time.Hour, 0)
	}
	m.freeze(time.Hour)
	m.expectDoubts("for the first caller", 1, -time.Hour, time.Hour)
	if len(m.callers.byID) != maxCallers {
		t.Errorf("%d callers are remembered", len(m.callers.byID))
	}
	m.run(callerLife + sweepCallersEvery)
	m.expectDoubts("for a new one", maxCallers+100, -time.Hour, 0)
	if len(m.callers.byID) != 1 {
		t.Errorf("%d callers are remembered after an hour", len(m.callers.byID))
	}
}

func BenchmarkDoubts(b *testing.B) {
	m, connection := newSettledMachine(nil), new(Clock)
	for b.Loop() {
		m.Doubts(connection, m.boot, CallerReading{Wall: m.real, ID: 1, Uptime: m.real})
	}
}
