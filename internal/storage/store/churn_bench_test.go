package store

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/larkfeed/freshet/internal/model/row"
)

// BenchmarkChurn times a row's whole life in a table of steady size: its insert, its delete, its sweep, and its share of compacting.
func BenchmarkChurn(b *testing.B) {
	const rows, batch, batchesKept = 1_000_000, 1000, 200
	for _, slack := range []Slack{Ample, Tight} {
		b.Run(fmt.Sprint("slack=", slack), func(b *testing.B) {
			table, value := filled(rows), make([]byte, benchTable.Width())
			defer table.Close()
			live, next, version := make([]row.Key, rows), uint64(rows), table.Newest()
			for id := range live {
				live[id] = benchTable.Key(uint64(id))
			}
			var deleted []row.Key
			step := func() {
				version++
				for range batch {
					key := &live[rand.N(rows)]
					slot, _ := table.Find(*key)
					table.Set(slot, version, nil)
					deleted, *key = append(deleted, *key), benchTable.Key(next)
					table.Set(table.Insert(*key), version, value)
					next++
				}
				for ; len(deleted) > batchesKept*batch; deleted = deleted[1:] {
					slot, _ := table.Find(deleted[0])
					table.Remove(slot)
				}
				for table.Sparse(slack) {
					table.Compact(slack, func(_, _ Slot) {})
				}
			}
			for range 2 * batchesKept {
				step()
			}
			var bytes int64
			for b.Loop() {
				step()
				bytes += table.Bytes()
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*batch), "ns/row")
			b.ReportMetric(float64(bytes)/float64(b.N*rows), "bytes/row")
		})
	}
}
