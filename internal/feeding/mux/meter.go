package mux

import (
	"math"
	"slices"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/health"
	"github.com/larkfeed/freshet/internal/feeding/wire"
)

// paddedPing is larger than any network's packets.
const paddedPing = 16 << 10

// congestedShare is the part of its budget below which a connection with a backlog is congested.
// A link that is merely full carries nearly all of it.
const congestedShare = 0.75

// zeros is what padding is made of. It is never written to.
var zeros [maxTurnBytes]byte

// Gauges is how a connection is doing.
type Gauges struct {
	health.Reading
	// Streams counts the sessions that send on it, and Late says whether one has missed the staleness target.
	Streams int
	Late    bool
	// RemoteBacklogged is the remote's word that its rows have long been waiting for the connection.
	RemoteBacklogged bool
	// RemoteCongested is its word that the connection carries much less than the budget allows.
	RemoteCongested bool
}

// Gauges reads the connection's meter.
func (c *Conn) Gauges(now time.Duration) Gauges {
	c.mu.Lock()
	defer c.mu.Unlock()
	return Gauges{
		Reading: c.meter.Read(now), Streams: len(c.streams), RemoteBacklogged: c.remoteBacklogged, RemoteCongested: c.remoteCongested,
		Late: slices.ContainsFunc(c.streams, func(stream *Stream) bool { return stream.late > 0 }),
	}
}

// SetHeld gives the meter the connection's totals; see health.Meter.Held. It takes no lock but the connection's.
func (c *Conn) SetHeld(held time.Duration, resentBytes int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.meter.Held(held, resentBytes)
}

// SetPadding loads the connection, to show what it can carry. Between sites it then uses as much of the
// budget as so many backlogged streams would. Inside a site it sends a few large packets with each ping. Zero ends that.
func (c *Conn) SetPadding(streams int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.padding = streams
}

// padsFully reports whether padding fills every turn that rows do not. The lock is held.
func (c *Conn) padsFully() bool { return c.padding > 0 && !math.IsInf(c.rate, 1) }

// hasWork reports whether anything waits for a turn. The lock is held.
func (c *Conn) hasWork() bool {
	return len(c.queues[RowLane]) > 0 || len(c.queues[LayerLane]) > 0 || c.padsFully()
}

// pad adds padding to a frame that has room for so many more bytes.
func (c *Conn) pad(frame *wire.Frame, room int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.padsFully() && room > 0 {
		frame.Padding = zeros[:room]
	} else if c.padding > 0 && !c.padsFully() && frame.Ping != 0 {
		frame.Padding = zeros[:paddedPing]
	}
}

// endFrame counts a frame, which may be empty.
func (c *Conn) endFrame(now time.Duration, bytes int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.inFrame = false
	c.meter.Sent(now, bytes, c.rate)
	if !c.hasWork() {
		c.meter.Drained(now)
	}
}
