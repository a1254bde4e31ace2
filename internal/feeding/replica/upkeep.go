package replica

import (
	"slices"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/feed"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/storage/rowset"
)

// upkeep is what a copy knows of its disk, and the sweep of tombstones that this allows.
type upkeep struct {
	// durable is the frontier of the last image that is on disk.
	durable row.Version
	// The partition's Changed when the last Save began, and when the last durable one did.
	saving, saved int64

	// A sweep goes through the tables, one range of keys a tick.
	sweep     rowset.Cursor
	nextSweep time.Duration
	sweeping  bool
	// still is the frontier, as sweeps have found it since stillSince.
	still      row.Version
	stillSince time.Duration

	nextSettle time.Duration
	// nextCompaction is when to look for a sparse table again, unless the rows grow to compactAtBytes first.
	nextCompaction time.Duration
	compactAtBytes int64

	sampledCeiling ceilingSample
}

// Saved says that the last image, which had this frontier, is durable.
func (c *Copy) Saved(frontier row.Version) {
	c.Lock()
	defer c.Unlock()
	// A repair may have taken the frontier back since the image was written.
	c.upkeep.durable, c.upkeep.saved = min(frontier, c.Partition.Rows.Frontier), c.upkeep.saving
}

// Unsaved returns the bytes written since the last durable image, and the bytes held.
func (c *Copy) Unsaved() (changed, held int64) {
	c.RLock()
	defer c.RUnlock()
	_, tombstones, held := c.Partition.Rows.Size()
	changed = c.Partition.Changed - c.upkeep.saved
	if tombstones > 0 && c.Partition.Rows.Frontier > c.upkeep.durable {
		changed = max(changed, 1) // a tombstone may be waiting for the frontier alone to be saved
	}
	return changed, held
}

func (c *Copy) settle(now time.Duration) {
	const settlesPerTarget = 50
	if now >= c.upkeep.nextSettle {
		c.upkeep.nextSettle = now + c.Options.Target/settlesPerTarget
		c.partialLayer.FreeIfPassed(c.Partition.Rows.Frontier)
		c.Partition.Settle(c.Partition.Timeline.VersionAt(now - c.Options.Target))
	}
}

// compact gives back the memory of deleted rows, one step a tick.
//
// A revived row takes some 40 bytes more until it is moved. So it looks whenever the rows have grown, and few gather.
func (c *Copy) compact(now time.Duration) {
	const looksPerTarget, grownPart, leastGrowth = 10, 64, 256 << 10
	if now < c.upkeep.nextCompaction && c.rowBytes() < c.upkeep.compactAtBytes {
		return
	}
	// Saves, sweeps, comparisons and verifications go through the rows over many turns of the lock.
	comparing := slices.ContainsFunc(c.Inbound, func(in *Inbound) bool {
		settled := feed.CaughtUp
		if !in.Peer.Local() {
			settled = feed.Streaming // on a full link it never catches up
		}
		// A session for deletes alone makes no survey, and is there to free this memory.
		return in.Receiver.State() < settled && !in.Receiver.Prunes() || in.Receiver.Verifying()
	})
	if c.saves.Load() > 0 || c.upkeep.sweeping || comparing {
		return
	}
	c.upkeep.nextCompaction = now
	if !c.Partition.Compact(now, c.Node.slack()) {
		c.upkeep.nextCompaction = now + c.Options.Target/looksPerTarget
		c.upkeep.compactAtBytes = c.rowBytes() + max(c.rowBytes()/grownPart, leastGrowth)
	}
}

// sweptRows is about how many rows a sweep looks at in one tick.
const sweptRows = 8 << 10

// sweepTombstones drops those that are durable and two bounds old. A receiver
// that still lacks one is then long past serving, and can afford to compare all its rows.
func (c *Copy) sweepTombstones(now time.Duration) {
	if now < c.upkeep.nextSweep || c.KeepsTombstones {
		return
	}
	// A verification counts only if the horizon has not passed the frontier that its sender had when it began.
	// On a thin link it may take over two bounds, and would then be thrown away each time.
	if slices.ContainsFunc(c.Inbound, func(in *Inbound) bool { return in.AwaitsVerification() && in.Receiver.Verifying() }) {
		return
	}
	upTo := min(c.upkeep.durable, c.versionOlderThan(now, 2*c.Bound()))
	if !c.upkeep.sweeping && c.sparesTombstones() {
		c.upkeep.nextSweep = now + c.Options.Target/2
		return
	}
	table, keys := c.upkeep.sweep.Next(c.Partition.Rows, sweptRows, func(table *rowset.Table) bool { return upTo > 0 && table.Tombstones() > 0 })
	if c.upkeep.sweeping = table != nil; !c.upkeep.sweeping {
		c.upkeep.nextSweep = now + c.Options.Target/2
		return
	}
	c.Partition.DropTombstones(table, keys, upTo)
	c.endBelowHorizon()
}

// sparesTombstones reports whether a copy that judges salvages can afford to keep them all. After an override a salvage may turn
// up at any time, and once one tombstone is gone, no row that the copy lacks can be shown not to have been deleted.
func (c *Copy) sparesTombstones() bool {
	const rowsForATombstone = 16
	rows, tombstones, _ := c.Partition.Rows.Size()
	return c.JudgesSalvages && c.Partition.Rows.Restamped != 0 && tombstones*rowsForATombstone <= rows
}

// versionOlderThan returns a version that was published at least some time ago.
// The timeline cannot date the last one of an idle trainer, whose mark is always new.
func (c *Copy) versionOlderThan(now, age time.Duration) row.Version {
	if frontier := c.Partition.Rows.Frontier; frontier != c.upkeep.still {
		c.upkeep.still, c.upkeep.stillSince = frontier, now
	}
	if now-c.upkeep.stillSince >= age {
		return c.upkeep.still
	}
	return c.Partition.Timeline.VersionAt(now - age)
}
