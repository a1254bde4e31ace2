package port

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// limitAnswersToSYNs has the kernel repeat its answer to a SYN once, and not five times over half a minute.
// No socket counts those answers, so the budget must be able to bound them. A caller repeats its SYN anyway.
func limitAnswersToSYNs(_, _ string, listener syscall.RawConn) error {
	return listener.Control(func(fd uintptr) {
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_SYNCNT, 1) // some sandboxes lack it
	})
}
