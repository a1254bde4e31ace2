package mux

import (
	"sync/atomic"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/wire"
)

// A relay that falls behind takes every host with it, and one host that is filled late takes nobody. So while a
// relay's own intake is behind, the turns that fill, compare or send raw rows inside its site get only a small
// share of its work. Forwarded blocks, layers and Progress are never held back.

const (
	// intakeBehindFor is how long one sign that the intake is behind counts.
	intakeBehindFor = 200 * time.Millisecond
	// Catching up may then send one byte for every rationParts bytes of rows that the relay takes in, and save up mostRation.
	rationParts = 8
	mostRation  = 4 * maxTurnBytes
	// Every stream has a turn at least this often, so that its receiver does not give it up.
	longestYield = 2 * time.Second
)

// Ration is what all of a node's connections may spend on catching up. It is safe for concurrent use. A nil one has no limit.
type Ration struct {
	behindUntil atomic.Int64
	// credit is in bytes of intake.
	credit atomic.Int64
}

// TookIn counts the bytes of rows that the node has applied.
func (r *Ration) TookIn(bytes int64) {
	if r.credit.Load() < rationParts*mostRation {
		r.credit.Add(bytes)
	}
}

func (r *Ration) applies(now time.Duration) bool {
	return r != nil && int64(now) < r.behindUntil.Load()
}

func (r *Ration) isSpent(now time.Duration) bool { return r.applies(now) && r.credit.Load() <= 0 }

// IntakeBehind says that rows from this connection are waiting for the node to take them in.
func (c *Conn) IntakeBehind(now time.Duration) {
	if r := c.options.Ration; r != nil {
		r.behindUntil.Store(int64(now + intakeBehindFor))
	}
}

// ration says whether a stream's turn must yield. The connection's lock is held.
func (s *Stream) ration(turn *Turn) {
	if turn.Lane != RowLane || !s.conn.options.Serving {
		return
	}
	s.yielded = s.conn.options.Ration.isSpent(turn.Now) && turn.Now-s.unrationedAt < longestYield
	if turn.Pace.Yields = s.yielded; !s.yielded {
		s.unrationedAt = turn.Now
	}
}

// spend counts a message of a turn. A question of a comparison is few bytes, and a turn's worth of work.
func (r *Ration) spend(turn Turn, message *wire.Message, bytes int) {
	switch {
	case !turn.Pace.Serving || !r.applies(turn.Now) || r.credit.Load() < -rationParts*mostRation:
	case message.GetRows() != nil:
		r.credit.Add(-rationParts * int64(bytes))
	case message.GetDigests() != nil:
		r.credit.Add(-rationParts * int64(turn.Pace.Bytes))
	}
}

// resumeYielded gives a turn to the streams that have yielded, once they may use it. The connection's lock is held.
func (c *Conn) resumeYielded(now time.Duration) {
	spent := c.options.Ration.isSpent(now)
	for _, s := range c.streams {
		if s.yielded && (!spent || now-s.unrationedAt >= longestYield) {
			c.enqueue(s, RowLane)
		}
	}
}
