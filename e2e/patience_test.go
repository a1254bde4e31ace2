package e2e

import (
	"context"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// withPatienceForSlowCores is for a test that needs most of its patience. Call it straight after start.
// The test still has that once, for all its work. But time that the machine spends on others does not count, up to half.
func (c cluster) withPatienceForSlowCores() cluster {
	deadline, _ := c.ctx.Deadline()
	ctx, cancel := context.WithCancelCause(c.t.Context())
	go func() {
		defer cancel(context.DeadlineExceeded)
		for left := time.Until(deadline); left > 0 && ctx.Err() == nil; {
			began, share := time.Now(), shareOfACore()
			time.Sleep(time.Second)
			left -= time.Duration(float64(time.Since(began)) * min(max(share, 0.5), 1))
		}
	}()
	c.ctx = ctx
	return c
}

// shareOfACore spins for a moment, and returns the part of it for which it had a core.
func shareOfACore() float64 {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var before, after unix.Timespec
	began := time.Now()
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &before)
	for time.Since(began) < 30*time.Millisecond {
		_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &after)
	}
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &after)
	return float64(after.Nano()-before.Nano()) / float64(time.Since(began))
}
