// Package clock reads the one clock that promises may rest on, and waits.
//
// Protocol code never calls it. It is handed the reading, as a time.Duration
// named now, so that a simulation can hand it another.
package clock

import (
	"context"
	"iter"
	"time"

	"golang.org/x/sys/unix"
)

// Now returns the time since some fixed moment. It cannot be set, and unlike
// Go's monotonic clock it runs on while the machine is suspended.
func Now() time.Duration {
	var reading unix.Timespec
	if err := read(&reading); err != nil {
		panic("clock: " + err.Error()) // without a clock no answer can be proved fresh
	}
	return time.Duration(reading.Nano())
}

// Wall returns the time since 1970. It can be wrong, and can be set, so no proof rests on it.
// It can only show that the other clock may have stood still; see package freeze.
func Wall() time.Duration { return time.Duration(time.Now().UnixNano()) }

// Sleep waits for d, and reports false if ctx ended first.
func Sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}

// started is the moment from which all the process's ticks are counted.
var started = time.Now()

// UntilTick returns the time until the process's next tick of a period.
func UntilTick(period time.Duration) time.Duration { return period - time.Since(started)%period }

// Ticks yields the time at once, and then each period until ctx ends. A slow loop skips ticks.
//
// Ticks fall on multiples of their period, so the second may be half a period early or late. Loops
// of 50, 100 and 500 ms then wake the process together, and waking it costs more than most of them do.
func Ticks(ctx context.Context, period time.Duration) iter.Seq[time.Duration] {
	return func(yield func(time.Duration) bool) {
		age := time.Since(started)
		next := time.NewTimer((age + period).Round(period) - age)
		defer next.Stop()
		for yield(Now()) {
			select {
			case <-ctx.Done():
				return
			case <-next.C:
			}
			next.Reset(UntilTick(period))
		}
	}
}
