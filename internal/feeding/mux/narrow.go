package mux

import (
	"time"

	"github.com/larkfeed/freshet/internal/feeding/coding"
	"github.com/larkfeed/freshet/internal/feeding/wire"
)

// Inside a site, blocks are forwarded in a form that is about twice as long as the link's, and far cheaper to decode.
// A connection that is short of bytes, and not of processor time, is better off with the link's. A sibling is otherwise sent
// both, and gains most. A low rate shows such a connection, and at any rate so do writes that wait for the network.

const (
	// narrowRate is in bytes a second, and is a little over 100 Mbit/s. In the link's code, so many take a quarter of a core to apply.
	// So a receiver that falls behind at a lower rate hardly does so for want of processor time, and one that does at a higher rate may.
	narrowRate = 14e6
	// remembered is for how long a backlog, or a second at narrowRate, counts.
	remembered = 20 * time.Second
	// longWait is how much of a second the writes must have waited for the network, or for the receiver, to show which is short.
	longWait = time.Second / 3
)

// easedBytes returns how many of a message's bytes do not count towards the size of its frame. That size bounds
// the receiver's work between two looks at its lookups, and a byte of the longer form is a quarter of the work.
func easedBytes(message *wire.Message) int {
	link, local := coding.Forms(message.GetForwarded().GetRows().GetBlock())
	if len(local) == 0 {
		return 0
	}
	return len(link) + len(local)*3/4
}

// width is what a connection has lately shown that it can carry.
type width struct {
	// bytes have been sent since the second began, and earlierBytes in the second before.
	began               time.Duration
	bytes, earlierBytes int
	// backlogUntil and fastUntil are when the last backlog, and the last second at narrowRate, will be forgotten.
	backlogUntil, fastUntil time.Duration
	// forNetwork and forReceiver are how long writes have waited in this second.
	forNetwork, forReceiver time.Duration
	// fullUntil is when the last second in which the network held the writes back will be forgotten.
	fullUntil time.Duration
}

// WriteWaited says how long a write inside a site has waited while the receiver had room for it, and how long while it had none.
func (c *Conn) WriteWaited(forNetwork, forReceiver time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.width.forNetwork += forNetwork
	c.width.forReceiver += forReceiver
}

// count takes in a frame.
func (w *width) count(now time.Duration, bytes int) {
	if now-w.began >= time.Second {
		w.endSecond(now)
	}
	if w.bytes += bytes; w.bytes >= narrowRate {
		w.fastUntil = now + remembered
	}
}

// endSecond goes by the receiver first, since the link's code would put one that is short of processor time further behind.
func (w *width) endSecond(now time.Duration) {
	if w.forReceiver >= longWait {
		w.fullUntil = 0
	} else if w.forNetwork >= longWait && now < w.backlogUntil {
		w.fullUntil = now + remembered
	}
	w.began, w.bytes, w.earlierBytes = now, 0, w.bytes
	w.forNetwork, w.forReceiver = 0, 0
}

// isWide reports whether the connection has lately been fast, and its network not full.
func (w *width) isWide(now time.Duration) bool { return now < w.fastUntil && w.fullUntil <= now }

// rate returns the bytes of this second or the one before, whichever had more.
func (w *width) rate() int { return max(w.bytes, w.earlierBytes) }

// isNarrow reports whether the connection has lately had a backlog, and is not wide. It needs the connection's lock.
// A receiver that has only paused leaves a backlog too, and must catch up from the form that is cheap to decode.
func (c *Conn) isNarrow(now time.Duration) bool {
	if c.meter.Read(now).Backlogged {
		c.width.backlogUntil = now + remembered
	}
	return !c.width.isWide(now) && now < c.width.backlogUntil
}
