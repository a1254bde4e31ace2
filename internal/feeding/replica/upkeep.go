package replica

import (
	"time"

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
	// still is the frontier, as sweeps have found it since stillSince.
	still      row.Version
	stillSince time.Duration

	nextSettle time.Duration

	sampledCeiling ceilingSample
}

// Saved says that the last image, which had this frontier, is durable.
func (c *Copy) Saved(frontier row.Version) {
	c.mu.Lock()
	defer c.mu.Unlock()
	// A repair may have taken the frontier back since the image was written.
	c.durable, c.saved = min(frontier, c.partition.Rows.Frontier), c.saving
}

// Unsaved returns the bytes written since the last durable image, and the bytes held.
func (c *Copy) Unsaved() (changed, held int64) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	_, tombstones, held := c.partition.Rows.Size()
	changed = c.partition.Changed - c.saved
	if tombstones > 0 && c.partition.Rows.Frontier > c.durable {
		changed = max(changed, 1) // a tombstone may be waiting for the frontier alone to be saved
	}
	return changed, held
}

func (c *Copy) settle(now time.Duration) {
	const settlesPerTarget = 50
	if now >= c.nextSettle {
		c.nextSettle = now + c.options.Target/settlesPerTarget
		c.partition.Settle(c.partition.Timeline.VersionAt(now - c.options.Target))
	}
}

// sweptRows is about how many rows a sweep looks at in one tick.
const sweptRows = 8 << 10

// sweepTombstones drops those that are durable and two bounds old. A receiver
// that still lacks one is then long past serving, and can afford to compare all its rows.
func (c *Copy) sweepTombstones(now time.Duration) {
	if now < c.nextSweep {
		return
	}
	upTo := min(c.durable, c.versionOlderThan(now, 2*c.bound()))
	table, keys := c.sweep.Next(c.partition.Rows, sweptRows, func(table *rowset.Table) bool { return upTo > 0 && table.Tombstones() > 0 })
	if table == nil {
		c.nextSweep = now + c.options.Target/2
		return
	}
	c.partition.DropTombstones(table, keys, upTo)
	c.endOutrun()
}

// versionOlderThan returns a version that was published at least some time ago.
// The timeline cannot date the last one of an idle trainer, whose mark is always new.
func (c *Copy) versionOlderThan(now, age time.Duration) row.Version {
	if frontier := c.partition.Rows.Frontier; frontier != c.still {
		c.still, c.stillSince = frontier, now
	}
	if now-c.stillSince >= age {
		return c.still
	}
	return c.partition.Timeline.VersionAt(now - age)
}
