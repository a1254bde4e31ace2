package cpu

import (
	"maps"
	"runtime"
	"slices"

	"github.com/prometheus/procfs"
)

// leastWanted is the least part of their time that cores are taken to want. One that is
// nearly idle waits for its host at each wake-up, and is none the worse for it.
const leastWanted = 0.25

// Theft reads how much a virtual machine loses to its host. Its zero value is ready to use, and it is not safe for concurrent use.
type Theft struct{ last usage }

// usage is how time has been spent so far, in seconds.
type usage struct {
	// cores has those that the process may run on, by their numbers.
	cores map[int64]procfs.CPUStat
	// own is the process's part.
	own float64
}

// Take returns the part of the time since the last call for which the process's cores had work, and the host ran something else.
// That is zero on the first call, and on a system that does not keep count.
func (t *Theft) Take() float64 {
	files, err := procfs.NewDefaultFS()
	if err != nil {
		return 0
	}
	machine, err := files.Stat()
	if err != nil {
		return 0
	}
	self, err := files.Self()
	if err != nil {
		return 0
	}
	status, _ := self.NewStatus() // without it, all cores count
	own, _ := self.Stat()         // without it, only the cores' work counts
	before := t.last
	t.last = usage{coresAmong(machine.CPU, status.CpusAllowedList), own.CPUTime()}
	return stolenBetween(before, t.last, runtime.GOMAXPROCS(0))
}

// coresAmong keeps the allowed cores. A container that is shown only its own has numbered them anew, so it keeps them all.
func coresAmong(cores map[int64]procfs.CPUStat, allowed []uint64) map[int64]procfs.CPUStat {
	if len(allowed) > 0 && len(allowed) < len(cores) {
		maps.DeleteFunc(cores, func(number int64, _ procfs.CPUStat) bool { return !slices.Contains(allowed, uint64(number)) })
	}
	return cores
}

// stolenBetween takes how many cores the process can use at once, which a quota makes fewer than it may run on.
func stolenBetween(before, after usage, usable int) float64 {
	working := func(s procfs.CPUStat) float64 { return s.User + s.Nice + s.System + s.IRQ + s.SoftIRQ }
	var busy, idle, stolen float64
	cores := 0
	for number, now := range after.cores {
		if then, known := before.cores[number]; known {
			busy += max(working(now)-working(then), 0)
			idle += max(now.Idle+now.Iowait-then.Idle-then.Iowait, 0)
			stolen += max(now.Steal-then.Steal, 0)
			cores++
		}
	}
	if stolen == 0 {
		return 0
	}
	wanted := busy + stolen
	// A process that keeps its quota busy is not nearly idle, however idle the other cores are.
	ownPart := min((after.own-before.own)/max(busy, 0.01), 1)
	load := wanted / (wanted + idle) * max(ownPart*float64(cores)/float64(usable), 1)
	return stolen / wanted * min(load/leastWanted, 1)
}
