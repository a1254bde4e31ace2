package checkpoint

import (
	"errors"
	"io/fs"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/storage/disk"
)

// refusing is a folder of which one file cannot be opened.
type refusing struct {
	disk.FS
	name string
}

func (f refusing) Open(name string) (disk.File, error) {
	if name == f.name {
		return nil, &fs.PathError{Op: "open", Path: name, Err: syscall.EACCES}
	}
	return f.FS.Open(name)
}

func TestFilesThatCannotBeReadOutlastTheNextSave(t *testing.T) {
	for _, refused := range []string{fileName(partition.BaseModel.Copy(0)), logName(fileName(partition.BaseModel.Copy(0)))} {
		t.Run(refused, func(t *testing.T) {
			folder := disk.NewMemory()
			r := startRelay(t, folder)
			r.step()
			r.checkpoint(target)
			r.step()
			r.step()
			r.finishLog(r.files[partition.BaseModel.Copy(0)])

			folder = folder.Clone()
			restarted := start(t, refusing{folder, refused}, owner)
			restarted.write(1000, rows)
			restarted.SaveAll()

			// What the documents tell an operator to do.
			salvaged := folder.Clone()
			names, _ := salvaged.List()
			for _, name := range names {
				if plain, quarantined := strings.CutPrefix(name, "unreadable-1-"); quarantined {
					if err := salvaged.Rename(name, plain); err != nil {
						t.Fatal(err)
					}
				}
			}
			if got := start(t, salvaged, owner).copy.Partition.Rows.Frontier; got != r.version {
				t.Fatalf("the folder had version %d, and %v give version %d", r.version, names, got)
			}
			if got := recovered(t, salvaged.Clone()); got != r.version {
				t.Errorf("the rows are of version %d, want %d", got, r.version)
			}
		})
	}
}

func TestADiskThatNeverReadsKeepsOnlyAFewFiles(t *testing.T) {
	folder := disk.NewMemory()
	for range 2 * maxQuarantined {
		folder = folder.Clone()
		n := start(t, refusing{folder, fileName(partition.BaseModel.Copy(0))}, owner)
		n.write(1, 1)
		n.SaveAll()
	}
	names, _ := folder.List()
	if kept := strings.Count(strings.Join(names, " "), "unreadable-"); kept != maxQuarantined {
		t.Errorf("the folder holds %v", names)
	}
}

// stumbling is a folder of which one file can be opened, and not read.
type stumbling refusing

func (f stumbling) Open(name string) (disk.File, error) {
	file, err := f.FS.Open(name)
	if err == nil && name == f.name {
		return failingReads{file, name}, nil
	}
	return file, err
}

type failingReads struct {
	disk.File
	name string
}

func (f failingReads) Read([]byte) (int, error) {
	return 0, &fs.PathError{Op: "read", Path: f.name, Err: syscall.EIO}
}

func TestALogWhoseHeaderCannotBeReadIsNotTakenForNone(t *testing.T) {
	folder := disk.NewMemory()
	r := startRelay(t, folder)
	r.step()
	r.checkpoint(target)
	r.step()
	r.finishLog(r.files[partition.BaseModel.Copy(0)])

	failing := stumbling{folder.Clone(), logName(fileName(partition.BaseModel.Copy(0)))}
	if err := ReplayPartition(failing, partition.BaseModel.Copy(0), func([]byte) error { return nil }); !errors.Is(err, syscall.EIO) {
		t.Errorf("a salvage of the log ends with %v", err)
	}
	start(t, failing, owner)
	if names, _ := failing.List(); !slices.Contains(names, "unreadable-1-"+failing.name) {
		t.Errorf("the folder holds %v", names)
	}
}
