package mux

import (
	"testing"
	"time"
)

// Each turn takes a 120th of the target. By rounds alone, the third stream would wait for 128 of them.
func TestLateStreamsKeepNoOtherWaitingForOverATenthOfTheTarget(t *testing.T) {
	c, _ := open(0)
	turnTime := c.options.Target / 120
	for range 2 {
		attachBusy(c).stream.SetLateness(LateSteps, false)
	}
	punctual := attachBusy(c)
	var lastTurn time.Duration
	for now := time.Duration(0); now < 2*c.options.Target; now += turnTime {
		turns := punctual.turns
		c.Next(now, nil, 1e6)
		if punctual.turns > turns {
			lastTurn = now
		}
		if waited := now - lastTurn; waited > c.options.Target/10 {
			t.Fatalf("at %v it has waited for %v", now, waited)
		}
	}
}
