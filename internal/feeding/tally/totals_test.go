package tally

import (
	"fmt"
	"testing"

	"github.com/larkfeed/freshet/internal/model/row"
)

// BenchmarkTotals measures what counting costs a publish or a block, and a lookup of so many tables.
func BenchmarkTotals(b *testing.B) {
	var totals Totals
	tables := make([]row.Table, 1000)
	for i := range tables {
		tables[i] = row.Table(i)
	}
	b.Run("Add", func(b *testing.B) {
		for i := 0; b.Loop(); i++ {
			totals.Add(Subject{Site: "europe", Table: tables[i%len(tables)]}, Total{Count: 1, Sum: 4096})
		}
	})
	for _, count := range []int{1, 100} {
		b.Run(fmt.Sprint("AddAll/", count), func(b *testing.B) {
			more := make([]Total, count)
			for b.Loop() {
				totals.AddAll(tables[:count], more)
			}
		})
	}
}
