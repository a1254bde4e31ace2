package snapshot

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/storage/disk"
	"github.com/larkfeed/freshet/internal/tool/safetensors"
)

// exportOf writes a snapshot of one partition, in which each table has the row 7 or no rows.
func exportOf(t *testing.T, rows int, tables ...client.Table) (path string) {
	path = t.TempDir()
	folder, err := disk.OS(path)
	manifest := Manifest{Layout: layout, Partitions: 1}
	for i := 0; i < len(tables) && err == nil; i++ {
		piece := Piece{File: pieceName(tables[i].Name, 0, 0), Table: tables[i].Name, Rows: rows}
		page := &freshetv1.ListResponse{Ids: []uint64{7}[:rows], Versions: []uint64{1}[:rows], Values: make([]byte, rows*items.Width())}
		manifest.Tables, manifest.Pieces = append(manifest.Tables, piece.Table), append(manifest.Pieces, piece)
		err = disk.Replace(folder, piece.File, func(w io.Writer) error {
			return (Export{}).writePiece(w, tables[i], piece, []*freshetv1.ListResponse{page})
		})
	}
	if err == nil {
		err = manifest.write(folder)
	}
	if err != nil {
		t.Fatal(err)
	}
	return path
}

// An import of a whole snapshot deletes the other rows of each table that it covers.
func TestASnapshotCoversTheTablesThatItsRowsGoTo(t *testing.T) {
	oldItems, oldTower := items, towerTable
	oldItems.Name, oldTower.Name = "old_items", "old_tower"
	renames := map[string]string{"items.weight": "old_items.weight", "items.ids": "old_items.ids", "tower.7": "old_tower.7"}
	for name, c := range map[string]struct {
		rows    int
		renames map[string]string
		covered []client.Table
	}{
		"as exported": {1, nil, []client.Table{items, towerTable}},
		"empty":       {0, nil, []client.Table{items, towerTable}},
		"renamed":     {1, renames, []client.Table{oldItems, oldTower}},
	} {
		job := Import{Paths: []string{exportOf(t, c.rows, items, towerTable)}, Renames: c.renames}
		files, err := job.survey([]client.Table{items, towerTable, oldItems, oldTower})
		if err != nil {
			t.Fatalf("%s: %v", name, err)
		}
		if !slices.Equal(files.tables, c.covered) {
			t.Errorf("%s: it covers %v, and should cover %v", name, files.tables, c.covered)
		}
	}
}

