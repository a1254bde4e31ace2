package rawio

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// Read is one read(2).
func Read(descriptor uintptr, p []byte) (int, error) { return transfer(unix.SYS_READ, descriptor, p) }

// Write is one write(2).
func Write(descriptor uintptr, p []byte) (int, error) { return transfer(unix.SYS_WRITE, descriptor, p) }

func transfer(call, descriptor uintptr, p []byte) (int, error) {
	n, _, errno := unix.RawSyscall(call, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)))
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}

// TCPInfo is one getsockopt(2) of TCP_INFO.
func TCPInfo(descriptor int, info *unix.TCPInfo) error {
	size := uint32(unix.SizeofTCPInfo)
	_, _, errno := unix.RawSyscall6(unix.SYS_GETSOCKOPT, uintptr(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO,
		uintptr(unsafe.Pointer(info)), uintptr(unsafe.Pointer(&size)), 0)
	if errno != 0 {
		return errno
	}
	return nil
}
