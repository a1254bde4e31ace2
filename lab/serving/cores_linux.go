package serving

import (
	"errors"
	"fmt"
	"runtime"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// divideCores shares out eight cores, and moves this process to the client's.
func divideCores(first, server int) (cores, error) {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return cores{}, err
	}
	var eight coreSet
	for core := first; core < first+8; core++ {
		if eight = append(eight, core); core < 0 || !allowed.IsSet(core) {
			return cores{}, fmt.Errorf("cores %d to %d are not all available", first, first+7)
		}
	}
	divided := cores{server: eight[:server], client: eight[server:6], others: eight[6:]}
	threads, err := procfs.AllThreads(unix.Getpid())
	for _, thread := range threads {
		err = errors.Join(err, divided.client.confine(thread.PID))
	}
	runtime.GOMAXPROCS(len(divided.client))
	return divided, err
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
