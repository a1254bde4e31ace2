package ledger

import (
	"bytes"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/publishing/batch"
	"github.com/larkfeed/freshet/internal/publishing/entry"
)

// publishNumbered publishes rows that each have a value of their own, and returns their keys and the entry too.
func (f fixture) publishNumbered(count uint64) (rows batch.Batch, keys []row.Key, data []byte) {
	rows.Table = table
	for id := range count {
		rows.IDs = append(rows.IDs, id)
		rows.Values = append(rows.Values, byte(id), 0, byte(id>>8), 0)
		keys = append(keys, table.Key(id))
	}
	data, err := entry.EncodePublish(noon, entry.Stamp{}, rows, shape, 0)
	if err == nil {
		_, err = f.Apply(0, data)
	}
	if err != nil {
		f.t.Fatal(err)
	}
	return rows, keys, data
}

func TestALargeReadFindsEachRowOnceUnderItsOwnNumber(t *testing.T) {
	f := newFixture(t)
	rows, keys, _ := f.publishNumbered(8 * readTogether)
	seen := map[int]bool{}
	sound := f.View().Read(table, keys, func(i int, r row.Row) {
		if seen[i] || !bytes.Equal(r.Value, rows.Value(i)) {
			t.Errorf("row %d is %x; it was found before: %t", i, r.Value, seen[i])
		}
		seen[i] = true
	})
	if !sound || len(seen) != len(keys) {
		t.Errorf("%d rows of %d were found; the read was sound: %t", len(seen), len(keys), sound)
	}
	if f.View().Read(table, keys, func(i int, r row.Row) {
		if i == len(keys)/2 {
			r.Value[0] ^= 1
		}
	}) {
		t.Error("a row flipped while it was read, and the read passed")
	}
}

// BenchmarkReadBesidePublishes reads as an import does, while its other chunks are applied.
func BenchmarkReadBesidePublishes(b *testing.B) {
	f := newFixture(b)
	_, keys, data := f.publishNumbered(2000)
	var done atomic.Bool
	var applying sync.WaitGroup
	applying.Go(func() {
		for !done.Load() {
			if _, err := f.Apply(0, data); err != nil {
				b.Error(err)
				return
			}
		}
	})
	for b.Loop() {
		if !f.View().Read(table, keys, func(int, row.Row) {}) {
			b.Error("the read failed")
		}
	}
	done.Store(true)
	applying.Wait()
}
