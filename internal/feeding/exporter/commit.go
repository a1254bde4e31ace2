package exporter

import (
	"bytes"
	"slices"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/feed"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/storage/prefetch"
	"github.com/larkfeed/freshet/internal/storage/rowset"
	"github.com/larkfeed/freshet/internal/storage/store"
)

// Write is one row of a publish.
type Write struct {
	Table row.Table
	Key   row.Key
	// Value is nil for a delete. It is copied.
	Value      []byte
	Importance float32
	// Position is where the row stands in its publish.
	Position uint32
	// Located says that Likely is from store.Locate, that the row has been prefetched, and that the copy has been locked ever since.
	// It must be the same for all writes of a commit.
	Located bool
	Likely  store.Slot
	// sum is from Protect, or zero.
	sum uint64
}

// Protect puts the write under a checksum, to which a commit holds it once the store has made its own.
// Call it before the last check of whatever the write was read from.
func (w *Write) Protect() { w.sum = w.checksum() }

// checksum changes with any single flipped bit, since it only adds, and multiplies by an odd number.
func (w *Write) checksum() uint64 {
	const odd = 0x9e3779b97f4a7c15
	return (uint64(w.Table)*odd+uint64(w.Key))*odd + uint64(store.RecordSum(w.Value))
}

func (w *Write) damaged() bool { return w.sum != 0 && w.sum != w.checksum() }

// Sparing is the rule by which a publish leaves alone the rows that have its bytes already. The zero value spares none.
type Sparing struct {
	// Spared is told of each such write, and of the version that its row keeps.
	// Ask whether the rows are Damaged before passing that on, since a row whose bit has flipped may pass for changed.
	Spared func(position uint32, kept row.Version)
	// RenewUpTo is the version up to which a row is written whatever its bytes.
	RenewUpTo row.Version
}

// spares reports whether a write of some version leaves a row alone, and if so calls Spared. It never spares a delete.
func (s Sparing) spares(rows *rowset.Set, old *row.Row, write *Write, version row.Version) bool {
	same := s.Spared != nil && !old.Deleted() && bytes.Equal(old.Value, write.Value)
	if !same || old.Version >= version || old.Version <= s.RenewUpTo || rows.Damaged() {
		return false
	}
	s.Spared(write.Position, old.Version)
	return true
}

// lagging is how long after its last confirmation a member takes itself to be behind.
const lagging = 2 * time.Second

// Commit applies the partition's part of a published version, which may be
// no writes at all. Versions come in order. Applying one again does nothing.
func (c *Copy) Commit(now time.Duration, version row.Version, writes []Write) {
	c.Lock()
	defer c.Unlock()
	c.CommitLocked(now, version, writes, Sparing{})
}

// CommitLocked is Commit for a caller that holds the lock. For a version that the copy has already,
// it still reports the rows that were spared and have not been written since.
func (c *Copy) CommitLocked(now time.Duration, version row.Version, writes []Write, sparing Sparing) {
	c.commitThrough(now, version, writes, sparing, version, nil)
}

// CommitPairLocked is CommitLocked for a version, together with the next, which has the later writes.
// The frontier passes over the first, so no receiver is ever said to have that one without the second.
func (c *Copy) CommitPairLocked(now time.Duration, version row.Version, writes []Write, sparing Sparing, later []Write) {
	c.commitThrough(now, version, writes, sparing, version+1, later)
}

func (c *Copy) commitThrough(now time.Duration, version row.Version, writes []Write, sparing Sparing, last row.Version, later []Write) {
	rows := c.Partition.Rows
	if c.Closed() || last <= rows.Frontier {
		c.ReportSparedLocked(version, writes, sparing)
		return
	}
	changed := c.Partition.Changed
	for rest := writes; len(rest) > 0; {
		rest = c.commitSome(now, version, rest, sparing)
	}
	for rest := later; len(rest) > 0; {
		rest = c.commitSome(now, last, rest, Sparing{})
	}
	c.checkReplaced()
	rows.Advance(last)
	if c.Partition.Changed != changed {
		c.Partition.LimitSharing(now)
		c.NotifyAll()
	}
}

// locatedTogether is more than prefetch.Batch, since the first steps of a search touch little memory.
const locatedTogether = 4 * prefetch.Batch

// commitSome writes the first few rows, which are of one table, and returns the rest. It visits each row once.
func (c *Copy) commitSome(now time.Duration, version row.Version, writes []Write, sparing Sparing) (rest []Write) {
	p := c.Partition
	table, slots := p.Rows.Table(writes[0].Table), make([]store.Slot, 0, locatedTogether)
	for len(slots) < min(len(writes), locatedTogether) && writes[len(slots)].Table == table.ID() {
		slots = append(slots, writes[len(slots)].Likely)
	}
	located := writes[0].Located
	if !located {
		keys := make([]row.Key, len(slots), locatedTogether)
		for i := range keys {
			keys[i] = writes[i].Key
		}
		table.Locate(slots, keys)
	}

	born := now
	if asOf := c.AsOf(); now-asOf > lagging {
		born = asOf // the entry is being applied late, and its deadline began when it was published
	}
	var commit feed.Commit
	commit.Begin(p, table, version, now, born)
	recording := c.undo != nil && c.undo.Wants(0)
	for i := range slots {
		if i%prefetch.Batch == 0 {
			p.PrefetchFeeds(table, slots[i:min(i+prefetch.Batch, len(slots))])
		}
		if !located {
			table.PrefetchAhead(slots, i)
		}
		write := &writes[i]
		slot, old := commit.Find(slots[i], write.Key)
		if !sparing.spares(p.Rows, old, write, version) {
			if recording && c.undo.Wants(old.Version) {
				c.undo.Record(write.Table, *old)
			}
			commit.Write(slot, write.Value, write.Importance)
		}
		if write.damaged() {
			p.Rows.MarkDamaged()
		}
	}
	return writes[len(slots):]
}

// ReportSparedLocked tells sparing of the writes whose rows have had the same bytes since before a version.
// They must all be to one table. It changes nothing.
func (c *Copy) ReportSparedLocked(version row.Version, writes []Write, sparing Sparing) {
	if sparing.Spared == nil {
		return
	}
	for some := range slices.Chunk(writes, prefetch.Batch) {
		keys := make([]row.Key, len(some), prefetch.Batch)
		for i := range some {
			keys[i] = some[i].Key
		}
		c.readLocked(some[0].Table, keys, func(i int, present row.Row) { sparing.spares(c.Partition.Rows, &present, &some[i], version) })
	}
}
