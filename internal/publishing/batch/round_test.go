package batch

import (
	"testing"

	"github.com/larkfeed/freshet/internal/model/grid"
	"github.com/larkfeed/freshet/internal/model/row"
)

func TestABitThatFlipsInARoundedBatchBeforeItIsSplitIsNoticed(t *testing.T) {
	b, err := Batch{Table: row.NewTable("items", row.FP16, 2), IDs: []uint64{1, 2}}.WithWeights([]float32{1, 2, 3, 4}, grid.Grid{})
	if err != nil || !b.AsRounded() {
		t.Fatalf("an intact batch fails: %v", err)
	}
	if b.Values[0] ^= 1; b.AsRounded() {
		t.Error("a damaged batch passes")
	}
}
