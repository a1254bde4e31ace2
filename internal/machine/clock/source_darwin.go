package clock

import "golang.org/x/sys/unix"

// On macOS this clock includes sleep.
const source = unix.CLOCK_MONOTONIC_RAW

func read(reading *unix.Timespec) error { return unix.ClockGettime(source, reading) }

// BootID names the moment that Now counts from. It is empty if the system does not say.
func BootID() string {
	id, _ := unix.Sysctl("kern.bootsessionuuid")
	return id
}
