package plan

import (
	"math"

	"github.com/larkfeed/freshet/internal/machine/headroom"
)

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
	// originProcess is what a node holds whatever its rows: its program, and its cache of entries.
	originProcess = 128 << 20
	// diskWrites is the bytes that a copy writes for each byte published: its log, checkpoints and history.
	diskWrites = 2.7
	// diskRoom is what the log and the checkpoints need, over a node's rows, and leastDisk what they need beside that.
	diskRoom, leastDisk = 6, 256 << 20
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
	// These are for the machine that has the most groups: the bytes of its rows, and the bytes a second that it receives and that it writes to its disk.
	Holds, Receives, Writes float64
	// Disk is the room that one machine needs, and History the part of it that rollbacks need.
	Disk, History float64
	// Capacity is the bytes of rows that the machines have the memory for, but at least leastGrowth and at most growth times the model.
	Capacity float64
}

// Origin takes a valid model, whose trainers publish once a second.
func (m Model) Origin(sites Sites) Origin {
	// A machine has a whole number of the seats, each of which is a copy of one group.
	groups := m.Shape(sites).Groups
	seats := float64(copies * groups)
	withWholeSeats := func(machines float64) int { return int(math.Ceil(seats / max(math.Floor(seats/machines), 1))) }
	forCores, forMemory := m.machinesNeeded(sites)
	o := Origin{RowsPerSecond: m.rowsPerSecond(), ForCores: max(withWholeSeats(forCores), 1), ForMemory: max(withWholeSeats(forMemory), 1)}
	o.Machines = max(o.ForCores, o.ForMemory, copies)
	fullest := math.Ceil(seats/float64(o.Machines)) / float64(groups)

	var rowsPerMinute float64
	for _, b := range m.bands() {
		rowsPerMinute += m.rows() * b.share * -math.Expm1(-60*b.rate)
	}
	o.Capacity = m.Bytes * min(max(copies/(fullest*forMemory), leastGrowth), growth)
	o.Holds = fullest * m.Bytes
	o.Receives = fullest * o.RowsPerSecond * m.rowBytes()
	o.Writes = diskWrites * o.Receives
	o.History = fullest * historyMinutes * rowsPerMinute * (m.rowBytes() + historyOverhead)
	o.Disk = diskRoom*o.Holds*m.savedOverMeasured() + leastDisk + o.History
	return o
}

// machinesNeeded returns how many machines' cores the model takes, and how many machines' memory.
//
// Only one width of row has been measured at scale. To be safe, a narrower
// one is taken to need as much CPU, and a wider one more in proportion.
func (m Model) machinesNeeded(sites Sites) (forCores, forMemory float64) {
	rowSeconds := roundedRowSeconds
	if m.Grid.Exact() {
		rowSeconds = exactRowSeconds
	}
	rowSeconds += furtherRegionSeconds * float64(max(sites.Regions-measuredRegions, 0))
	cores := m.rowsPerSecond() * rowSeconds * max(m.rowBytes()/measuredRowBytes, 1)

	// A row and its old value grow with its width. Its index and its place in a backlog do not.
	const oldValueShare = 0.57
	fixedBytes := measuredRowBytes * (memoryInCut - 1 - oldValueShare)
	memory := copies * m.rows() * (m.rowBytes()*(1+oldValueShare) + fixedBytes)
	return cores / (coreUse * sites.Machine.Cores), memory / (headroom.HeldByOrigin(sites.Machine.Memory) - originProcess)
}
