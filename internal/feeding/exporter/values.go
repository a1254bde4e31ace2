package exporter

import (
	"slices"

	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/storage/prefetch"
	"github.com/larkfeed/freshet/internal/storage/store"
)

// ReadMany is Read for many keys, whose rows it asks of memory together. Commits may come between its batches.
func (c *Copy) ReadMany(id row.Table, keys []row.Key, found func(i int, r row.Row)) {
	done := 0
	next := func(r row.Row) {
		found(done, r)
		done++
	}
	for some := range slices.Chunk(keys, prefetch.Batch) {
		c.readBatch(id, some, next)
	}
}

func (c *Copy) readBatch(id row.Table, keys []row.Key, next func(row.Row)) {
	c.RLock()
	defer c.RUnlock()
	rows := c.Partition.Rows
	table := rows.Existing(id)
	var slots [prefetch.Batch]store.Slot
	if table != nil {
		table.Locate(slots[:len(keys)], keys)
		table.PrefetchRows(slots[:len(keys)])
	}
	for i, key := range keys {
		if table != nil && table.Holds(slots[i], key) {
			next(rows.Read(table, slots[i]))
		} else {
			next(rows.Get(table, key))
		}
	}
}
