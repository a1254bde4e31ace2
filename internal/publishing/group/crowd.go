package group

// When a training job starts, all its trainers connect to every node at once, and all nodes fall behind together. A leader's
// silence then says nothing about the leader. An election would only add work, since every trainer is told and sends again.
// So a node that has a crowd at its door, and finds its own ticks late, is *patient*: as leader and as follower, it waits longer.

import "time"

const (
	// A node has a crowd for crowdLasts after crowdCallers have connected within crowdWithin.
	crowdCallers, crowdWithin, crowdLasts = 64, 4 * time.Second, 20 * time.Second
	// A tick is late if it comes lateTick after the last.
	lateTick = 2 * TickEvery
	// A patient node waits patience times as long.
	patience = 8
)

type crowd struct {
	// callers is the count that NoteCallers was given at countedAt.
	callers   int64
	countedAt time.Duration
	// until is when the crowd will have passed, and patientUntil the same if a tick has been late meanwhile.
	until, patientUntil time.Duration
	tickedAt            time.Duration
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
	if now < c.until && c.tickedAt != 0 && now-c.tickedAt >= lateTick {
		c.patientUntil = c.until
	}
	c.tickedAt = now
}

// slowdown returns by how many times the node stretches the timeouts that would depose a leader.
func (c *crowd) slowdown(now time.Duration) time.Duration {
	if now < c.patientUntil {
		return patience
	}
	return 1
}
