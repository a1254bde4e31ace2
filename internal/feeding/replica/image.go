package replica

import (
	"bufio"
	"fmt"
	"io"
	"time"

	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/storage/rowset"
)

// A copy's image is its rows. A policy may add to it, with a Save and a Load of its own.

// Save writes an image while rows go on changing, and returns its frontier.
func (c *Copy) Save(w io.Writer) (row.Version, error) {
	defer c.KeepSlots()()
	c.Lock()
	rows := c.BeginSave()
	c.Unlock()
	return rows.SaveWith(w, c.RLocker(), c.soundHistory)
}

// KeepSlots stops rows from being moved to other slots, until release is called.
func (c *Copy) KeepSlots() (release func()) {
	c.saves.Add(1)
	return func() { c.saves.Add(-1) }
}

// BeginSave notes that an image is about to be written, and returns the rows to write.
func (c *Copy) BeginSave() *rowset.Set {
	c.upkeep.saving = c.Partition.Changed
	c.markUnrecordedTables()
	return c.Partition.Rows
}

// Load replaces the contents with an image from this node's disk, if all of it can be read.
// Call it before the node connects to any peer.
func (c *Copy) Load(_ time.Duration, from io.Reader) error {
	r := bufio.NewReaderSize(from, 64<<10)
	rows, err := rowset.Load(r)
	if err != nil {
		return err
	}
	loaded := c.NewContents(rows)
	loaded.Partition.Unverified = rows.Ceiling() > 0
	// A file that was cut short shows only at its end.
	if _, err := io.Copy(io.Discard, r); err != nil {
		loaded.Partition.Close()
		return fmt.Errorf("read the end of a partition's image: %w", err)
	}
	c.Lock()
	defer c.Unlock()
	if err := c.Replace(loaded); err != nil {
		return err
	}
	c.repairTerms() // makes the spares
	// Otherwise a tombstone would have the image written again, even on a node that nobody feeds, such as another cluster's.
	c.upkeep.durable = rows.Frontier
	return nil
}
