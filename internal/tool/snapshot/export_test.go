package snapshot

import (
	"bytes"
	"context"
	"maps"
	"os"
	"path/filepath"
	"testing"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/network/answer"
	"github.com/larkfeed/freshet/internal/storage/disk"
)

// threeRows is a source of one partition, with one row on each page.
type threeRows struct{}

func (threeRows) Fingerprint() string { return "test" }
func (threeRows) ClusterID() string   { return "" }
func (threeRows) Partitions() int     { return 1 }

func (threeRows) ConfirmedTables(context.Context) ([]client.Table, error) {
	return []client.Table{items}, nil
}

func (threeRows) List(_ context.Context, request *freshetv1.ListRequest) (*freshetv1.ListResponse, error) {
	page := &freshetv1.ListResponse{
		Ids: []uint64{request.From}, Versions: []uint64{5}, Values: make([]byte, items.Width()), Next: (request.From + 1) % 3, AsOf: 5,
	}
	var sum answer.Sum
	table := row.NewTable(items.Name, row.Format(items.Format), items.Dimension)
	sum.Add(table, row.Row{Key: table.Key(request.From), Version: 5, Value: page.Values})
	page.Checksum = sum.OfList(request, page)
	return page, nil
}

func TestAnExportThatGoesOnOverADamagedFileIsWhole(t *testing.T) {
	path := t.TempDir()
	folder, err := disk.OS(path)
	if err != nil {
		t.Fatal(err)
	}
	export := func() (map[string][]byte, error) {
		_, err := Export{Origin: threeRows{}, Folder: unsynced{folder}, FileBytes: 1, Progress: &Progress{}}.Run(t.Context())
		names, _ := folder.List()
		files := map[string][]byte{}
		for _, name := range names {
			files[name], _ = os.ReadFile(filepath.Join(path, name))
		}
		return files, err
	}
	whole, err := export()
	if err != nil || len(whole) != 4 {
		t.Fatalf("%d files: %v", len(whole), err)
	}
	victim, refused := pieceName(items.Name, 0, 1), 0
	for at := range whole[victim] {
		damaged := bytes.Clone(whole[victim])
		damaged[at] ^= 1 // which turns a digit into another
		_ = folder.Remove(manifestName)
		_ = folder.Remove(pieceName(items.Name, 0, 2))
		if err := os.WriteFile(filepath.Join(path, victim), damaged, 0o600); err != nil {
			t.Fatal(err)
		}
		if got, err := export(); err != nil {
			refused++
		} else if !maps.EqualFunc(got, whole, bytes.Equal) && !bytes.Equal(bytes.TrimSpace(whole[victim][at:at+1]), nil) {
			t.Fatalf("the export succeeded with damage at byte %d of %q", at, damaged)
		}
	}
	if refused > 0 {
		t.Errorf("%d exports failed, and could have written the file again", refused)
	}
}

// unsynced spares the test some thousands of fsyncs.
type unsynced struct{ disk.FS }

type unsyncedFile struct{ disk.File }

func (unsynced) SyncFolder() error { return nil }
func (unsyncedFile) Sync() error   { return nil }

func (f unsynced) Create(name string) (disk.File, error) {
	file, err := f.FS.Create(name)
	return unsyncedFile{file}, err
}

// failingOnce is a store that cannot say, the first time, whether it has the manifest.
type failingOnce struct {
	disk.FS
	failed *bool
}

func (f failingOnce) Open(name string) (disk.File, error) {
	if name == manifestName && !*f.failed {
		*f.failed = true
		return nil, os.ErrDeadlineExceeded
	}
	return f.FS.Open(name)
}

func TestAnErrorDoesNotPassAnOldExportOffAsNew(t *testing.T) {
	folder, err := disk.OS(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	export := Export{Origin: threeRows{}, Folder: folder, Progress: &Progress{}}
	if _, err := export.Run(t.Context()); err != nil {
		t.Fatal(err)
	}
	export.Folder = failingOnce{folder, new(false)}
	if _, err := export.Run(t.Context()); err == nil {
		t.Error("a second export into the folder succeeded")
	}
}
