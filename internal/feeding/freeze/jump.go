package freeze

import (
	"sync"
	"sync/atomic"
	"time"
)

// Jump is time that a wall clock says has passed, and the node's own clock does not. The zero value is none.
type Jump struct {
	By time.Duration
	// SeenAt is when the node first saw it.
	SeenAt time.Duration
}

// Overdue reports whether the mark that would settle the jump should have come by now.
func (j Jump) Overdue(now time.Duration) bool { return now-j.SeenAt >= ProofTimeout }

// Clock is what a node remembers of one wall clock. The zero value is a clock that it has never read.
//
// A clock's offset is its reading, less the node's boot clock and the time that this is known to have lost.
// The offset stays the same for as long as both run. A clock that is new to the node is expected to be right.
type Clock struct {
	// accepted is the offset that shows no jump.
	accepted duration
	// steady says that the clock has been read, and has no jump pending.
	steady atomic.Bool
	// baseline is for Detector.Doubt.
	baseline baseline
	// lastCaller is the one that last named itself on this clock's connection; see callers.go.
	lastCaller atomic.Pointer[caller]
	// renamed says that the connection has had two names. The later one may lack what the connection has seen, so it lessens no doubt.
	renamed atomic.Bool

	mu   sync.Mutex
	read bool
	// While a jump is pending, the clock was pendingLead ahead of the node's boot clock at pendingAt.
	pending                bool
	pendingLead, pendingAt time.Duration
}

// Observe takes a reading of a wall clock, which was made no later than now, and returns the jump that it shows.
//
// Say that a caller's clock is an hour fast. Its first lookup shows a jump of an hour. Half a second later the node has a
// newer mark, and accepts that offset. If the node is then frozen for an hour, the same caller shows another jump of an hour.
func (d *Detector) Observe(c *Clock, now, reading time.Duration) Jump {
	lead := reading - now
	if c.steady.Load() && (lead-d.lost.load()-c.accepted.load()).Abs() <= d.tolerance {
		return Jump{}
	}
	return d.observeChange(c, now, lead)
}

// observeBetween is Observe for a reading that was made between two times, of which the first may be frontier.Never.
//
// It takes the time that fits the accepted offset best. Otherwise a ping that had waited 8 s for a paused
// process would pass for a clock that has gone back, and the next one for a jump of 8 s.
func (d *Detector) observeBetween(c *Clock, after, before, reading time.Duration) Jump {
	c.mu.Lock()
	d.expectUsualIfNew(c)
	c.mu.Unlock()
	expectedAt := reading - d.lost.load() - c.accepted.load()
	return d.Observe(c, min(max(expectedAt, after), before), reading)
}

// expectUsualIfNew is called under the clock's lock.
func (d *Detector) expectUsualIfNew(c *Clock) {
	if !c.read {
		c.read = true
		c.accepted.store(d.usualOffset.load())
	}
}

func (d *Detector) observeChange(c *Clock, now, lead time.Duration) Jump {
	c.mu.Lock()
	defer c.mu.Unlock()
	markedAt := d.markedAt.load()
	lost := d.lost.load() // after markedAt, so that it has every correction that came before that mark
	d.expectUsualIfNew(c)
	if c.pending && markedAt > c.pendingAt {
		c.pending = false
		c.accepted.store(c.pendingLead - lost)
	}

	offset := lead - lost
	ahead := offset - c.accepted.load()
	if ahead <= d.tolerance {
		// A clock that goes back is followed at once. Otherwise it could hide a freeze of that length.
		c.accepted.store(min(c.accepted.load(), offset))
		c.pending = false
		c.steady.Store(true)
		return Jump{}
	}
	if !c.pending || (lead-c.pendingLead).Abs() > d.tolerance {
		c.pending = true
		c.pendingLead = lead
		c.pendingAt = now
		c.steady.Store(false)
	}
	return Jump{By: min(ahead, maxJump), SeenAt: c.pendingAt}
}
