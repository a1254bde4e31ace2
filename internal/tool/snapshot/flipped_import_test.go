package snapshot

import (
	"context"
	"errors"
	"os"
	"testing"

	"github.com/larkfeed/freshet/client"
)

// checkedExport has one row of zeros.
func checkedExport(t *testing.T) *contents {
	files, err := Import{Paths: []string{exportOf(t, 1, items)}}.survey([]client.Table{items})
	if err == nil {
		err = files.eachChunk(t.Context(), &Progress{}, (*source).verify, func(context.Context, fileRows) error { return nil })
	}
	if err != nil {
		t.Fatal(err)
	}
	return files
}

func TestAnImportTakesNoRowThatFlippedInItsFileAfterTheCheck(t *testing.T) {
	files := checkedExport(t)
	s := files.sources[0]
	data, err := os.ReadFile(s.path)
	if err != nil {
		t.Fatal(err)
	}
	info, err := os.Stat(s.path)
	if err != nil {
		t.Fatal(err)
	}
	data[s.blocks[0].weights.shards[0].Offset] ^= 1
	if err := errors.Join(os.WriteFile(s.path, data, 0o600), os.Chtimes(s.path, info.ModTime(), info.ModTime())); err != nil {
		t.Fatal(err)
	}
	err = files.eachChunk(t.Context(), &Progress{}, func(*source) error { return nil }, func(context.Context, fileRows) error { return nil })
	if !errors.Is(err, errRotted) {
		t.Errorf("the second read ended with %v", err)
	}
}

// The bit flips while the import asks the origin for its own rows.
func TestAnImportPublishesNoRowThatFlippedInItsMemory(t *testing.T) {
	_ = checkedExport(t).eachChunk(t.Context(), &Progress{}, func(*source) error { return nil }, func(_ context.Context, rows fileRows) error {
		rows.Values[0] ^= 1
		if batch, _ := rows.differing(make([]client.PublishedRow, 1), client.Grid{}); len(batch.Values) > 0 && batch.Values[0] != 0 {
			t.Errorf("%v would be published", batch.Values)
		}
		return nil
	})
}
