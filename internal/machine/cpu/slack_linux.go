package cpu

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// timerSlack is how late the kernel may end a sleep. The default is 50 µs.
const timerSlack = time.Millisecond

// RelaxTimers lets all the process's sleeps end up to a millisecond late. Each system call of an idle
// process makes the monitor thread of Go's runtime poll every 20 µs, and now it polls far less often.
//
// It is not for a node that answers lookups, since Go's scheduler takes short sleeps too.
// It does nothing in a program that was built with cgo. See journal/the-fixed-cost-of-a-node.md.
func RelaxTimers() {
	_, _, _ = syscall.AllThreadsSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0)
}
