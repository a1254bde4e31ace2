package mux

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// A relay that falls behind takes every host with it, and a host that is filled late takes nobody. So while a relay's own
// intake is behind, only a few of its connections inside the site may fill, compare or send a long backlog. The rest yield.
// Each of those few gets enough to finish, whereas all together might never gain on the writes. Blocks, layers and Progress never yield.

const (
	// intakeBehindFor is how long one sign that the intake is behind counts.
	intakeBehindFor = time.Second
	// strainedFor is how long after that the node still spares its CPU. It would otherwise take up the work that had put it behind.
	strainedFor = 10 * time.Second
	// A connection loses its place to another once it has had no use for it for idlePlace, or has had it for longestPlace.
	idlePlace    = time.Second
	longestPlace = 10 * time.Second
)

// Ration says which of a node's connections may catch up. It is safe for concurrent use. A nil one lets them all.
type Ration struct {
	behindUntil atomic.Int64

	mu sync.Mutex
	// more is how many places there are beyond the first.
	more   int
	places []place
}

// place is one connection's right to catch up.
type place struct {
	conn        *Conn
	taken, used time.Duration
}

// SetPlaces says how many connections may catch up at once, which is one by default.
func (r *Ration) SetPlaces(places int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.more = max(places-1, 0)
}

// IntakeBehind says that live rows from this connection are waiting for the node to take them in.
func (c *Conn) IntakeBehind(now time.Duration) {
	if r := c.options.Ration; r != nil {
		r.behindUntil.Store(int64(now + intakeBehindFor))
	}
}

// isBehind reports whether the intake is behind.
func (r *Ration) isBehind(now time.Duration) bool { return r.BehindWithin(now, intakeBehindFor) }

// BehindWithin reports whether the last sign that the intake is behind is younger than some age.
func (r *Ration) BehindWithin(now, age time.Duration) bool {
	if r == nil {
		return false
	}
	until := time.Duration(r.behindUntil.Load())
	return until != 0 && now < until-intakeBehindFor+age
}

// isStrained reports whether the intake has lately been behind.
func (r *Ration) isStrained(now time.Duration) bool {
	return r.BehindWithin(now, intakeBehindFor+strainedFor)
}

// admits reports whether a connection may catch up now. If it wants to, it is given a place or keeps its own, if that can be.
func (r *Ration) admits(now time.Duration, c *Conn, wants bool) bool {
	if !r.isBehind(now) {
		return true
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	own := slices.IndexFunc(r.places, func(p place) bool { return p.conn == c })
	if !wants {
		return own >= 0
	}
	if own >= 0 {
		r.places[own].used = now
		return true
	}
	if lost := slices.IndexFunc(r.places, func(p place) bool { return now-p.used >= idlePlace || now-p.taken >= longestPlace }); lost >= 0 {
		r.places = slices.Delete(r.places, lost, lost+1)
	}
	if len(r.places) > r.more {
		return false
	}
	r.places = append(r.places, place{conn: c, taken: now, used: now})
	return true
}

// mustYield reports whether a stream's next turn for rows must. The connection's lock is held.
func (s *Stream) mustYield(now time.Duration) bool {
	c, wants := s.conn, s.standing != Ordinary && s.standing != Forwarding
	return c.options.Serving && (s.awaitsOtherFills() || !c.options.Ration.admits(now, c, wants))
}

// mostFills is how many fills a connection carries at a time. A fill's tail grows with the time that it takes (feed/tail.go),
// and one that has not begun has none. So fills that take turns end sooner than if they all shared the connection.
const mostFills = 4

// awaitsOtherFills reports whether the stream is a fill behind so many. The connection's lock is held.
func (s *Stream) awaitsOtherFills() bool {
	if s.standing != Filling {
		return false
	}
	ahead := 0
	for _, other := range s.conn.streams {
		if other == s || ahead == mostFills {
			break
		}
		if other.standing == Filling {
			ahead++
		}
	}
	return ahead == mostFills
}

// ration tells a turn whether to yield. The connection's lock is held.
func (s *Stream) ration(turn *Turn) {
	if turn.Lane == RowLane {
		s.yielded = s.mustYield(turn.Now)
	}
	turn.Pace.Yields, turn.Pace.Strained = s.yielded, s.conn.options.Ration.isStrained(turn.Now)
}

// resumeYielded gives a turn to the streams that have yielded, once they may use it. The connection's lock is held.
func (c *Conn) resumeYielded(now time.Duration) {
	for _, s := range c.streams {
		if s.yielded && !s.mustYield(now) {
			c.enqueue(s, RowLane)
		}
	}
}
