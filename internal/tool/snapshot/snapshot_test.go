package snapshot

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/tool/safetensors"
)

var (
	items      = client.Table{Name: "items", Format: client.Int8, Dimension: 2}
	towerTable = client.Table{Name: "tower", Format: client.FP16}
)

func TestACensusHandsBackMoreIDsThanItKeepsInMemory(t *testing.T) {
	const partitions, count = 5, 1000
	ids, err := newCensus(partitions)
	if err != nil {
		t.Fatal(err)
	}
	defer ids.file.Close()
	ids.limit = 70
	wanted := map[slice][]uint64{}
	for id := range uint64(count) {
		table := []client.Table{items, items, towerTable}[id%3]
		key := idOf(table).Key(id)
		s := slice{table, int(partition.Of(key, partitions))}
		wanted[s] = append(wanted[s], uint64(key))
		if err := ids.add(table, []uint64{id}); err != nil {
			t.Fatal(err)
		}
	}
	for s, keys := range wanted {
		if got, err := ids.keys(s); err != nil || !slices.Equal(got, slices.Sorted(slices.Values(keys))) {
			t.Errorf("%v: got %d keys of %d: %v", s, len(got), len(keys), err)
		}
	}
	if ids.size < 8*(count-70) {
		t.Errorf("only %d bytes were written out", ids.size)
	}
}

func sampleManifest() Manifest {
	return Manifest{Layout: layout, Partitions: 2, Tables: []string{"a"}, Pieces: []Piece{
		{Table: "a", File: pieceName("a", 0, 0), Next: 9}, {Table: "a", File: pieceName("a", 0, 1)}, {Table: "a", File: pieceName("a", 1, 0)},
	}}
}

func TestAManifestThatLostAFileIsRefused(t *testing.T) {
	for lost := range 4 {
		m := sampleManifest()
		m.Pieces = slices.Delete(m.Pieces, lost, min(lost+1, 3))
		text, _ := json.Marshal(m)
		if _, err := parseManifest(text); (err == nil) != (lost == 3) {
			t.Errorf("without file %d: %v", lost, err)
		}
	}
}

func FuzzManifest(f *testing.F) {
	text, _ := json.Marshal(sampleManifest())
	f.Add(text)
	f.Fuzz(func(t *testing.T, text []byte) {
		if m, err := parseManifest(text); err == nil && len(m.Pieces) < len(m.Tables) {
			t.Errorf("%d files for %d tables", len(m.Pieces), len(m.Tables))
		}
	})
}

func FuzzSource(f *testing.F) {
	f.Add(append(safetensors.Header{Tensors: []safetensors.Tensor{
		{Name: "items.ids", Type: "I32", Shape: []int64{1}, Bytes: 4},
		{Name: "items.weight", Type: "F16", Shape: []int64{1, 2}, Bytes: 4},
		{Name: "tower.7", Type: "F32", Shape: []int64{1}, Bytes: 4},
	}}.Encode(), "twelve bytes"...))
	f.Add(append(safetensors.Header{Tensors: []safetensors.Tensor{
		{Name: "tower.0.weight", Type: "BF16", Shape: []int64{2}, Bytes: 4},
		{Name: "tower.0.bias", Type: "F32", Shape: []int64{1}, Bytes: 4},
		{Name: "tower.count", Type: "I32", Shape: []int64{1}, Bytes: 4},
	}}.Encode(), "twelve bytes"...))
	f.Fuzz(func(t *testing.T, data []byte) {
		path := filepath.Join(t.TempDir(), "file")
		if err := os.WriteFile(path, data, 0o600); err != nil {
			t.Fatal(err)
		}
		files, err := Import{Paths: []string{path}}.survey([]client.Table{items, towerTable})
		if err != nil {
			return
		}
		for _, b := range files.sources[0].blocks {
			for _, part := range b.chunks() {
				if rows, err := part.read(); err == nil && !idOf(b.table).Fits(len(rows.Values)/len(rows.IDs)) {
					t.Errorf("%d bytes for %d rows of %v", len(rows.Values), len(rows.IDs), b.table)
				}
			}
		}
	})
}
