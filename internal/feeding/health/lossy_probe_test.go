package health

import (
	"testing"
	"time"
)

// A probe in a mesh is only a few packets a second, so a card that loses many has its lucky moments. Its relay
// must not get its work back for those: the lab's `sick-relay` allows a job to move four times during one fault.
func TestARelayThatLosesManyPacketsOfItsProbeGetsNoWorkBack(t *testing.T) {
	c := newCourt(t)
	c.run(target)
	c.run(3*time.Second, c.loaded(&c.a, c.unlessSick("a"), lossy))
	c.expect(1, "a")
	c.run(2*target, func() {
		reading := full
		if c.now%time.Second < 250*time.Millisecond {
			reading = lossy
		}
		c.loaded(&c.a, never, reading)()
	})
	if c.changes > 1 {
		t.Error("it passed a probe during which it lost packets heavily in every second")
	}
}

func TestARepairedRelayOnALossyLinkGetsItsWorkBack(t *testing.T) {
	c := newCourt(t)
	c.run(target)
	c.run(3*time.Second, c.loaded(&c.a, c.unlessSick("a"), lossy))
	c.expect(1, "a")
	c.b.Reading.Retransmitted = 2
	c.run(target, func() {
		reading := full
		if c.now%time.Second < 250*time.Millisecond {
			reading = lossy // one lost packet is much of a thin probe
		}
		c.loaded(&c.a, never, reading)()
	})
	c.expect(2)
}
