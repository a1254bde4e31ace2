package health

import (
	"testing"
	"time"
)

func TestASenderIsBehindOnlyIfItLeavesItsLinkUnusedWhileRowsWait(t *testing.T) {
	const tick = 20 * time.Millisecond
	for name, test := range map[string]struct {
		unusedOfTick, drainsEvery time.Duration
		want                      bool
	}{
		"it lacks CPU":                      {tick, time.Hour, true},
		"it keeps up":                       {tick, 5 * tick, false},
		"a full link, or a relay that lags": {tick / 2, time.Hour, false},
	} {
		meter, wasBehind := NewMeter(0), false
		for now := tick; now < 3*time.Second; now += tick {
			meter.Sent(now, 1000, 1e6)
			meter.Unused(now / tick * test.unusedOfTick)
			if meter.Waited(now); now%test.drainsEvery == 0 {
				meter.Drained(now)
			}
			wasBehind = wasBehind || meter.SenderIsBehind()
		}
		if wasBehind != test.want {
			t.Errorf("%s: behind is %t", name, wasBehind)
		}
	}
}
