package store

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/larkfeed/freshet/internal/model/row"
)

var benchTable = row.NewTable("bench", row.FP16, 128)

func filled(rows int) *Table {
	table, value := NewTable(benchTable), make([]byte, benchTable.Width())
	for id := range uint64(rows) {
		table.Set(table.Insert(benchTable.Key(id)), 1, value)
	}
	return table
}

// BenchmarkLookup checks and copies out rows drawn evenly, so that most miss the processor's cache.
func BenchmarkLookup(b *testing.B) {
	for _, rows := range []int{10_000, 4_000_000} {
		table := filled(rows)
		for _, prefetched := range []bool{false, true} {
			b.Run(fmt.Sprintf("rows=%d/prefetch=%v", rows, prefetched), func(b *testing.B) {
				keys, value := make([]row.Key, 32), make([]byte, benchTable.Width())
				for b.Loop() {
					for i := range keys {
						keys[i] = benchTable.Key(rand.Uint64N(uint64(rows)))
					}
					if prefetched {
						table.Prefetch(keys)
					}
					for _, key := range keys {
						slot, _ := table.Find(key)
						if table.Intact(slot) {
							copy(value, table.Row(slot).Value)
						}
					}
				}
				b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(keys)), "ns/row")
			})
		}
		table.Close()
	}
}

func BenchmarkFill(b *testing.B) {
	const rows = 1_000_000
	for name, keyOf := range map[string]func(uint64) row.Key{
		"random":    benchTable.Key,
		"ascending": func(i uint64) row.Key { return row.Key(i * (math.MaxUint64 / rows)) },
	} {
		b.Run(name, func(b *testing.B) {
			value := make([]byte, benchTable.Width())
			for b.Loop() {
				table := NewTable(benchTable)
				for i := range uint64(rows) {
					table.Set(table.Insert(keyOf(i)), 1, value)
				}
				b.ReportMetric(float64(table.Bytes())/rows, "B/row")
				table.Close()
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*rows), "ns/row")
		})
	}
}

// BenchmarkScan reads every row in key order, as a checkpoint does.
func BenchmarkScan(b *testing.B) {
	const rows = 2_000_000
	table, value := filled(rows), make([]byte, benchTable.Width())
	defer table.Close()
	for b.Loop() {
		for slot := range table.Scan(0, math.MaxUint64) {
			if table.Intact(slot) {
				copy(value, table.Row(slot).Value)
			}
		}
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*rows), "ns/row")
}
