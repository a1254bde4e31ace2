package mux

import (
	"math"
	"testing"
	"time"
)

// carry has a connection send its backlog at a rate for five seconds, and returns the time after that.
func carry(c *Conn, now time.Duration, bytesPerSecond float64) time.Duration {
	for end := now + 5*time.Second; now < end; {
		now += time.Duration(float64(len(c.Next(now, nil, math.Inf(1)))) / bytesPerSecond * float64(time.Second))
		c.Tick(now)
	}
	return now
}

func TestAConnectionIsNarrowOnlyWhileItsBacklogMovesSlowly(t *testing.T) {
	c, _ := open(0)
	if c.isNarrow(0) {
		t.Error("a new connection is narrow")
	}
	attachBusy(c)
	now := carry(c, 0, narrowRate/10)
	if !c.isNarrow(now) {
		t.Error("a slow connection with a backlog is not narrow")
	}
	// Its receiver may be short of processor time, and the link's code would then put it further behind.
	if now = carry(c, now, 2*narrowRate); c.isNarrow(now) {
		t.Error("a fast connection with a backlog is narrow")
	}
	now += 10 * time.Second
	if c.Tick(now); c.isNarrow(now) {
		t.Error("a fast connection is narrow after its receiver has paused")
	}
}
