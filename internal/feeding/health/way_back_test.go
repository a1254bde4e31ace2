package health

import (
	"testing"
	"time"
)

func TestAFullWayBackExcusesSlowReadingButNoLoss(t *testing.T) {
	meter := NewMeter(0)
	meter.SetRemoteFrameWait(300 * time.Millisecond)
	for reading, sick := range map[Reading][]string{trickle: nil, stalled: nil, lossy: {"a"}} {
		reading.RemoteHeld = meter.Read(0).RemoteHeld
		c := newCourt(t)
		c.run(target)
		c.run(target, c.loaded(&c.a, c.unlessSick("a"), reading))
		c.expect(len(sick), sick...)
	}
}

func TestAFullWayBackExcusesNoStallInWhichBytesAreSentAgain(t *testing.T) {
	const now = time.Minute
	meter := NewMeter(0)
	meter.Held(0, 1400)
	meter.Echoed(time.Second)
	meter.Heard(now)
	meter.SetRemoteFrameWait(300 * time.Millisecond)
	meter.Drained(now)
	if peer := (Peer{Reading: meter.Read(now)}); !peer.Reading.Stalled || peer.failing() {
		t.Errorf("a loss before the last echo counted against the stall: %+v", peer.Reading)
	}
	meter.Held(0, 2800)
	if peer := (Peer{Reading: meter.Read(now)}); !peer.failing() {
		t.Errorf("a stall with lost packets was excused: %+v", peer.Reading)
	}
}
