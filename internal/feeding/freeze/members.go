package freeze

import (
	"sync"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/frontier"
)

// Members is how an origin node finds out that it was frozen. It has no sender, but the other members
// of its groups run on, and their answers have readings of their boot clocks. No relay's clock counts: a relay may lie.
//
// A member that has restarted during the freeze has no boot clock to compare. But its wall clock is then further ahead than before.
// That may also be a wrong clock, so the time is only *suspected*. It is lost unless a member that ran on soon shows otherwise.
//
// A member that was frozen too shows nothing. So the clock counts as checked only once every member has answered,
// apart from those that have answered no question of the last suspectFor. That is by this clock, so a freeze uses none of it up.
//
// The zero value is ready, and it is safe for concurrent use.
type Members struct {
	mu     sync.Mutex
	clocks map[string]memberClock
	// lastHeard names the member with whose wall clock that of a new member is compared.
	lastHeard string
	// comparedAt is when a member was last asked whose boot clock then showed no loss.
	comparedAt time.Duration
	found      Finding
}

// memberClock says that at some time one process's clock was ahead of this node's by at most lead.
type memberClock struct {
	process  uint64
	lead, at time.Duration
	// askedAt is when the newest question was sent that it has answered.
	askedAt time.Duration
	// wallLead is lead for its wall clock.
	wallLead time.Duration
	// suspected is the time that this node may have lost before suspectedAt. Until that is settled, the process checks nothing.
	suspected, suspectedAt time.Duration
}

// suspectFor is long enough for every member in reach to answer several times.
const suspectFor = 2 * time.Second

// Finding is what the members' clocks have shown so far.
type Finding struct {
	// Lost is all the time that the node's clock has missed, and FoundAt when that last grew.
	Lost, FoundAt time.Duration
	// CheckedAt is a time such that Lost has any freeze before it, or zero.
	CheckedAt time.Duration
}

// Observe takes a reading, of which only the names, the clocks and the two times count. It returns the time that it shows to be lost.
func (m *Members) Observe(reading Reading) (lost time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if reading.After < m.found.FoundAt {
		return 0 // it may be from before that freeze, which the next reading would then show again
	}
	now := reading.Before
	next := memberClock{process: reading.Incarnation, lead: reading.Boot - reading.After, wallLead: reading.Wall - reading.After, at: now}
	known, met := m.clocks[reading.Name]
	next.askedAt = max(reading.After, known.askedAt)
	if !met {
		known = m.clocks[m.lastHeard]
	}
	if known.suspectedAt > m.comparedAt {
		next.suspected, next.suspectedAt = known.suspected, known.suspectedAt
	}
	drift := 2 * frontier.Drift(now-known.at)
	bootAhead, wallAhead := reading.Boot-now-known.lead, reading.Wall-now-known.wallLead
	switch {
	case len(m.clocks) == 0:
		m.clocks = map[string]memberClock{}
	case !met || known.process != reading.Incarnation:
		if wallAhead > drift+minTolerance {
			next.suspected, next.suspectedAt = min(max(next.suspected, 0)+wallAhead, maxJump), now
		}
	case bootAhead > drift+minTolerance:
		lost = min(bootAhead, maxJump)
	default:
		next.lead = min(next.lead, known.lead+drift)
		if next.suspected <= minTolerance {
			m.comparedAt = max(m.comparedAt, reading.After)
		} else if now-next.suspectedAt >= suspectFor {
			lost, next.suspected = next.suspected, 0
		}
	}
	if lost > 0 {
		m.count(now, lost)
	}
	m.clocks[reading.Name], m.lastHeard = next, reading.Name
	m.found.CheckedAt = max(m.found.CheckedAt, m.answeredByAll(now))
	return lost
}

// answeredByAll returns a time, at most comparedAt, since which every member in reach has been asked and has answered.
func (m *Members) answeredByAll(now time.Duration) time.Duration {
	since := m.comparedAt
	for _, member := range m.clocks {
		if now-member.askedAt < suspectFor {
			since = min(since, member.askedAt)
		}
	}
	return since
}

// count also keeps the other members' clocks from showing the same time again.
func (m *Members) count(now, lost time.Duration) {
	m.found.Lost += lost
	m.found.FoundAt = now
	for name, other := range m.clocks {
		other.lead += lost
		other.wallLead += lost
		other.suspected -= lost
		m.clocks[name] = other
	}
}

// Finding returns the present one.
func (m *Members) Finding() Finding {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.found
}
