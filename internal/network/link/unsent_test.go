package link

import (
	"testing"
	"time"
)

// A write waits until half of the limit has left.
func TestTheKernelHoldsAboutATenthOfASecondOnAnyNetwork(t *testing.T) {
	limit := mostUnsent
	for _, each := range []struct {
		bytesPerSecond float64
		least, most    int
	}{{80e3, leastUnsent, leastUnsent}, {3e9, mostUnsent, mostUnsent}, {1e6, 20e3, 200e3}} {
		for range 10 {
			limit = fitUnsent(limit, time.Duration(float64(limit/2)/each.bytesPerSecond*float64(time.Second)))
		}
		if limit < each.least || limit > each.most {
			t.Errorf("at %g bytes a second it holds %d", each.bytesPerSecond, limit)
		}
	}
}
