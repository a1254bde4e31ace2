package ledger

import (
	"bytes"
	"slices"
	"testing"

	"github.com/larkfeed/freshet/internal/model/grid"
	"github.com/larkfeed/freshet/internal/publishing/precision"
)

func TestGridsOutlastAnImage(t *testing.T) {
	f := newFixture(t)
	records := []precision.Record{{Table: table, Grid: grid.Grid{Step: 0x1p-11, FinerShare: 0.25}, Coarsest: 0x1p-9}}
	entry, err := GridsEntry(records)
	if err != nil {
		t.Fatal(err)
	}
	if version, err := f.Apply(0, entry); version != 0 || err != nil {
		t.Fatalf("got version %d and %v", version, err)
	}
	var image bytes.Buffer
	if err := f.Freeze().Save(&image); err != nil {
		t.Fatal(err)
	}
	loaded := newFixture(t)
	if err := loaded.Load(0, &image); err != nil || !slices.Equal(loaded.Grids(), records) {
		t.Errorf("got %v and %v, want %v", loaded.Grids(), err, records)
	}
}
