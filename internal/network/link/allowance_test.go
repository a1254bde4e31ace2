package link

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/machine/clock"
)

// A busy machine only makes the rests longer, so it cannot fail this test.
func TestRequestsOfAnyNumberOfConnectionsTakeHalfOfTheTime(t *testing.T) {
	t.Parallel()
	shared := &newAllowances(1)[0]
	var running, handled, worked atomic.Int64
	var connections sync.WaitGroup
	began := clock.Now()
	for range 16 {
		connections.Go(func() {
			for range 8 {
				shared.spend(t.Context(), false, func() {
					if running.Add(1) > 1 {
						t.Error("two requests are handled at once")
					}
					time.Sleep(15 * time.Millisecond)
					worked.Add(int64(15 * time.Millisecond))
					handled.Add(1)
					running.Add(-1)
				})
			}
		})
	}
	connections.Wait()
	took, work := clock.Now()-began, time.Duration(worked.Load())
	if handled.Load() != 16*8 || took < 2*work-requestBurst-100*time.Millisecond {
		t.Errorf("%d requests of %d had %v of %v", handled.Load(), 16*8, work, took)
	}
}

func TestPastTheAllowanceOnlyRequestsThatMatterWait(t *testing.T) {
	a, handled := &newAllowances(1)[0], 0
	count := func() { handled++ }
	if a.spend(t.Context(), true, count); handled != 1 {
		t.Fatal("a report was dropped with the allowance unused")
	}
	a.paidAt = clock.Now() + time.Hour
	a.droppingUntil.Store(int64(a.paidAt))
	failing, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	if a.spend(failing, false, count); failing.Err() == nil {
		t.Error("a request did not wait until its connection failed")
	}
	a.turn <- struct{}{} // another is resting
	if a.spend(t.Context(), true, count); handled != 1 {
		t.Errorf("%d requests were handled past the allowance", handled-1)
	}
}
