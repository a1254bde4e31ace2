package store

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/larkfeed/freshet/internal/model/row"
)

func TestALoadedTableIsLikeOneThatWasWritten(t *testing.T) {
	for name, c := range map[string]struct{ rows, sharedBits int }{
		"empty": {0, 0}, "one row": {1, 0}, "even keys": {3 * splitAt, 0}, "clustered keys": {2 * splitAt, 22},
	} {
		t.Run(name, func(t *testing.T) {
			random := rand.New(rand.NewPCG(1, 1))
			m := newMirror(benchTable)
			defer m.Close()
			rowOf := func(key row.Key) row.Row {
				if key%10 == 0 {
					return row.Row{Key: key, Version: 2}
				}
				return row.Row{Key: key, Version: 1, Value: bytes.Repeat([]byte{byte(key) | 1}, benchTable.Width())}
			}
			keys := make([]row.Key, c.rows)
			for i := range keys {
				keys[i] = row.Key(random.Uint64() >> c.sharedBits)
			}
			slices.Sort(keys)
			loader := m.Load()
			var next [Slabs]uint32
			for _, key := range keys {
				if !loader.Add(rowOf(key)) {
					t.Fatalf("key %x was refused", key)
				}
				if loader.Add(rowOf(key)) {
					t.Fatalf("key %x was taken twice", key)
				}
				slab := 0
				if rowOf(key).Deleted() {
					slab = 1
				}
				m.rows[key], m.slots[key] = rowOf(key), SlotAt(slab, next[slab])
				next[slab]++
			}
			loader.Finish()
			if m.records.mappings != nil && m.records.gathered > m.records.filled() {
				t.Error("the last huge page has not been given back")
			}
			if perRow := m.index.bytes / int64(max(c.rows, 1)); name == "even keys" && perRow > 11 {
				t.Errorf("the index takes %d bytes a row", perRow)
			}
			m.check(t)
			for range splitAt {
				m.put(rowOf(row.Key(random.Uint64())))
			}
			m.check(t)
			if m.Load() != nil {
				t.Error("a table with rows can be loaded")
			}
		})
	}
}
