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
