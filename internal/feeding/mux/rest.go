package mux

import (
	"time"

	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/trial"
)

// restAfterBlocks is how long forwarded blocks may gather after a write. They are small and many, and a
// write to each of a shard's hosts for every one would cost a relay more than decoding it does.
var restAfterBlocks = trial.If("rest", 20*time.Millisecond, 4*time.Millisecond)

var beat = trial.If("beat", 20*time.Millisecond, 0)

// RestUntil returns the time before which the driver had better not call Next again, once Next has had
// nothing to send. It is only advice. Call it from the goroutine that calls Next.
func (c *Conn) RestUntil() time.Duration { return c.restUntil }

// noteForRest is told of each message that is sent in a turn.
func (c *Conn) noteForRest(now time.Duration, message *wire.Message) {
	switch message.Body.(type) {
	case *wire.Message_Forwarded:
		c.restUntil = now + restAfterBlocks
	case *wire.Message_Rows:
		if beat > 0 && !c.options.Serving {
			c.restUntil = now + beat
		}
	case *wire.Message_Digests:
		c.restUntil = 0 // a comparison is many round trips, and each would wait
	}
}
