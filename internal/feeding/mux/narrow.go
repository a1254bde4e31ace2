package mux

import (
	"time"

	"github.com/larkfeed/freshet/internal/feeding/coding"
	"github.com/larkfeed/freshet/internal/feeding/wire"
)

// Inside a site, blocks are forwarded in a form that is about twice as long as the link's, and far cheaper to decode.
// A connection that is short of bytes, and not of processor time, is better off with the link's.

const (
	// narrowRate is in bytes a second, and is a little over 100 Mbit/s. In the link's code, so many take a quarter of a core to apply.
	// So a receiver that falls behind at a lower rate hardly does so for want of processor time, and one that does at a higher rate may.
	narrowRate = 14e6
	// narrowFor is how long after its last backlog a connection tries the longer form again.
	narrowFor = 20 * time.Second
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

// isNarrow reports whether the connection has lately had a backlog, and carried little. It needs the connection's lock.
func (c *Conn) isNarrow(now time.Duration) bool {
	if sent := c.meter.Read(now).Sent; sent >= narrowRate {
		c.narrowUntil = 0
	} else if sent > 0 {
		c.narrowUntil = now + narrowFor
	}
	return now < c.narrowUntil
}
