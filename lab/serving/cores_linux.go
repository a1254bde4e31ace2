package serving

import (
	"errors"
	"fmt"
	"runtime"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// divideCores shares out some cores, and moves this process to the client's.
func divideCores(first, count, server int) (cores, error) {
	others := count - count/4
	if server < 1 || server >= others || others == count {
		return cores{}, fmt.Errorf("%d cores, with %d for the host, leave none for someone", count, server)
	}
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return cores{}, err
	}
	var all coreSet
	for core := first; core < first+count; core++ {
		all = append(all, core)
		if core < 0 || !allowed.IsSet(core) {
			return cores{}, fmt.Errorf("cores %d to %d are not all available", first, first+count-1)
		}
	}
	divided := cores{server: all[:server], client: all[server:others], others: all[others:]}
	return divided, divided.client.confineSelf()
}

// confineSelf moves this process to these cores.
func (s coreSet) confineSelf() error {
	if len(s) > 0 {
		runtime.GOMAXPROCS(len(s))
	}
	return s.confineProcess(unix.Getpid())
}

// confineProcess moves a running process to these cores. A Go program notices within a second. An id of zero is no process.
func (s coreSet) confineProcess(id int) error {
	if len(s) == 0 || id == 0 {
		return nil
	}
	threads, err := procfs.AllThreads(id)
	for _, thread := range threads {
		if failure := s.confine(thread.PID); !errors.Is(failure, unix.ESRCH) { // or the thread has ended meanwhile
			err = errors.Join(err, failure)
		}
	}
	return err
}

func (s coreSet) confine(thread int) error {
	var set unix.CPUSet
	for _, core := range s {
		set.Set(core)
	}
	return unix.SchedSetaffinity(thread, &set)
}

// run calls start on these cores. The processes that it starts stay on them.
func (s coreSet) run(start func() error) error {
	if len(s) == 0 {
		return start()
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var home unix.CPUSet
	if err := errors.Join(unix.SchedGetaffinity(0, &home), s.confine(0)); err != nil {
		return err
	}
	return errors.Join(start(), unix.SchedSetaffinity(0, &home))
}
