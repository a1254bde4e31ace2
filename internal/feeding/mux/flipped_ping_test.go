package mux

import (
	"math"
	"testing"
	"time"
)

// Marks look the newer, the later their ping left and the earlier it arrived.
func TestAFlippedPingMakesNoMarkLookNewer(t *testing.T) {
	asker, _ := open(0)
	answerer, _ := open(0)
	if err := answerer.Receive(time.Hour, asker.Next(time.Second, nil, math.Inf(1))); err != nil {
		t.Fatal(err)
	}
	ping := answerer.ping
	answerer.ping ^= 1 << 30
	answerer.pingArrived ^= 1 << 41
	turn := Turn{Now: time.Hour}
	if frame := answerer.beginFrame(&turn, math.Inf(1)); frame.Echo != ping || turn.PingArrived != time.Hour {
		t.Errorf("ping %d arrived at 1h, and marks are dated from ping %d at %v", ping, frame.Echo, turn.PingArrived)
	}
}
