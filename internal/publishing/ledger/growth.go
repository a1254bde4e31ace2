package ledger

// A leader that is short of memory asks what a write would add before it proposes it. The answer is an estimate from the applied rows.
// It decides only when the write joins the log, so members need not agree on it.

import (
	"slices"

	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/publishing/batch"
	"github.com/larkfeed/freshet/internal/publishing/entry"
	"github.com/larkfeed/freshet/internal/publishing/undo"
)

// Growth returns about how much memory a batch would add, less what its deletes would free. That of a batch which has been applied is zero.
func (v View) Growth(b batch.Batch) int64 {
	keys := make([]row.Key, b.Len())
	for i := range keys {
		keys[i] = b.Table.Key(b.ID(i))
	}
	return int64(len(b.Values)) + v.growthBesideValues(b.Table, keys)
}

// GrowthOfRestore is Growth for the result of RestoreEntry. It passes over errors, which applying the entry reports.
func (v View) GrowthOfRestore(data []byte) (bytes int64) {
	_, parts, _ := parseRestore(data[1:])
	for _, part := range parts {
		if p, err := entry.Parse(part); err == nil {
			keys := make([]row.Key, p.Len())
			for i := range keys {
				keys[i] = p.Key(i)
			}
			bytes += int64(len(p.Values)) + v.growthBesideValues(p.Table, keys)
		}
	}
	return bytes
}

// PeakOfRollback returns the most that restoring a query's embedding rows would have added at any time, in the order of the history.
func (v View) PeakOfRollback(source undo.Source, query undo.Query) (peak int64, _ error) {
	var growth int64
	var count int
	keys := map[row.Table][]row.Key{}
	settle := func() {
		for table, some := range keys {
			growth += v.growthBesideValues(table, some)
		}
		clear(keys)
		peak = max(peak, growth)
	}
	err := source.Each(query, func(r undo.Record) {
		if r.Table.Dense() {
			return
		}
		growth += int64(len(r.Value))
		keys[r.Table] = append(keys[r.Table], r.Key)
		if count++; count%readTogether == 0 {
			settle()
		}
	})
	settle()
	return peak, err
}

// growthBesideValues counts a place for each key that has neither a row nor a tombstone, less the values that the others have now.
func (v View) growthBesideValues(id row.Table, keys []row.Key) (bytes int64) {
	l := v.ledger
	l.swapping.RLock()
	defer l.swapping.RUnlock()
	keysByCopy := make([][]row.Key, len(l.copies))
	for _, key := range keys {
		if at, ok := l.copyOfRow(id, key); ok {
			keysByCopy[at] = append(keysByCopy[at], key)
		}
	}
	for at, held := range l.copies {
		for some := range slices.Chunk(keysByCopy[at], readTogether) {
			bytes += int64(len(some)) * row.MemoryOverhead
			held.RLock()
			table := held.Partition.Rows.Existing(id)
			for i := 0; table != nil && i < len(some); i++ {
				if slot, found := table.Find(some[i]); found {
					bytes -= int64(len(table.Row(slot).Value)) + row.MemoryOverhead
				}
			}
			held.RUnlock()
		}
	}
	return bytes
}
