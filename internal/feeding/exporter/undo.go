package exporter

import (
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/storage/rowset"
	"github.com/larkfeed/freshet/internal/storage/store"
)

// UndoLog keeps rows that commits replace. Package undo has the only one, and describes the methods.
type UndoLog interface {
	Wants(row.Version) bool
	Record(row.Table, row.Row)
	Discard()
}

// SetUndoLog has later commits offer the rows that they replace to a log. Only the goroutine that commits may call it.
func (c *Copy) SetUndoLog(log UndoLog) { c.undo = log }

// recordReplaced comes just before a row is written. likely is the slot that Prefetch returned for it.
func (c *Copy) recordReplaced(table *rowset.Table, likely store.Slot, key row.Key) {
	if c.undo == nil || !c.undo.Wants(0) {
		return
	}
	replaced := row.Row{Key: key}
	if table.Holds(likely, key) {
		replaced = table.Row(likely)
	} else if slot, present := table.Find(key); present {
		replaced = table.Row(slot)
	}
	if c.undo.Wants(replaced.Version) {
		c.undo.Record(table.ID(), replaced)
	}
}

// checkReplaced ends a commit. Writing a row has checked the old one's checksum, which recordReplaced did not.
func (c *Copy) checkReplaced() {
	if c.undo != nil && c.Partition.Rows.Damaged() {
		c.undo.Discard()
	}
}
