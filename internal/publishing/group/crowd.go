package group

// When a training job starts, all its trainers connect to every node at once, and all nodes fall behind together. A leader's
// silence then says nothing about the leader. An election would only add work, since every trainer is told and sends again.
// So a node that has a crowd at its door, and finds its own ticks late, is *patient*: as leader and as follower, it waits longer.
// How much longer goes by the time that it has lately lost, since most crowds cost a tick or two, and must not delay a failover.

import "time"

const (
	// A node has a crowd for crowdLasts after crowdCallers have connected within crowdWithin.
	crowdCallers, crowdWithin, crowdLasts = 64, 4 * time.Second, 20 * time.Second
	// A tick is late if it comes lateTick after the last.
	lateTick = 2 * TickEvery
	// Lost time fades over about lostLasts. One tick loses at most mostLost, so that a pause does not pass for a storm.
	lostLasts, mostLost = 4 * time.Second, time.Second
	// A node with a crowd waits longer by waitPerLost times what it has lost, but at most mostSlowdown times as long as usual.
	waitPerLost, mostSlowdown = 3, 8
)

type crowd struct {
	// callers is the count that NoteCallers was given at countedAt.
	callers   int64
	countedAt time.Duration
	// until is when the crowd will have passed.
	until time.Duration
	// lost is by how much the ticks up to tickedAt have lately been late, together.
	lost, tickedAt time.Duration
}

// NoteCallers takes the number of connections that the node has accepted since its start. Call it before each Tick.
func (n *Node) NoteCallers(now time.Duration, callers int64) {
	c := &n.crowd
	isCrowd := callers-c.callers >= crowdCallers
	if isCrowd {
		c.until = now + crowdLasts
	}
	if isCrowd || now-c.countedAt >= crowdWithin {
		c.callers, c.countedAt = callers, now
	}
	gap := min(now-c.tickedAt, mostLost)
	c.lost -= time.Duration(float64(c.lost) * gap.Seconds() / lostLasts.Seconds())
	if c.tickedAt != 0 && gap >= lateTick {
		c.lost += gap - TickEvery
	}
	c.tickedAt = now
}

// slowdown returns by how many times the node stretches the timeouts that would depose a leader.
func (c *crowd) slowdown(now time.Duration) time.Duration {
	if now < c.until {
		return min(1+waitPerLost*c.lost/leaderSilence, mostSlowdown)
	}
	return 1
}