// stateDict writes a file of tensors that each have two F32 weights.
func stateDict(t *testing.T, names ...string) (path string) {
	var header safetensors.Header
	for _, name := range names {
		header.Tensors = append(header.Tensors, safetensors.Tensor{Name: name, Type: "F32", Shape: []int64{1, 2}, Bytes: 8})
	}
	path = filepath.Join(t.TempDir(), "model"+suffix)
	if err := os.WriteFile(path, append(header.Encode(), make([]byte, 8*len(names))...), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestAnEmbeddingWithATableIsNoPartOfTheModuleAroundIt(t *testing.T) {
	nested := client.Table{Name: "tower.users", Format: client.FP32, Dimension: 2}
	for _, chosen := range [][]string{nil, {"tower"}} {
		job := Import{Paths: []string{stateDict(t, "tower.0.weight", "tower.users.weight")}, Tables: chosen}
		files, err := job.survey([]client.Table{towerTable, nested})
		if err != nil {
			t.Fatal(err)
		}
		for _, b := range files.sources[0].blocks {
			if b.table == towerTable && len(b.module) != 1 {
				t.Errorf("with --table %v the layer is made of %v", chosen, b.module)
			}
		}
	}
}

func TestRenamesThatWouldPutRowsInTheWrongPlaceAreRefused(t *testing.T) {
	oldItems := items
	oldItems.Name = "old_items"
	folder := exportOf(t, 1, items)
	for why, job := range map[string]Import{
		// It would roll the live table back.
		"no tensor item.": {Paths: []string{folder}, Renames: map[string]string{"item.weight": "old_items.weight", "item.ids": "old_items.ids"}},
		// The row 7 would be written over the row 0.
		"without items.ids": {
			Paths:  []string{filepath.Join(folder, pieceName("items", 0, 0))},
			Tables: []string{"old_items"}, Renames: map[string]string{"items.weight": "old_items.weight"},
		},
	} {
		if _, err := job.survey([]client.Table{items, oldItems}); err == nil || !strings.Contains(err.Error(), why) {
			t.Errorf("want a refusal with %q: %v", why, err)
		}
	}
}

func TestALayerThatIsRenamedAloneIsNotDeletedFromItsTable(t *testing.T) {
	oldTower, path := client.Table{Name: "old_tower", Format: towerTable.Format}, t.TempDir()
	piece := Piece{File: pieceName("tower", 0, 0), Table: "tower", Rows: 2}
	layers := []*freshetv1.ListResponse{
		{Ids: []uint64{7}, Versions: []uint64{1}, Values: make([]byte, 2)}, {Ids: []uint64{8}, Versions: []uint64{1}, Values: make([]byte, 2)},
	}
	folder, err := disk.OS(path)
	if err == nil {
		manifest := Manifest{Layout: layout, Partitions: 1, Tables: []string{"tower"}, Pieces: []Piece{piece}}
		err = errors.Join(manifest.write(folder), disk.Replace(folder, piece.File, func(w io.Writer) error { return (Export{}).writePiece(w, towerTable, piece, layers) }))
	}
	if err != nil {
		t.Fatal(err)
	}
	job := Import{Paths: []string{path}, Renames: map[string]string{"tower.7": "old_tower.7"}}
	if _, err := job.survey([]client.Table{towerTable, oldTower}); err == nil || !strings.Contains(err.Error(), "would be deleted") {
		t.Errorf("want a refusal: %v", err)
	}
}

func TestOneTableOfASnapshotCanBeRestoredBesideTheLiveOnes(t *testing.T) {
	oldItems := items
	oldItems.Name = "old_items"
	job := Import{
		Paths: []string{exportOf(t, 1, items, towerTable)}, Tables: []string{"old_items"},
		Renames: map[string]string{"items.weight": "old_items.weight", "items.ids": "old_items.ids"},
	}
	if files, err := job.survey([]client.Table{items, towerTable, oldItems}); err != nil || !slices.Equal(files.tables, []client.Table{oldItems}) {
		t.Errorf("it covers %v: %v", files, err)
	}
}

func TestATableNamedLikeAnExportedTensorDoesNotTakeIt(t *testing.T) {
	for _, name := range []string{"tower.7", "items.ids", "items.weight"} {
		lookalike := items
		lookalike.Name = name
		files, err := Import{Paths: []string{exportOf(t, 1, items, towerTable)}}.survey([]client.Table{items, towerTable, lookalike})
		if err != nil || !slices.Equal(files.tables, []client.Table{items, towerTable}) {
			t.Errorf("beside a table %s the snapshot covers %v: %v", name, files, err)
		}
	}
}

// A dropped table stays in the configuration for good, and so is in every later snapshot.
func TestADroppedTableDoesNotStopARollback(t *testing.T) {
	dropped := items
	dropped.Retired = true
	if files, err := (Import{Paths: []string{exportOf(t, 0, dropped, towerTable)}}).survey([]client.Table{dropped, towerTable}); err != nil || !slices.Equal(files.tables, []client.Table{towerTable}) {
		t.Errorf("the snapshot covers %v: %v", files, err)
	}
	if _, err := (Import{Paths: []string{exportOf(t, 1, dropped, towerTable)}}).survey([]client.Table{dropped, towerTable}); err == nil {
		t.Error("rows of a retired table were passed over in silence")
	}
}

// asEarlierFreshet takes out of a snapshot's files what an earlier version of Freshet did not write.
func asEarlierFreshet(t *testing.T, folder string) {
	paths, _ := filepath.Glob(filepath.Join(folder, "*"+suffix))
	for _, path := range paths {
		data, _ := os.ReadFile(path)
		header, err := safetensors.Read(bytes.NewReader(data), int64(len(data)))
		if err == nil {
			delete(header.Metadata, headerChecksumKey)
			err = os.WriteFile(path, append(header.Encode(), data[header.Tensors[0].Offset:]...), 0o600)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
}

func TestASnapshotThatMayBeAnOldSalvageIsNotTakenForTheWholeModel(t *testing.T) {
	path := exportOf(t, 1, items)
	asEarlierFreshet(t, path)
	for others, refused := range map[Others]bool{Auto: true, Keep: false, Delete: false} {
		files, err := Import{Paths: []string{path}, Others: others}.survey([]client.Table{items})
		if err == nil {
			err = files.sources[0].verify()
		}
		if (err != nil) != refused || refused && !strings.Contains(err.Error(), "earlier version of Freshet") {
			t.Errorf("--others %s: %v", others, err)
		}
	}
}
