package background

import (
	"testing"
	"time"
)

func TestOnlyAHeavyStreamLoadsANodeAndThatOutlastsAPause(t *testing.T) {
	const target = 10 * time.Minute
	pacer, now := NewPacer(target), time.Hour
	stream := func(workEachMillisecond time.Duration) {
		for range 3000 {
			now += time.Millisecond
			pacer.NoteLiveWork(now, workEachMillisecond)
		}
	}
	stream(100 * time.Microsecond)
	if pacer.Loaded(now) {
		t.Error("a tenth of a core is taken for a load")
	}
	stream(400 * time.Microsecond)
	if !pacer.Loaded(now + time.Minute) {
		t.Error("the load is forgotten after a minute")
	}
	if pacer.Loaded(now + target) {
		t.Error("the load is remembered for over a target")
	}
}
