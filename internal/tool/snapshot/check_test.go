package snapshot

import (
	"io"
	"slices"
	"testing"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/storage/disk"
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
		err = disk.Replace(folder, piece.File, func(w io.Writer) error { return writePiece(w, tables[i], piece, []*freshetv1.ListResponse{page}) })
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
	oldItems, oldTower := items, tower
	oldItems.Name, oldTower.Name = "old_items", "old_tower"
	renames := map[string]string{"items.weight": "old_items.weight", "items.ids": "old_items.ids", "tower.7": "old_tower.7"}
	for name, c := range map[string]struct {
		rows    int
		renames map[string]string
		covered []client.Table
	}{
		"as exported": {1, nil, []client.Table{items, tower}},
		"empty":       {0, nil, []client.Table{items, tower}},
		"renamed":     {1, renames, []client.Table{oldItems, oldTower}},
	} {
		job := Import{Paths: []string{exportOf(t, c.rows, items, tower)}, Renames: c.renames}
		files, err := job.survey([]client.Table{items, tower, oldItems, oldTower})
		if err != nil {
			t.Fatalf("%s: %v", name, err)
		}
		if !slices.Equal(files.tables, c.covered) {
			t.Errorf("%s: it covers %v, and should cover %v", name, files.tables, c.covered)
		}
	}
}
