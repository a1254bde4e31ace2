package mux

import (
	"time"

	"github.com/larkfeed/freshet/internal/feeding/wire"
)

// A write costs both ends a wake-up and cold caches, which is as much as a hundred rows do. So once a connection
// has sent all its rows, it lets the next gather for a beat. A row that finds the connection idle leaves at once.
//
// Between sites that also makes blocks larger, for every node of the shard. A longer beat gains little more,
// and lookups wait while a block is written. Inside a site it only gathers blocks, so it can be longer.
// Together the two add half their length to a row's mean age. See journal/what-a-relay-spends.md.
//
// The beat inside a site saves only CPU, which a relay that carries little does not lack. So it grows with
// the connection's rate, and is whole long before a relay is busy. See journal/a-beat-that-goes-by-the-load.md.
const (
	longestBeat                         = 20 * time.Millisecond
	shortestLocalBeat, longestLocalBeat = 4 * time.Millisecond, 40 * time.Millisecond
	// wholeBeatRate is in bytes a second, and is about a twentieth of a shard's full rate.
	wholeBeatRate  = 4e6
	beatsPerTarget = 200
	// An opening comparison is many round trips, and each would wait. So there is no rest for so many beats after a step of one.
	restlessBeats = 4
)

// RestUntil returns the time before which the driver had better not call Next again, once Next has had
// nothing to send. It is only advice. Call it from the goroutine that calls Next.
func (c *Conn) RestUntil() time.Duration { return c.restUntil }

// noteForRest is told of each message that is sent in a turn.
func (c *Conn) noteForRest(now time.Duration, message *wire.Message) {
	beat := min(longestBeat, c.options.Target/beatsPerTarget)
	if c.options.Serving {
		beat = min(localBeat(c.width.rate()), c.options.Target/beatsPerTarget)
	}
	switch {
	case message.GetDigests() != nil:
		c.restUntil = 0
		if !message.GetDigests().GetScope().GetValues() {
			c.restlessUntil = now + restlessBeats*beat
		}
	case now < c.restlessUntil:
	case message.GetForwarded() != nil, message.GetRows() != nil && !c.options.Serving:
		c.restUntil = now + beat
	}
}

func localBeat(bytesPerSecond int) time.Duration {
	return max(longestLocalBeat*time.Duration(min(bytesPerSecond, wholeBeatRate))/wholeBeatRate, shortestLocalBeat)
}
