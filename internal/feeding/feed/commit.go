package feed

import (
	"time"

	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/storage/rowset"
	"github.com/larkfeed/freshet/internal/storage/store"
)

// Commit writes the rows of one table that an origin publishes under one version. Unlike Merge it lets its caller see each old
// row first, so that a row is searched for and checked only once. It gathers no redo steps, since an origin has the Raft log.
//
//	slot, old := commit.Find(likely, key)
//	commit.Write(slot, value, importance)
type Commit struct {
	partition *Partition
	table     *rowset.Table
	// change is filled in place for each row. Copying a struct that was just written would wait for the row's cache misses.
	change change
	// covered says that the copy has the version already, or has dropped the table since.
	covered bool
}

// Begin prepares for the rows of a table. The frontier must not yet cover the version. born is when their deadlines begin.
func (c *Commit) Begin(p *Partition, table *rowset.Table, version row.Version, now, born time.Duration) {
	c.partition, c.table, c.covered = p, table, p.covers(table, version)
	c.change.Now, c.change.Born = now, born
	c.change.table, c.change.ref.Table = table.ID(), table.Number
	c.change.floor, c.change.new.Version = p.Rows.Frontier, version
}

// Find returns the row that the next Write replaces, which is good until then. It is checked as by rowset.Set.Read.
// A row that does not exist has store.NoSlot, and version zero. likely is from store.Table.Locate.
func (c *Commit) Find(likely store.Slot, key row.Key) (store.Slot, *row.Row) {
	old := &c.change.old
	slot, present := findRow(c.table, likely, key)
	if present {
		stored := c.partition.Rows.Read(c.table, slot)
		old.Key, old.Version, old.Value = stored.Key, stored.Version, stored.Value
	} else {
		slot, old.Key, old.Version, old.Value = store.NoSlot, key, 0, nil
	}
	c.change.new.Key = key
	return slot, old
}

// Write gives the row that Find has just returned a copy of a value, unless that row is as new. A nil value deletes it.
func (c *Commit) Write(slot store.Slot, value []byte, importance float32) {
	p, change := c.partition, &c.change
	if c.covered || change.old.Version >= change.new.Version {
		return
	}
	if slot == store.NoSlot {
		slot = c.table.InsertFor(change.new.Key, value == nil)
	}
	change.ref.Slot, change.new.Value, change.Importance, change.measurements = uint32(slot), value, importance, 0
	change.found.Forget()
	p.countWrite(change.Now, change.ref, !change.old.Deleted())
	p.record(change)
	c.table.Set(slot, change.new.Version, value)
	p.noteSet(&change.new)
}
