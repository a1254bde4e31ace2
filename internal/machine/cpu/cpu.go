// Package cpu measures how long the process has run, and how long it has waited for a core.
// It also keeps Go's runtime from spending CPU on polling.
package cpu

import (
	"os"
	"time"

	"github.com/prometheus/procfs"
)

// Meter reads the scheduler's statistics. Its zero value is ready to use, and it is not safe for concurrent use.
type Meter struct {
	// threads has the last reading of each thread, by its id.
	threads map[int]procfs.ProcSchedstat
}

// Take returns for how long the process's threads have run since the last call, and for how long they were ready
// to run but had no core, or no quota. Both are zero on the first call, and on a system that does not keep count.
func (m *Meter) Take() (ran, waited time.Duration) {
	threads, err := procfs.AllThreads(os.Getpid())
	if err != nil {
		return 0, 0
	}
	readings := make(map[int]procfs.ProcSchedstat, len(threads))
	for _, thread := range threads {
		reading, err := thread.Schedstat()
		if err != nil {
			continue // the thread has ended
		}
		readings[thread.PID] = reading
		before, known := m.threads[thread.PID]
		if known && reading.RunningNanoseconds >= before.RunningNanoseconds && reading.WaitingNanoseconds >= before.WaitingNanoseconds {
			ran += time.Duration(reading.RunningNanoseconds - before.RunningNanoseconds)
			waited += time.Duration(reading.WaitingNanoseconds - before.WaitingNanoseconds)
		}
	}
	m.threads = readings
	return ran, waited
}
