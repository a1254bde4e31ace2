package plan

import (
	"time"

	"github.com/larkfeed/freshet/internal/machine/headroom"
)

// What a shard's nodes take, for rows of measuredRowBytes. docs/sizing.md says where each figure is from.
const (
	hostMemory, relayMemory = 1.16, 1.22
	hostDisk, relayDisk     = 1.12, 1.72
	// These are what a node holds whatever its rows: its program, its garbage and its buffers.
	hostProcess, relayProcess = 96 << 20, 128 << 20
	// A small partition's files may take partitionDisk, however few rows it has.
	partitionDisk = 16 << 20
	// A relay's log holds logSpan of blocks, within these multiples of its rows and of the default feeds.memory.
	// It takes the larger part of that while a connected host still needs its oldest block.
	logSpan                 = time.Minute
	logOverRows             = 2
	logOverFeedMemory       = 1.0 / 4
	neededLogOverFeedMemory = 1.0 / 2
	leastFeedMemory         = 8 << 30
	feedMemoryOverRows      = 4.0 / 3
	loggedKeyBytes          = 8
	mostLocalShare          = 3.0 / 8 // of a rounded row, in the form that hosts are sent
	mostLocalBytesBeside    = 8
)

// Shard is the bytes that one shard's nodes need, while no other region is fed.
type Shard struct {
	// Host and Relay are the memory limits at which each holds its rows, and does not warn.
	Host, Relay         float64
	HostDisk, RelayDisk float64
	// Log is the most of a relay's that its log of blocks takes. A host that is away for longer than LogSpan cannot resume in it.
	Log     float64
	LogSpan time.Duration
}

// Shard takes a valid model, and the budget of all links into a region together.
func (m Model) Shard(shape Shape, budget float64) Shard {
	shards := float64(shape.Shards)
	rows, rowBytes, published := m.Bytes/shards, m.rowBytes(), m.rowsPerSecond()
	// On a full link fewer rows cross. Each then takes more bytes, so this errs on the high side.
	atOnce := m.budget(m.bands(), func(band) float64 { return 0 })
	crossing := min(budget/atOnce, 1)
	rowsCrossing, besideLink := crossing*published, float64(loggedKeyBytes)
	if m.MayRound || !m.Grid.Exact() {
		besideLink += mostLocalShare*rowBytes + mostLocalBytesBeside
	}
	if m.MayRound {
		rowsCrossing = published
	}
	perSecond := (crossing*atOnce*payload/8 + rowsCrossing*besideLink) / shards

	wanted, feedMemory := min(perSecond*logSpan.Seconds(), logOverRows*rows), max(leastFeedMemory, feedMemoryOverRows*rows)
	usual, log := min(wanted, logOverFeedMemory*feedMemory), min(wanted, neededLogOverFeedMemory*feedMemory)
	// A row's index and checksum do not grow with its width.
	withOverhead := func(measured float64) float64 { return rows * (1 + (measured-1)*measuredRowBytes/rowBytes) }
	limit := func(measured, beside float64) float64 {
		return headroom.LimitFor(withOverhead(measured) + headroom.WarnShare*withOverhead(hostMemory) + beside)
	}
	partitions := float64(shape.Partitions / shape.Shards)
	disk := func(measured float64) float64 { return measured*rows*m.savedOverMeasured() + partitions*partitionDisk }
	return Shard{
		Host: limit(hostMemory, hostProcess), Relay: limit(relayMemory, relayProcess+log),
		HostDisk: disk(hostDisk), RelayDisk: disk(relayDisk), Log: log, LogSpan: duration(usual / perSecond),
	}
}

// savedOverMeasured is how much more room on disk the rows take than as many bytes of the measured width. A saved row's key and version do not shrink with it.
func (m Model) savedOverMeasured() float64 {
	return max((1+(hostDisk-1)*measuredRowBytes/m.rowBytes())/hostDisk, 1)
}
