package health

import (
	"testing"
	"time"
)

var silent = Reading{Silent: true, Stalled: true}

// comeAndGo has some relays silent for 3 s of every 9, so many times. Each falls silent a tick after the one before.
func (c *court) comeAndGo(times int, relays ...*Peer) {
	for range times {
		for _, relay := range relays {
			relay.Reading = silent
			c.run(tick)
		}
		c.run(3 * time.Second)
		for _, relay := range relays {
			relay.Reading = full
		}
		c.run(6 * time.Second)
	}
}

func TestARelayThatComesAndGoesLosesItsWorkOnceAndGetsItBackOnce(t *testing.T) {
	c := newCourt(t)
	c.run(target)
	c.comeAndGo(2, &c.a)
	c.expect(0)
	c.comeAndGo(1, &c.a)
	c.expect(1, "a")
	c.comeAndGo(100, &c.a)
	c.expect(1, "a")
	c.run(target / 5)
	c.expect(2)
}

func TestALinkThatComesAndGoesIsNoSickness(t *testing.T) {
	c := newCourt(t)
	c.run(target)
	c.comeAndGo(20, &c.a, &c.b)
	c.comeAndGo(20, &c.b, &c.a)
	for range 20 {
		c.comeAndGo(2, &c.a)
		c.comeAndGo(2, &c.b)
	}
	c.expect(0)
}

func TestOnALossyLinkARelayMustComeAndGoMoreOften(t *testing.T) {
	c := newCourt(t)
	c.b.Reading.Retransmitted = 2
	c.run(target)
	c.comeAndGo(5, &c.a)
	c.expect(0)
	c.comeAndGo(1, &c.a)
	c.expect(1, "a")
}

func TestSilencesAreNotKeptForWhenASenderIsNoLongerExcused(t *testing.T) {
	c := newCourt(t)
	c.run(target)
	c.judge.Excuse(c.now + 45*time.Second)
	c.comeAndGo(5, &c.a)
	c.run(target)
	c.expect(0)
}
