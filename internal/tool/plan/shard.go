package plan

import "time"

// What a shard's nodes take, for rows of measuredRowBytes. docs/sizing.md says where each figure is from.
const (
	hostMemory, relayMemory = 1.16, 1.22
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

// Shard is the bytes of memory that one shard's nodes need, while no other region is fed.
type Shard struct {
	Host, Relay float64
	// Log is the most of a relay's that its log of blocks takes. A host that is away for longer than LogSpan cannot resume in it.
	Log     float64
	LogSpan time.Duration
}

// Shard takes a valid model, and the budget of all links into a region together.
func (m Model) Shard(shards int, budget float64) Shard {
	rows, rowBytes := m.Bytes/float64(shards), float64(m.Format.Bytes(m.Dimension))
	var published float64
	for _, b := range m.bands() {
		published += m.rows() * b.share * b.publishes()
	}
	// On a full link fewer rows cross. Each then takes more bytes, so this errs on the high side.
	atOnce := m.budget(m.bands(), func(band) float64 { return 0 })
	crossing := min(budget/atOnce, 1)
	besideLink := float64(loggedKeyBytes)
	if !m.Grid.Exact() {
		besideLink += mostLocalShare*rowBytes + mostLocalBytesBeside
	}
	perSecond := crossing * (atOnce*payload/8 + published*besideLink) / float64(shards)

	wanted, feedMemory := min(perSecond*logSpan.Seconds(), logOverRows*rows), max(leastFeedMemory, feedMemoryOverRows*rows)
	usual, log := min(wanted, logOverFeedMemory*feedMemory), min(wanted, neededLogOverFeedMemory*feedMemory)
	// A row's index and checksum do not grow with its width.
	withOverhead := func(measured float64) float64 { return rows * (1 + (measured-1)*measuredRowBytes/rowBytes) }
	return Shard{Host: withOverhead(hostMemory), Relay: withOverhead(relayMemory) + log, Log: log, LogSpan: duration(usual / perSecond)}
}
