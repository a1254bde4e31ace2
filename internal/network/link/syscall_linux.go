package link

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// readSendQueue returns how many of the bytes written have not been acknowledged, whether or not they were sent.
// It cannot block, so it does not tell Go's scheduler; see package rawio.
func readSendQueue(descriptor int) (int, error) {
	var bytes int32
	_, _, errno := unix.RawSyscall(unix.SYS_IOCTL, uintptr(descriptor), unix.SIOCOUTQ, uintptr(unsafe.Pointer(&bytes)))
	if errno != 0 {
		return 0, errno
	}
	return int(bytes), nil
}
