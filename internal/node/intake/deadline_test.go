package intake

import (
	"testing"
	"time"
)

func TestRowsThatArePassedOnExpireNoLaterThanTheirCallerSaid(t *testing.T) {
	const now = time.Hour
	for life, want := range map[time.Duration]time.Duration{time.Second: time.Second, time.Hour: ForwardTimeout} {
		if got := forwardDeadline(readingAt(now+life), now) - now; got != want {
			t.Errorf("rows with %v to live are passed on for %v", life, got)
		}
	}
}
