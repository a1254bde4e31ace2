package freeze

import (
	"sync"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/frontier"
)

// Members is how an origin node finds out that it was frozen. It has no sender, but the other members
// of its groups run on, and their answers have readings of their boot clocks. No relay's clock counts: a relay may lie.
//
// The zero value is ready, and it is safe for concurrent use.
type Members struct {
	mu     sync.Mutex
	clocks map[string]memberClock
	found  Finding
}

// memberClock says that at some time one process's clock was ahead of this node's by at most lead.
type memberClock struct {
	process  uint64
	lead, at time.Duration
}

// Finding is what the members' clocks have shown so far.
type Finding struct {
	// Lost is all the time that the node's clock has missed, and FoundAt when that last grew.
	Lost, FoundAt time.Duration
	// CheckedAt is a time such that Lost has any freeze before it, or zero.
	CheckedAt time.Duration
}

// Observe takes a reading, of which only the names, Boot and the two times count. It returns the time that it shows to be lost.
func (m *Members) Observe(reading Reading) (lost time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if reading.After < m.found.FoundAt {
		return 0 // it may be from before that freeze, which the next reading would then show again
	}
	now := reading.Before
	least, most := reading.Boot-now, reading.Boot-reading.After
	if known, met := m.clocks[reading.Name]; met && known.process == reading.Incarnation {
		allowed := known.lead + 2*frontier.Drift(now-known.at)
		if least > allowed+minTolerance {
			lost = min(least-known.lead, maxJump)
			m.count(now, lost)
		} else {
			most = min(most, allowed)
			m.found.CheckedAt = max(m.found.CheckedAt, reading.After)
		}
	}
	if m.clocks == nil {
		m.clocks = map[string]memberClock{}
	}
	m.clocks[reading.Name] = memberClock{process: reading.Incarnation, lead: most, at: now}
	return lost
}

// count also keeps the other members' clocks from showing the same time again.
func (m *Members) count(now, lost time.Duration) {
	m.found.Lost += lost
	m.found.FoundAt = now
	for name, other := range m.clocks {
		other.lead += lost
		m.clocks[name] = other
	}
}

// Finding returns the present one.
func (m *Members) Finding() Finding {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.found
}
