package freeze

import (
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/frontier"
	"github.com/larkfeed/freshet/knownbug"
)

// expectNoAlarm has only one sender go on speaking, so that nobody contradicts it.
func (m *machine) expectNoAlarm(name string, incarnation uint64) {
	m.t.Helper()
	for range 3 {
		m.hear(name, incarnation, 0)
		m.run(contradictionTimeout)
	}
	m.expectAged("in the end", 0)
}

// The origin makes no marks meanwhile, as when it has lost its quorum.
func TestALatePingAndThenARestartAreNoFreeze(t *testing.T) {
	m := newMachine(t)
	late := m.reading("a", 1, 0)
	m.run(8 * time.Second)
	late.Before = m.boot
	m.ObserveSender(m.Generation(m.boot), late)
	m.expectNoAlarm("a", 2)
}

func TestALateFirstPingIsNoFreeze(t *testing.T) {
	m := newMachine(t)
	late := m.reading("a", 2, 0)
	m.run(8 * time.Second)
	late.After = frontier.Never
	late.Before = m.boot
	m.ObserveSender(m.Generation(m.boot), late)
	m.expectNoAlarm("a", 2)
}

// NTP may have set the clock right. Or the sender was held up between reading its two clocks.
func TestANewSenderCanTakeItsJumpBack(t *testing.T) {
	m := newMachine(t)
	m.hear("a", 2, time.Minute)
	m.run(time.Second)
	m.expectNoAlarm("a", 2)
}

func TestASendersClockThatWentBackHidesNoFreeze(t *testing.T) {
	m := newMachine(t)
	m.hear("a", 1, -time.Hour)
	m.freeze(time.Hour)
	m.hear("a", 2, -time.Hour)
	m.run(contradictionTimeout)
	m.expectAged("in the end", time.Hour)
}

func TestASenderThatRestartsWithoutARebootAndWithAJump(t *testing.T) {
	for name, c := range map[string]struct {
		tier                  Tier
		frozen, wrongBy, want time.Duration
	}{
		"an origin node's boot clock disproves it":       {tier: Origin, wrongBy: time.Hour},
		"not after a freeze, however often it restarts":  {tier: Origin, frozen: time.Hour, want: time.Hour},
		"a relay's boot clock may have been frozen, too": {tier: OwnRegion, wrongBy: time.Hour, want: time.Hour},
	} {
		m := newMachine(t)
		m.freeze(c.frozen)
		for _, incarnation := range []uint64{2, 3} {
			for _, after := range []time.Duration{frontier.Never, m.boot} {
				reading := m.reading("a", 1, c.wrongBy)
				reading.Incarnation = incarnation
				reading.Tier = c.tier
				reading.After = after
				m.ObserveSender(m.Generation(m.boot), reading)
				m.expectJump(name, new(Clock), 0, c.want)
			}
		}
		m.run(contradictionTimeout)
		m.expectAged(name, c.want)
	}
}

func TestARestartedRelaysJumpCountsOnlyIfTheOriginsClockShowsOneToo(t *testing.T) {
	for name, c := range map[string]struct{ frozen, wrongBy, want time.Duration }{
		"its clock is wrong":   {wrongBy: time.Hour},
		"this node was frozen": {frozen: time.Hour, want: time.Hour},
		"both":                 {frozen: time.Minute, wrongBy: time.Hour, want: time.Hour + time.Minute},
	} {
		m := newMachine(t)
		m.freeze(c.frozen)
		// It hears this node before it hears the origin.
		for _, lead := range []Lead{{}, {c.wrongBy, time.Second}, {c.wrongBy, time.Second}} {
			reading := m.reading("a", 2, c.wrongBy)
			reading.Tier, reading.Lead = OwnRegion, lead
			m.ObserveSender(m.Generation(m.boot), reading)
			m.run(time.Second)
		}
		m.expectJump(name, new(Clock), 0, c.want)
		m.run(contradictionTimeout)
		m.expectAged(name, c.want)
	}
}

// No mark comes, as in a cut.
func TestALookupThatTheNetworkDelaysMakesNoJumpOfTheNext(t *testing.T) {
	if knownbug.StillFails(t, "after a late lookup, the jump is 4s") {
		return
	}
	m, caller := newMachine(t), new(Clock)
	for range 50 {
		m.run(100 * time.Millisecond)
		m.expectJump("at first", caller, 0, 0)
	}
	m.expectJump("in a late lookup", caller, -4*time.Second, 0)
	m.expectJump("after a late lookup", caller, 0, 0)
}
