package checkpoint

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/storage/disk"
)

func TestOnlySoManyStatesOfAPartitionAreQuarantined(t *testing.T) {
	n, folders := start(t, disk.NewMemory(), owner), map[string]disk.FS{}
	open := func(name string) (disk.FS, error) {
		if folders[name] == nil {
			folders[name] = disk.NewMemory()
		}
		return folders[name], nil
	}
	n.write(1, rows)
	for state := range 3 * maxQuarantined {
		if err := n.Quarantine(partition.BaseModel.Copy(0), fmt.Sprint(state), "", nil, n.copy, open); (err == nil) != (state < maxQuarantined) {
			t.Fatalf("state %d: %v", state, err)
		}
	}
	if len(folders) != maxQuarantined {
		t.Errorf("there are %d folders", len(folders))
	}
	if err := n.Quarantine(partition.BaseModel.Copy(0), "0", "", nil, n.copy, open); err != nil {
		t.Errorf("a state that is safe already: %v", err)
	}
	delete(folders, quarantinePrefix+"2")
	if err := n.Quarantine(partition.BaseModel.Copy(0), "new", "", nil, n.copy, open); err != nil {
		t.Errorf("after a folder was deleted: %v", err)
	}
}

func TestLostRowsThatCouldNotBeSavedAreTriedAgain(t *testing.T) {
	folder := disk.NewMemory()
	n := start(t, folder, owner)
	n.write(1, rows)
	folder.SetCapacity(4 << 10)
	if n.Keep(partition.BaseModel.Copy(0)) {
		t.Fatal("the rows are said to be saved on a full disk")
	}
	n.RemoveOutdated(0)
	folder.SetCapacity(1 << 20)
	if saved := n.Keep(partition.BaseModel.Copy(0)); !saved || start(t, folder.Clone(), owner).version(t) != 1 {
		t.Errorf("the folder lacks the rows, or Keep says so: %v", saved)
	}
}

// interruptedCopy runs a function in the middle of its save.
type interruptedCopy struct {
	Copy
	meanwhile func() error
}

func (c interruptedCopy) Save(to io.Writer) (row.Version, error) {
	if err := c.meanwhile(); err != nil {
		return 0, err
	}
	return c.Copy.Save(to)
}

// A host that was cut off returns while the operator salvages its folder, who will then delete what was salvaged.
func TestAFolderThatWasRenamedForASalvageTakesNoMoreRows(t *testing.T) {
	path := t.TempDir()
	folder, err := disk.OS(path)
	if err != nil {
		t.Fatal(err)
	}
	n := start(t, folder, owner)
	n.write(1, rows)
	open := func(name string) (disk.FS, error) { return disk.OS(filepath.Join(path, name)) }
	const first, renamed = quarantinePrefix + "1", quarantinePrefix + "1-monday"
	rename := func() error { return os.Rename(filepath.Join(path, first), filepath.Join(path, renamed)) }
	if n.Quarantine(partition.BaseModel.Copy(0), "state", "", nil, interruptedCopy{n.copy, rename}, open) == nil {
		t.Fatal("the rows count as safe, in a folder that a salvage may have read already")
	}
	if err := n.Quarantine(partition.BaseModel.Copy(0), "state", "", nil, n.copy, open); err != nil {
		t.Fatal(err)
	}
	if _, err := os.Stat(filepath.Join(path, first, fileName(partition.BaseModel.Copy(0)))); err != nil {
		t.Error(err)
	}
	if named := n.QuarantineFolders(); !slices.Equal(named, []string{first, renamed}) {
		t.Errorf("status would name %v", named)
	}
}
