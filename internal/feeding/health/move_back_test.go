package health

import (
	"testing"
	"time"
)

// shareWork has each relay keep up with its own work, or with padding, and fall behind with the work of both.
func (c *court) shareWork() {
	for _, pair := range [][2]*Peer{{&c.a, &c.b}, {&c.b, &c.a}} {
		relay, sibling := pair[0], pair[1]
		c.loaded(relay, c.unlessSick(relay.Name), full)()
		if !c.unlessSick(sibling.Name)() {
			relay.Reading = trickle
		}
	}
}

// The fault that moved the work has passed. Whether or not the sibling can tell that it is only busy, neither may be left with all the work.
func TestWorkMovesBackIfTheSiblingCannotDoItAll(t *testing.T) {
	for name, process := range map[string]Process{"its cores are full": {Slowdown: 2, Cores: 4}, "its card is full": {}} {
		t.Run(name, func(t *testing.T) {
			c := newCourt(t)
			c.run(target)
			c.a.Reading = lossy
			for len(c.sick()) == 0 {
				c.run(tick)
			}
			c.b.Report.Process = process
			c.run(4*c.judge.symptomTimeout, c.shareWork)
			c.expect(2)
			c.run(10*target, c.shareWork)
			c.expect(2)
		})
	}
}

func TestWorkDoesNotMoveBackToARelayThatStillFails(t *testing.T) {
	c := newCourt(t)
	c.run(target)
	c.b.Report.Process = Process{Slowdown: 2, Cores: 4}
	c.run(10*target, c.shareWork, c.loaded(&c.a, c.unlessSick("a"), stalled))
	c.expect(1, "a")
}

// The first relay takes padding well, and rows badly. Its sibling does no better with them.
func TestAMoveThatNeverHelpsIsTriedLessAndLess(t *testing.T) {
	c := newCourt(t)
	c.run(target)
	var moved time.Duration
	c.run(30*target, c.shareWork, func() {
		if c.unlessSick("a")() {
			c.a.Reading = trickle
		} else {
			moved += tick
		}
		if !c.unlessSick("b")() {
			t.Fatalf("at %v all the work is with the relay that failed with half", c.now)
		}
	})
	if c.changes > 20 || moved > 2*target {
		t.Errorf("the work was moved %d times, and was with the sibling for %v", c.changes, moved)
	}
}
