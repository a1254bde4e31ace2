package mux

import "time"

// A node's kernel acknowledges each ping, and between sites those bytes come out of the node's budget ahead of its own frames.
// A relay with only a floor could spend all of it so, and be dropped for silence. So pings to another site slow down while
// they go unanswered. The far end then pays for mostUnansweredPings with each frame that it sends, and otherwise
// for no more than at the longest interval, which is what a budget is checked for.

const (
	// Pings pace Progress, so each hop adds up to this much to a frontier's proved age.
	maxPingEvery   = 500 * time.Millisecond
	pingsPerTarget = 120
	// mostUnansweredPings is how many go to another site at the full pace after each frame from there.
	mostUnansweredPings = 3
)

// PingEvery returns the time between pings, for a staleness target.
func PingEvery(target time.Duration) time.Duration { return min(maxPingEvery, target/pingsPerTarget) }

// pingIsDue needs the connection's lock.
func (c *Conn) pingIsDue(now time.Duration) bool {
	if !c.options.Serving && c.unansweredPings >= mostUnansweredPings {
		return now >= c.nextPing-PingEvery(c.options.Target)+maxPingEvery
	}
	return now >= c.nextPing
}

func (c *Conn) notePingSent(now time.Duration) {
	c.nextPing = now + PingEvery(c.options.Target)
	c.unansweredPings++
}
