package mux

import "time"

// A receiver that hears of a long backlog doubts its sender, and takes from a second. Each then replaces the bases of
// the other's blocks. So a connection that is full only because it is catching up, or is sending layers, reports none.

// gainsWithin spans a few pings, at each of which the sessions measure their backlogs.
const gainsWithin = 4 * maxPingEvery

// backlogTrend follows the bytes of rows that wait for a connection.
type backlogTrend struct {
	// peak is the most since none waited, and least is the fewest since that peak.
	// Only a new least is a gain, so a backlog that merely wavers soon shows none.
	peak, least int64
	// gainsUntil is when the last gain ceases to count.
	gainsUntil time.Duration
}

// gaining takes in the present backlog, and reports whether that is empty or has lately shrunk.
func (t *backlogTrend) gaining(now time.Duration, bytes int64) bool {
	switch {
	case bytes == 0:
		*t = backlogTrend{}
		return true
	case bytes > t.peak:
		*t = backlogTrend{peak: bytes, least: bytes, gainsUntil: now}
	case bytes < t.least:
		t.least, t.gainsUntil = bytes, now+gainsWithin
	}
	return now < t.gainsUntil
}

// SetRowBacklog says how many bytes of rows the session has yet to send, apart from dense layers.
func (s *Stream) SetRowBacklog(bytes int64) {
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	s.rowBacklog = bytes
}

// fallsBehind reports whether rows have long been waiting for the connection, and get no fewer. Its lock is held.
func (c *Conn) fallsBehind(now time.Duration) bool {
	if !c.meter.Read(now).Backlogged {
		c.trend = backlogTrend{}
		return false
	}
	var bytes int64
	for _, stream := range c.streams {
		bytes += stream.rowBacklog
	}
	return !c.trend.gaining(now, bytes)
}
