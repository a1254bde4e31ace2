package cpu

import "github.com/prometheus/procfs"

// leastWanted is the least part of its time that a machine is taken to want. One that is
// nearly idle waits for its host at each wake-up, and is none the worse for it.
const leastWanted = 0.25

// Theft reads how much a virtual machine loses to its host. Its zero value is ready to use, and it is not safe for concurrent use.
type Theft struct{ last procfs.CPUStat }

// Take returns the part of the time since the last call for which the machine's cores had work, and the host ran something else.
// That is zero on the first call, and on a system that does not keep count.
func (t *Theft) Take() float64 {
	files, err := procfs.NewDefaultFS()
	if err != nil {
		return 0
	}
	stat, err := files.Stat()
	if err != nil {
		return 0
	}
	before := t.last
	t.last = stat.CPUTotal
	return stolenBetween(before, t.last)
}

func stolenBetween(before, after procfs.CPUStat) float64 {
	busy := func(s procfs.CPUStat) float64 { return s.User + s.Nice + s.System + s.IRQ + s.SoftIRQ }
	stolen := after.Steal - before.Steal
	if before == (procfs.CPUStat{}) || stolen <= 0 {
		return 0
	}
	wanted := max(busy(after)-busy(before), 0) + stolen
	idle := max(after.Idle+after.Iowait-before.Idle-before.Iowait, 0)
	return stolen / max(wanted, leastWanted*(wanted+idle))
}
