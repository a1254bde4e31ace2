package clock

import (
	"testing"

	"golang.org/x/sys/unix"
)

// Only that one cannot be set, and runs while the machine is suspended. It is checked by name as well,
// since on a machine that has never been suspended the monotonic clock reads the same.
func TestTheClockIsTheBootClock(t *testing.T) {
	var before, after unix.Timespec
	failure := unix.ClockGettime(unix.CLOCK_BOOTTIME, &before)
	now := Now()
	if err := unix.ClockGettime(unix.CLOCK_BOOTTIME, &after); err != nil || failure != nil {
		t.Fatal(failure, err)
	}
	if source != unix.CLOCK_BOOTTIME || int64(now) < before.Nano() || int64(now) > after.Nano() {
		t.Errorf("clock %d reads %d, and the boot clock %d", source, now, after.Nano())
	}
}
