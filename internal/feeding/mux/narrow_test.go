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

func TestAFastConnectionIsNarrowWhileItsNetworkAndNotItsReceiverIsShort(t *testing.T) {
	c, _ := open(0)
	attachBusy(c)
	var now time.Duration
	// waitFor carries the backlog for some seconds, in which the writes wait for the network and the receiver by those shares.
	waitFor := func(seconds int, network, receiver float64) {
		for end := now + time.Duration(seconds)*time.Second; now < end; {
			took := float64(len(c.Next(now, nil, math.Inf(1)))) / (4 * narrowRate) * float64(time.Second)
			c.WriteWaited(time.Duration(network*took), time.Duration(receiver*took))
			now += time.Duration(took)
			c.Tick(now)
		}
	}
	if waitFor(5, 0.1, 0); c.isNarrow(now) {
		t.Error("it is narrow though only its sender is slow")
	}
	if waitFor(3, 0.9, 0); !c.isNarrow(now) {
		t.Error("it is not narrow though its network is full")
	}
	if waitFor(5, 0, 0); !c.isNarrow(now) {
		t.Error("it is wide again as soon as the shorter blocks fit")
	}
	if waitFor(2, 0.4, 0.5); c.isNarrow(now) {
		t.Error("it is narrow though its receiver cannot keep up")
	}
}
