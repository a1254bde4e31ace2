package process

import (
	"os"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// lead is by how many steps of niceness the lab comes before its servers. Ten give it nine times their share of a core.
const lead = 10

// usual is the niceness that the lab was started with. The system call counts down from 20.
var usual = func() int {
	priority, _ := syscall.Getpriority(syscall.PRIO_PROCESS, 0) // cannot fail for the caller
	return 20 - priority
}()

// Precede lets the lab have a core before its servers do, if it has the right to.
// Real trainers and rankers have machines of their own. On a crowded machine it
// is then the servers that wait, and the figures show it.
func Precede() {
	threads, _ := procfs.AllThreads(os.Getpid())
	for _, thread := range threads {
		_ = syscall.Setpriority(syscall.PRIO_PROCESS, thread.PID, usual-lead) // later threads inherit it
	}
}

// follow takes the lab's lead away from a server, which has inherited it.
func follow(server *os.Process) {
	_ = syscall.Setpriority(syscall.PRIO_PGRP, server.Pid, usual) // fails only if it has ended already
}

// Idle returns for how long the cores that the lab may use have been idle, in the mean. It reports false if that is unknown.
func Idle() (time.Duration, bool) {
	var allowed unix.CPUSet
	machine, err := procfs.NewDefaultFS()
	if err != nil || unix.SchedGetaffinity(0, &allowed) != nil {
		return 0, false
	}
	stat, err := machine.Stat()
	var seconds float64
	for number, core := range stat.CPU {
		if allowed.IsSet(int(number)) {
			seconds += (core.Idle + core.Iowait) / float64(allowed.Count())
		}
	}
	return time.Duration(seconds * float64(time.Second)), err == nil
}
