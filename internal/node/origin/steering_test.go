package origin

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

// A group that is 3 s behind is what a coarser grid would relieve, so it must not keep one from being chosen.
func TestABarrierThatTakesSeveralPeriodsIsPassed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const period, lag = 700 * time.Millisecond, 3 * time.Second
		var outcome error
		begin := func() <-chan error {
			done := make(chan error, 1)
			time.AfterFunc(lag, func() { done <- outcome })
			return done
		}
		var barrier lastingBarrier
		countPasses := func() (passes int) {
			for range 10 {
				if barrier.passed(t.Context(), period, begin) {
					passes++
				}
			}
			return passes
		}
		if passes := countPasses(); passes != 2 {
			t.Errorf("%d barriers were passed, want one in each five periods", passes)
		}
		outcome = errors.New("not the leader")
		if passes := countPasses(); passes != 0 {
			t.Errorf("%d barriers that failed were taken as passed", passes)
		}
	})
}
