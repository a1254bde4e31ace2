package mux

import "time"

// catchUpRecord is the least that some streams have had to catch up on. Only a new least is a gain, so ground that is lost
// by yielding must be made up before it counts again.
type catchUpRecord struct {
	// streams is the most that have had rows to catch up on. Each that joins them brings a backlog, which is no loss.
	streams int
	least   int64
	// leastAt is when the least was seen, and gainsUntil when that ceases to count as a gain.
	leastAt, gainsUntil time.Duration
	// stalled lasts until the streams have caught up. If a gain ended it, they would lose again what they had gained.
	stalled bool
}

// follow takes in the backlog of the streams that are catching up: those of one model, or all if k is nil. The connection's lock is held.
func (r *catchUpRecord) follow(c *Conn, k *class) {
	streams, backlog := 0, int64(0)
	for _, stream := range c.streams {
		if (k == nil || stream.class == k) && stream.catchingUp && stream.rowBacklog > 0 {
			streams, backlog = streams+1, backlog+stream.rowBacklog
		}
	}
	switch {
	case streams == 0 || streams > r.streams:
		*r = catchUpRecord{streams: streams, least: backlog, leastAt: c.framedAt}
	case backlog < r.least:
		r.least, r.leastAt, r.gainsUntil = backlog, c.framedAt, c.framedAt+gainsWithin
	case c.framedAt-r.leastAt > max(c.options.Target, gainsWithin):
		r.stalled = true
	}
}

// gainsInCatchingUp reports whether a model has rows to catch up on, and they have lately got fewer. The connection's lock is held.
func (c *Conn) gainsInCatchingUp(k *class) bool {
	k.catchUp.follow(c, k)
	return c.framedAt < k.catchUp.gainsUntil
}

// hasStalled reports whether the connection's catching up has gone for a whole target without a gain. Its lock is held.
func (c *Conn) hasStalled() bool {
	c.catchUp.follow(c, nil)
	return c.catchUp.stalled
}
