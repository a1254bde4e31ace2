package link

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// These calls cannot block, so they do not tell Go's scheduler; see package rawio.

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
