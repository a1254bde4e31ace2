package mux

import (
	"math"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/larkfeed/freshet/internal/feeding/wire"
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

// The echo comes an hour late, so most of the flipped ones are of times that have passed.
func TestAPingThatFlipsOnItsWayDatesNothing(t *testing.T) {
	for bit := range 64 {
		asker, _ := open(0)
		ping := asker.PingAt(time.Second)
		for _, echo := range []uint64{ping, ping ^ 1<<bit} {
			frame, _ := proto.Marshal(&wire.Frame{Echo: echo})
			if err := asker.Receive(time.Hour, frame); (err == nil) != (echo == ping) {
				t.Errorf("ping %d is echoed as %d, and the error is %v", ping, echo, err)
			}
		}
	}
}
