package origin

import "testing"

// docs/sizing.md plans six times the rows, and the history. The checkpoints take once the rows, and the log up to four times.
func TestALongLogTakesNoneOfTheHistorysPlannedRoom(t *testing.T) {
	const held, needed = 100 << 30, 40 << 30
	for logged := int64(0); logged <= 4*held; logged += held / 2 {
		if free, left := 5*held-logged, roomLeftByHistory(held, logged, needed); left > free || left < needed {
			t.Errorf("beside %d GiB of log, history leaves %d GiB free, where %d are and %d must be", logged>>30, left>>30, free>>30, needed>>30)
		}
	}
}
