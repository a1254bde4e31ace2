package clock

import (
	"os"
	"strings"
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
	// A time namespace moves the boot clock, and has the machine's id all the same.
	offsets, _ := os.ReadFile("/proc/self/timens_offsets")
	for line := range strings.Lines(string(offsets)) {
		if fields := strings.Fields(line); len(id) > 0 && len(fields) == 3 && fields[0] == "boottime" && (fields[1] != "0" || fields[2] != "0") {
			return string(id) + line
		}
	}
	return string(id)
}
