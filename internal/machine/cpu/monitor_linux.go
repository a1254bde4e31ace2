package cpu

import (
	"runtime"
	"runtime/pprof"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// monitorSlack is how late the kernel may wake the monitor thread. Go itself lets that thread sleep for up to 10 ms.
const monitorSlack = time.Millisecond

// CalmMonitor makes the monitor thread of Go's runtime poll every millisecond, in place of every 20 µs. Each system call
// of an idle process sets off that polling, which took up to an eighth of a node's CPU. See journal/waking-up.md.
// Call it before the process has other work. It does nothing in a program that was built with cgo.
//
// A thread can set only its own timer slack, and no goroutine ever runs on the monitor. So every
// thread is given the slack, and then all others take it back: their short sleeps are in a lookup's way.
func CalmMonitor() {
	usual, err := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
	if err != nil {
		return
	}
	_, _, errno := syscall.AllThreadsSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(monitorSlack), 0)
	if errno != 0 {
		return
	}
	onEachThread(func() { _ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(usual), 0, 0, 0) })
}

// onEachThread calls visit on every thread that is free to run goroutines. It occupies as many
// threads at once as the process has, and Go starts a new one only when none is idle.
func onEachThread(visit func()) {
	threads := pprof.Lookup("threadcreate").Count()
	var visited, released sync.WaitGroup
	visited.Add(threads)
	for range threads {
		released.Go(func() {
			visit() // locking may start a thread, which inherits this one's state
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			visit()
			visited.Done()
			visited.Wait()
		})
	}
	released.Wait()
}
