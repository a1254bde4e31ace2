package link

import (
	"testing"
	"time"
)

func TestOnlyAReaderThatHardlyWaitsForFramesIsSaturated(t *testing.T) {
	for spent, want := range map[time.Duration]bool{5 * time.Millisecond: false, 9 * time.Millisecond: true} {
		var live saturation
		got := false
		for now := 10 * time.Millisecond; now <= time.Second; now += 10 * time.Millisecond {
			got = live.add(now-spent, now) || got
		}
		if got != want {
			t.Errorf("with %v of each 10 ms spent on rows, saturated is %v", spent, got)
		}
	}
}
