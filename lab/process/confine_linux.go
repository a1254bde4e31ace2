package process

import (
	"errors"
	"runtime"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// OwnCores returns the cores that this process may use.
func OwnCores() (Cores, error) {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return nil, err
	}
	var cores Cores
	for core := 0; len(cores) < allowed.Count(); core++ {
		if allowed.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores, nil
}

// ConfineSelf moves this process to these cores.
func (c Cores) ConfineSelf() error {
	if len(c) > 0 {
		runtime.GOMAXPROCS(len(c))
	}
	return c.Confine(unix.Getpid())
}

// Confine moves a running process to these cores. A Go program notices within a second. An id of zero is no process.
func (c Cores) Confine(id int) error {
	if len(c) == 0 || id == 0 {
		return nil
	}
	threads, err := procfs.AllThreads(id)
	for _, thread := range threads {
		if failure := c.confineThread(thread.PID); !errors.Is(failure, unix.ESRCH) { // or the thread has ended meanwhile
			err = errors.Join(err, failure)
		}
	}
	return err
}

func (c Cores) confineThread(thread int) error {
	var set unix.CPUSet
	for _, core := range c {
		set.Set(core)
	}
	return unix.SchedSetaffinity(thread, &set)
}

// Run calls start on these cores. The processes that it starts stay on them.
func (c Cores) Run(start func() error) error {
	if len(c) == 0 {
		return start()
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var home unix.CPUSet
	if err := errors.Join(unix.SchedGetaffinity(0, &home), c.confineThread(0)); err != nil {
		return err
	}
	return errors.Join(start(), unix.SchedSetaffinity(0, &home))
}
