package stage

import (
	"sort"
	"time"

	"github.com/larkfeed/freshet/lab/machine"
)

// labRole stands for the slices, where figures are named by role.
const labRole = "lab"

// usageAt returns the last of a process's readings up to a real time. It reports false if there is none yet.
func usageAt(readings []machine.Usage, at time.Duration) (machine.Usage, bool) {
	next := sort.Search(len(readings), func(i int) bool { return readings[i].At > at })
	if next == 0 {
		return machine.Usage{}, false
	}
	return readings[next-1], true
}

// reviewMachines describes the busiest machine of each role, since every publish waits for the slowest.
// Only a run on separate machines has these figures.
func (r *review) reviewMachines() {
	raise := func(name string, value float64) { r.set(name, max(r.figures[name], value)) }
	for role, processes := range r.readings {
		for _, readings := range processes {
			first, began := usageAt(readings, r.Real(r.from))
			last, _ := usageAt(readings, r.Real(r.to))
			if !began || last.At == first.At {
				continue
			}
			load := last.Machine.Since(first.Machine)
			coreTime, seconds := float64(load.Busy+load.Idle), (last.At - first.At).Seconds()
			raise(role+"_machine_busy", float64(load.Busy)/coreTime)
			raise(role+"_machine_stolen", float64(load.Stolen)/coreTime)
			raise(role+"_machine_gbps_in", 8e-9*float64(load.Received)/seconds)
			raise(role+"_machine_gbps_out", 8e-9*float64(load.Sent)/seconds)
			raise("cores_busy", float64(load.Busy)/coreTime)
		}
	}
}
