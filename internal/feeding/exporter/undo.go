package exporter

import (
	"github.com/larkfeed/freshet/internal/model/row"
)

// UndoLog keeps rows that commits replace. Package undo has the only one, and describes the methods.
type UndoLog interface {
	Wants(row.Version) bool
	Record(row.Table, row.Row)
	Discard()
}

// SetUndoLog has later commits offer the rows that they replace to a log. Only the goroutine that commits may call it.
func (c *Copy) SetUndoLog(log UndoLog) { c.undo = log }

// checkReplaced ends a commit. If the rows are damaged, so may be one that was recorded.
func (c *Copy) checkReplaced() {
	if c.undo != nil && c.Partition.Rows.Damaged() {
		c.undo.Discard()
	}
}

// Standing is how a row stands at the origin.
type Standing struct {
	Version row.Version
	Deleted bool
	// Pending counts the regions for which its value is waiting to be sent, and Sent those that may have had the change that was asked about.
	Pending, Sent int
}

// Standings returns one for each of a few keys, each with the version of one of its changes. They must not be used if the copy is Damaged afterwards.
func (c *Copy) Standings(table row.Table, keys []row.Key, changes []row.Version) []Standing {
	standings := make([]Standing, len(keys))
	c.Lock()
	defer c.Unlock()
	rows := c.Partition.Rows
	for i, key := range keys {
		present := rows.Get(rows.Existing(table), key)
		standings[i] = Standing{Version: present.Version, Deleted: present.Deleted()}
		for _, region := range c.Regions {
			if _, pending := region.Feed.IsPending(table, key); pending {
				standings[i].Pending++
			}
			if !region.Feed.LacksChange(table, key, changes[i]) {
				standings[i].Sent++
			}
		}
	}
	return standings
}
