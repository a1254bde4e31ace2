package link

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// These calls cannot block, since Go's sockets never do, so they do not tell Go's scheduler. Telling it wakes the
// runtime's monitor thread, which then polls every 20 µs. A feed wakes hundreds of times a second, and
// that polling took a tenth of a relay's CPU. See journal/waking-up.md.

func readNow(descriptor uintptr, p []byte) (int, error) {
	return transfer(unix.SYS_READ, descriptor, p)
}

func writeNow(descriptor uintptr, p []byte) (int, error) {
	return transfer(unix.SYS_WRITE, descriptor, p)
}

func transfer(call, descriptor uintptr, p []byte) (int, error) {
	n, _, errno := unix.RawSyscall(call, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)))
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}

func readTCPInfo(descriptor int, info *unix.TCPInfo) error {
	size := uint32(unix.SizeofTCPInfo)
	_, _, errno := unix.RawSyscall6(unix.SYS_GETSOCKOPT, uintptr(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO,
		uintptr(unsafe.Pointer(info)), uintptr(unsafe.Pointer(&size)), 0)
	if errno != 0 {
		return errno
	}
	return nil
}

// readSendQueue returns how many of the bytes written have not been acknowledged, whether or not they were sent.
func readSendQueue(descriptor int) (int, error) {
	var bytes int32
	_, _, errno := unix.RawSyscall(unix.SYS_IOCTL, uintptr(descriptor), unix.SIOCOUTQ, uintptr(unsafe.Pointer(&bytes)))
	if errno != 0 {
		return 0, errno
	}
	return int(bytes), nil
}
