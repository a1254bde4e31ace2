package freeze

import (
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/frontier"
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
	m.ObserveSender(m.Epoch(m.boot), late)
	m.expectNoAlarm("a", 2)
}

func TestALateFirstPingIsNoFreeze(t *testing.T) {
	m := newMachine(t)
	late := m.reading("a", 2, 0)
	m.run(8 * time.Second)
	late.After = frontier.Never
	late.Before = m.boot
	m.ObserveSender(m.Epoch(m.boot), late)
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
				m.ObserveSender(m.Epoch(m.boot), reading)
				m.expectJump(name, new(Clock), 0, c.want)
			}
		}
		m.run(contradictionTimeout)
		m.expectAged(name, c.want)
	}
}
