package mux

import (
	"time"

	"github.com/larkfeed/freshet/internal/feeding/wire"
)

// A write costs both ends a wake-up and cold caches, which is as much as a hundred rows do. So once a connection
// has sent all its rows, it lets the next gather for a beat. A row that finds the connection idle leaves at once.
//
// Between sites that also makes blocks larger, for every node of the shard. A longer beat gains little more,
// and lookups wait while a block is written. See journal/a-row-in-one-pass.md.
const (
	longestBeat    = 10 * time.Millisecond
	beatsPerTarget = 200
)

// RestUntil returns the time before which the driver had better not call Next again, once Next has had
// nothing to send. It is only advice. Call it from the goroutine that calls Next.
func (c *Conn) RestUntil() time.Duration { return c.restUntil }

// noteForRest is told of each message that is sent in a turn.
func (c *Conn) noteForRest(now time.Duration, message *wire.Message) {
	beat := min(longestBeat, c.options.Target/beatsPerTarget)
	switch message.Body.(type) {
	case *wire.Message_Forwarded:
		c.restUntil = now + beat
	case *wire.Message_Rows:
		if !c.options.Serving {
			c.restUntil = now + beat
		}
	case *wire.Message_Digests:
		c.restUntil = 0 // a comparison is many round trips, and each would wait
	}
}
