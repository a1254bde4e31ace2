package store

import (
	"slices"
	"testing"

	"github.com/larkfeed/freshet/internal/model/row"
)

// newStampedTable has so many rows that were set at count 0, and returns the stamp that later ones get.
func newStampedTable(tb testing.TB, rows uint64) (*Table, *Stamp) {
	table, current := NewTable(row.NewTable("items", row.FP16, 128)), new(StampOf(0))
	tb.Cleanup(table.Close)
	table.StampWith(current)
	value := make([]byte, table.ID().Width())
	for id := range rows {
		table.Set(table.Insert(table.ID().Key(id)), 1, value)
	}
	return table, current
}

func (t *Table) keysStamped(wanted Stamps) (keys []row.Key) {
	for slot := range t.ScanStamped(0, wanted) {
		if t.Stamped(slot, wanted) {
			keys = append(keys, t.Row(slot).Key)
		}
	}
	return keys
}

func TestAScanOfStampsFindsEveryWriteAndDeleteThoughRowsMove(t *testing.T) {
	const rows = 30_000
	table, current := newStampedTable(t, rows)
	*current = StampOf(1)
	var changed []row.Key
	for id := range uint64(rows) {
		key := table.ID().Key(id)
		switch slot, _ := table.Find(key); {
		case id < rows/2:
			table.Remove(slot)
		case id%7 == 0:
			table.Set(slot, 2, nil)
			changed = append(changed, key)
		}
	}
	reused := table.ID().Key(rows)
	table.Set(table.Insert(reused), 2, make([]byte, table.ID().Width()))
	for table.Sparse(Ample) {
		table.Compact(Ample, func(_, _ Slot) {})
	}
	if want := slices.Sorted(slices.Values(append(changed, reused))); !slices.Equal(table.keysStamped(StampsOf(1, 1)), want) {
		t.Errorf("it finds %d rows, and %d have changed", len(table.keysStamped(StampsOf(1, 1))), len(want))
	}
}

func TestAFlippedBitInAStampHidesNoRow(t *testing.T) {
	for count := range uint32(2 * StampCycle) {
		for bit := range 8 {
			if only := StampsOf(count, count); !only.Has(StampOf(count)) || !only.Has(StampOf(count)^1<<bit) || only.Has(StampOf(count+1)) {
				t.Fatalf("count %d, bit %d", count, bit)
			}
		}
	}
}

func TestStampsAreCounted(t *testing.T) {
	const rows = 10_000
	table, _ := newStampedTable(t, rows)
	with := table.Bytes()
	if table.records.stamps = nil; with-table.Bytes() < rows {
		t.Errorf("they count for %d bytes", with-table.Bytes())
	}
}

// BenchmarkScanStamped passes over the rows of a table of which none has changed.
func BenchmarkScanStamped(b *testing.B) {
	const rows = 13_000_000 // one partition of 36, of a shard of 488 million
	table, _ := newStampedTable(b, rows)
	for b.Loop() {
		for slot := range table.ScanStamped(0, StampsOf(1, 1)) {
			table.Intact(slot)
		}
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N)/rows, "ns/row")
}
