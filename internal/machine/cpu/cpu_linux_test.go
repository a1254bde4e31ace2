package cpu

import (
	"os"
	"runtime"
	"sync"
	"testing"
	"time"
)

func TestMoreThreadsThanCoresWait(t *testing.T) {
	if _, err := os.Stat("/proc/self/schedstat"); err != nil {
		t.Skip("this kernel keeps no scheduler statistics")
	}
	threads := runtime.NumCPU() + 2
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(threads))
	var meter Meter
	var ran, waited time.Duration
	for deadline := time.Now().Add(time.Minute); ran == 0 || waited == 0; {
		if time.Now().After(deadline) {
			t.Fatalf("the threads ran for %v and waited for %v", ran, waited)
		}
		var spinners sync.WaitGroup
		for range threads {
			spinners.Go(func() {
				for start := time.Now(); time.Since(start) < 10*time.Millisecond; {
				}
			})
		}
		spinners.Wait()
		ran, waited = meter.Take()
	}
}
