package exporter

import (
	"slices"

	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/storage/prefetch"
	"github.com/larkfeed/freshet/internal/storage/store"
)

// CountRows returns the number of rows that have a value, and that of tombstones.
func (c *Copy) CountRows() (rows, tombstones int) {
	c.RLock()
	defer c.RUnlock()
	rows, tombstones, _ = c.Partition.Rows.Size()
	return rows, tombstones
}

// ReadMany is Read for many keys, whose rows it asks of memory together. Commits may come between its batches.
func (c *Copy) ReadMany(id row.Table, keys []row.Key, found func(i int, r row.Row)) {
	done := 0
	for some := range slices.Chunk(keys, prefetch.Batch) {
		c.readBatch(id, some, func(i int, r row.Row) { found(done+i, r) })
		done += len(some)
	}
}

func (c *Copy) readBatch(id row.Table, keys []row.Key, found func(int, row.Row)) {
	c.RLock()
	defer c.RUnlock()
	c.readLocked(id, keys, found)
}

// readLocked reads at most prefetch.Batch rows.
func (c *Copy) readLocked(id row.Table, keys []row.Key, found func(int, row.Row)) {
	rows := c.Partition.Rows
	table := rows.Existing(id)
	var slots [prefetch.Batch]store.Slot
	if table != nil {
		table.Locate(slots[:len(keys)], keys)
		table.PrefetchRows(slots[:len(keys)])
	}
	for i, key := range keys {
		if table != nil && table.Holds(slots[i], key) {
			found(i, rows.Read(table, slots[i]))
		} else {
			found(i, rows.Get(table, key))
		}
	}
}
