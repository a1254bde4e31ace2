package link

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/budget"
)

func TestProbesFillAPacketAndTakeASmallPartOfTheRate(t *testing.T) {
	var wanted atomic.Bool
	p, turn := prober{wanted: &wanted}, budget.Turn{Bytes: 1448, Unit: 1448, Rate: 4000}
	if len(p.next(0, nil, turn)) > 0 {
		t.Fatal("a probe was made unasked")
	}
	wanted.Store(true)
	sent := 0
	for now := time.Duration(0); now < time.Minute; now += 100 * time.Millisecond {
		probe := p.next(now, nil, turn)
		if len(probe) > 0 && len(probe) < turn.Unit {
			t.Fatalf("a probe of %d bytes would not fill a packet", len(probe))
		}
		sent += len(probe)
	}
	if part := float64(sent) / (60 * turn.Rate); part < 0.1 || part > 0.2 {
		t.Errorf("probes took %.2f of the rate", part)
	}
}

func TestAProbeIsEchoedWithAFullPacketAndAnEchoIsNot(t *testing.T) {
	var sick, well atomic.Bool
	sick.Store(true)
	origin, relay := prober{wanted: &sick}, prober{wanted: &well}
	turn := budget.Turn{Bytes: 1448, Unit: 1448, Rate: 4000}
	relay.notice(origin.next(0, nil, turn))
	echo := relay.next(0, nil, turn)
	if len(echo) < turn.Unit {
		t.Fatalf("the echo has %d bytes", len(echo))
	}
	sick.Store(false)
	origin.notice(echo)
	if len(origin.next(time.Minute, nil, turn)) > 0 || len(relay.next(time.Minute, nil, turn)) > 0 {
		t.Error("the padding goes on, though nobody probes")
	}
}
