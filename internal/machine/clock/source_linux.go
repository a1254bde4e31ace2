package clock

import (
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

const source = unix.CLOCK_BOOTTIME

// read does not tell Go's scheduler of the call, which cannot block. Being told
// wakes the runtime's monitor thread, and that costs far more than the call.
func read(reading *unix.Timespec) error {
	_, _, errno := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, source, uintptr(unsafe.Pointer(reading)), 0)
	if errno != 0 {
		return errno
	}
	return nil
}

// BootID names the moment that Now counts from. It is empty if the system does not say.
func BootID() string {
	id, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return string(id)
}
