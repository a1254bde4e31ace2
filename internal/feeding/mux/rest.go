package mux

import (
	"time"

	"github.com/larkfeed/freshet/internal/feeding/wire"
)

// restAfterBlocks is how long forwarded blocks may gather after a write. They are small and many, and a
// write to each of a shard's hosts for every one would cost a relay more than decoding it does.
const restAfterBlocks = 4 * time.Millisecond

// RestUntil returns the time before which the driver had better not call Next again, once Next has had
// nothing to send. It is only advice. Call it from the goroutine that calls Next.
func (c *Conn) RestUntil() time.Duration { return c.restUntil }

// noteForRest is told of each message that is sent in a turn.
func (c *Conn) noteForRest(now time.Duration, message *wire.Message) {
	switch message.Body.(type) {
	case *wire.Message_Forwarded:
		c.restUntil = now + restAfterBlocks
	case *wire.Message_Digests:
		c.restUntil = 0 // a comparison is many round trips, and each would wait
	}
}
