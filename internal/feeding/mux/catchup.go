package mux

import (
	"iter"
	"slices"
	"time"
)

// Inside a site, a session that is behind sends raw rows, and one that has caught up forwards coded blocks,
// which may be a fifth of the size. So a connection can have room for all of its sessions' blocks and not for
// their raw rows. If sessions that are behind shared it evenly, none of them would ever catch up.
//
// They therefore catch up a few at a time, in order, and only while the connection has a place in the node's ration (ration.go).

// mostSweeps is how many sessions of a connection go through their keys at a time. A tail grows with the time that this
// takes (feed/tail.go), and a session that waits has none. So those that take turns end sooner than if they all shared the connection.
const mostSweeps = 4

// sweepsAtOnce returns how many may do so now. A fast connection's tails are raw. If it has room
// for all blocks and not for several tails, those would keep each other from ever ending.
// A narrow one's are no longer than their blocks, so it would gain nothing. It needs the connection's lock.
func (c *Conn) sweepsAtOnce(now time.Duration) int {
	if c.tailsCrowd && c.width.isWide(now) {
		return 1
	}
	return mostSweeps
}

// forwardingWait gives a stream that reads the log 32 turns for each of an ordinary one's, so that it stays there.
const forwardingWait = evenWait / 32

// sweepingWait gives a sweep, whose turns are four times as large, as many bytes as one stream that
// forwards. So it ends even if the blocks of the partitions that caught up first could take the whole connection.
const sweepingWait = 4 * forwardingWait

// Each turn waits for its partition's lock, and on a busy machine for a core. In small turns a connection then carries
// less than its rows change by. So one that has had rows waiting for a second takes turns of about catchUpTurnTime.
const (
	catchUpTurnTime      = 20 * time.Millisecond
	mostCatchUpTurnBytes = 128 << 10
)

// catchUpTurnBytes returns the size of such a turn, or zero if the connection keeps up.
func (c *Conn) catchUpTurnBytes(now time.Duration) int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return int(min(c.meter.Read(now).Sent*catchUpTurnTime.Seconds(), mostCatchUpTurnBytes))
}

// Standing says how far a session inside a site is from forwarding.
type Standing uint8

const (
	// Ordinary: the session does not follow the log.
	Ordinary Standing = iota
	// Forwarding: it has caught up, or is replaying the log.
	Forwarding
	// Trailing: it sends the rows of the latest blocks raw.
	Trailing
	// Sweeping: it goes through its keys for the rows that have changed, or is waiting to.
	Sweeping
	// Filling: it reads all its rows, in a fill or a comparison, or is waiting to.
	Filling
)

// SetStanding records the session's standing. Call it when the session opens, and at the end of each turn.
func (s *Stream) SetStanding(standing Standing) {
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	s.setStanding(standing)
}

// setStanding needs the connection's lock.
func (s *Stream) setStanding(standing Standing) {
	c := s.conn
	if s.standing == standing || s.detached {
		return
	}
	s.standing = standing
	switch listed := slices.Contains(c.behind, s); {
	case standing < Trailing:
		c.behind = slices.DeleteFunc(c.behind, func(other *Stream) bool { return other == s })
		c.tailsCrowd = c.tailsCrowd && len(c.behind) > 0
	case !listed:
		c.behind = append(c.behind, s)
	}
	c.options.Ration.setWaiting(c.framedAt, c, c.options.Serving && len(c.behind) > 0, s.rank())
	c.resumeYielded(c.framedAt)
}

func (s *Stream) rank() rank {
	switch {
	case s.conn.options.Sibling:
		return siblingRank
	case s.standing == Filling:
		return fillingRank
	}
	return servingRank
}

// Worked says how many rows the session has just looked at in catching up.
func (s *Stream) Worked(rows int) { s.conn.worked.Add(int64(rows)) }

// GoToTheBack says that the session has had its chance and not caught up. The other sessions, and the other connections, then go first.
// room is the bytes that its round had, over those of its partition's blocks meanwhile in their shortest form.
func (s *Stream) GoToTheBack(room float64) {
	// A fast connection's blocks are about twice that long. If it had no room to spare, the sessions that caught up first would only crowd out the rest.
	const enoughRoom = 2.5
	c := s.conn
	c.mu.Lock()
	defer c.mu.Unlock()
	if i := slices.Index(c.behind, s); i >= 0 {
		c.behind = append(slices.Delete(c.behind, i, i+1), s)
		c.tailsCrowd = c.tailsCrowd || room*min(mostSweeps/float64(len(c.behind)), 1) > enoughRoom
		c.options.Ration.demote(c)
		c.resumeYielded(c.framedAt)
	}
}

// mayCatchUp yields the streams that may use their next turns for that. The connection's lock is held.
func (c *Conn) mayCatchUp(now time.Duration) iter.Seq[*Stream] {
	return func(yield func(*Stream) bool) {
		if len(c.behind) == 0 {
			return
		}
		// One that is only trailing would soon need a round if it waited, so it needs a place only while CPU is short.
		admitted, sweeps := c.options.Ration.admits(now, c), 0
		for _, s := range c.behind {
			may := admitted || !c.options.Ration.isStrained(now)
			if s.standing >= Sweeping {
				sweeps++
				may = admitted && sweeps <= c.sweepsAtOnce(now)
			}
			if may && !yield(s) {
				return
			}
		}
	}
}

// ration tells a turn whether to yield, and how much it may send. The connection's lock is held.
func (s *Stream) ration(turn *Turn) {
	if turn.Lane == RowLane {
		s.yielded = true
		for other := range s.conn.mayCatchUp(turn.Now) {
			s.yielded = s.yielded && other != s
		}
	}
	// On a narrow connection a usual turn could take seconds. The tail would grow meanwhile, and the receiver would take us for silent.
	if s.standing >= Sweeping && turn.Pace.Narrow {
		turn.Pace.Bytes = min(turn.Pace.Bytes, max(int(s.conn.meter.Read(turn.Now).Sent*catchUpTurnTime.Seconds()), tinyTurnBytes/4))
		s.conn.frameEnded = s.conn.frameEnded || !s.yielded
	}
	turn.Pace.Yields, turn.Pace.Strained = s.yielded, s.conn.options.Ration.isStrained(turn.Now)
}

// resumeYielded gives a turn to the streams that have yielded, once they may use it. The connection's lock is held.
func (c *Conn) resumeYielded(now time.Duration) {
	for s := range c.mayCatchUp(now) {
		if s.yielded {
			c.enqueue(s, RowLane)
		}
	}
}

// wait returns how many rounds a stream that joins a queue waits for its turn. It needs the connection's lock.
func (s *Stream) wait() uint64 {
	// A new session may be as late as any, as after a cut. As a punctual one it would wait for 64 turns of each that opened just before.
	if !s.hadTurn {
		return evenWait >> LateSteps
	}
	switch s.standing {
	case Forwarding, Trailing:
		return forwardingWait
	case Sweeping, Filling:
		return sweepingWait
	}
	return evenWait >> s.late
}
