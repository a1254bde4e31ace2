package mux

import (
	"math"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/wire"
)

// restAfterBlocks is how long forwarded blocks may gather after a write. They are small and many, and a
// write to each of a shard's hosts for every one would cost a relay more than decoding it does.
const restAfterBlocks = 4 * time.Millisecond

// On a link that has room, each commit would leave at once, as a block of a few rows in a write of its own. Every node of
// the region would pay for that block's header and first rows, which are decoded without vectors. So on a wide link rows
// gather for restAfterRows. A thinner one carries too few to matter, and its rows keep the 5 ms that they would lose.
const (
	restAfterRows      = 10 * time.Millisecond
	wideBytesPerSecond = 512 << 10
)

// RestUntil returns the time before which the driver had better not call Next again, once Next has had
// nothing to send. It is only advice. Call it from the goroutine that calls Next.
func (c *Conn) RestUntil() time.Duration { return c.restUntil }

// noteForRest is told of each message that is sent in a turn.
func (c *Conn) noteForRest(turn Turn, message *wire.Message) {
	switch message.Body.(type) {
	case *wire.Message_Forwarded:
		c.restUntil = turn.Now + restAfterBlocks
	case *wire.Message_Rows:
		if turn.BytesPerSecond >= wideBytesPerSecond && !math.IsInf(turn.BytesPerSecond, 1) {
			c.restUntil = turn.Now + restAfterRows
		}
	case *wire.Message_Digests:
		c.restUntil = 0 // a comparison is many round trips, and each would wait
	}
}
