package plan

import "math"

// What the origin takes for rows of measuredRowBytes and measuredRegions. docs/sizing.md says where each figure is from.
const (
	measuredRowBytes, measuredRegions = 256, 4
	// These are the CPU seconds of all three copies, for each row published.
	roundedRowSeconds, exactRowSeconds = 15e-6, 22e-6
	furtherRegionSeconds               = 4.5e-6
	// coreUse leaves room for a machine that is slower than the rest, and for the groups of one that has died.
	coreUse = 0.6
	// memoryInCut is a node's memory over its rows, once all regions have been cut off for half an hour.
	memoryInCut = 2.25
	memoryUse   = 0.95
	// diskWrites is the bytes that a copy writes for each byte published: its log, checkpoints and history.
	diskWrites = 2.7
	// diskRoom is what the log and the checkpoints need, over a node's rows.
	diskRoom = 6
	// By default, history keeps a row and historyOverhead bytes for each of the last historyMinutes in which it changed.
	historyMinutes, historyOverhead = 30, 18

	// leastGrowth keeps a new cluster from warning of its capacity. In a long cut its feeds then shed some bases.
	leastGrowth = 1.25

	copies = 3
)

// Machine is a kind of machine for the origin. Its memory is in bytes.
type Machine struct{ Cores, Memory float64 }

// Origin is what a model needs at the training site.
type Origin struct {
	RowsPerSecond float64
	// ForCores and ForMemory are the machines that each alone would take.
	ForCores, ForMemory, Machines int
	// These are for one machine: the bytes of its rows, and the bytes a second that it receives and that it writes to its disk.
	Holds, Receives, Writes float64
	// Disk is the room that one machine needs, and History the part of it that rollbacks need.
	Disk, History float64
	// Capacity is the bytes of rows that the machines have the memory for, but at least leastGrowth and at most growth times the model.
	Capacity float64
}

// Origin takes a valid model, whose trainers publish once a second.
//
// Only one width of row has been measured at scale. To be safe, a narrower
// one is taken to need as much CPU, and a wider one more in proportion.
func (m Model) Origin(machine Machine, regions int) Origin {
	o := Origin{RowsPerSecond: m.rowsPerSecond()}
	var rowsPerMinute float64
	for _, b := range m.bands() {
		rowsPerMinute += m.rows() * b.share * -math.Expm1(-60*b.rate)
	}
	rowSeconds := roundedRowSeconds
	if m.Grid.Exact() {
		rowSeconds = exactRowSeconds
	}
	rowSeconds += furtherRegionSeconds * float64(max(regions-measuredRegions, 0))
	rowBytes := float64(m.Format.Bytes(m.Dimension))
	cores := o.RowsPerSecond * rowSeconds * max(rowBytes/measuredRowBytes, 1)

	// A row and its old value grow with its width. Its index and its place in a backlog do not.
	const oldValueShare = 0.57
	fixedBytes := measuredRowBytes * (memoryInCut - 1 - oldValueShare)
	memory := copies * m.rows() * (rowBytes*(1+oldValueShare) + fixedBytes)

	o.ForCores = int(math.Ceil(cores / (coreUse * machine.Cores)))
	o.ForMemory = int(math.Ceil(memory / (memoryUse * machine.Memory)))
	o.Machines = max(o.ForCores, o.ForMemory, copies)
	o.Capacity = m.Bytes * min(max(float64(o.Machines)*memoryUse*machine.Memory/memory, leastGrowth), growth)
	o.Holds = copies * m.Bytes / float64(o.Machines)
	o.Receives = copies * o.RowsPerSecond * rowBytes / float64(o.Machines)
	o.Writes = diskWrites * o.Receives
	o.History = copies * historyMinutes * rowsPerMinute * (rowBytes + historyOverhead) / float64(o.Machines)
	o.Disk = diskRoom*o.Holds + o.History
	return o
}
