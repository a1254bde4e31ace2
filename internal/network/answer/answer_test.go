package answer

import (
	"testing"

	"github.com/larkfeed/freshet/internal/model/row"
)

// BenchmarkSum is what a row of 256 bytes adds to an answer.
func BenchmarkSum(b *testing.B) {
	var sum Sum
	table, r := row.NewTable("items", row.FP16, 128), row.Row{Key: 1, Version: 1, Value: make([]byte, 256)}
	for b.Loop() {
		sum.Add(table, r)
	}
}
