package regional

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/larkfeed/freshet/internal/model/clusterid"
	"github.com/larkfeed/freshet/internal/model/history"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/storage/disk"
)

// The node stopped with a frontier, and before the first mark. It then runs where nobody takes it, as in another cluster.
func TestANodeThatMeetsNobodyLeavesItsFolderAlone(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	path := t.TempDir()
	folder, err := disk.OS(path)
	must(err)
	n := openOn(t, folder)
	must(n.Cluster.Adopt(clusterid.New([16]byte{1})))
	held := n.Replica.Copy(partition.BaseModel.Copy(0))
	held.TakeHistory(history.History{}.Begin(history.Term{ID: 7}))
	held.Partition.Rows.RaiseCeiling(5)
	held.Partition.Rows.Advance(5)
	held.Partition.Changed++
	n.Cache.SaveAll()
	must(n.Close())

	n = openOn(t, folder)
	if got := n.Replica.Known()[partition.BaseModel.Copy(0)].Version; got != 5 {
		t.Fatalf("it knows of version %d, want its frontier", got)
	}
	must(n.saveKnown())
	if _, err := os.Stat(filepath.Join(path, "known")); err == nil {
		t.Error("it wrote a file, though it has learned nothing")
	}
}

func TestFilesThatCouldNotBeReadAreNamedUntilTheyAreDeleted(t *testing.T) {
	path := t.TempDir()
	folder, err := disk.OS(path)
	if err != nil {
		t.Fatal(err)
	}
	kept := filepath.Join(path, "unreadable-1-partition-0000")
	if err := os.WriteFile(kept, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	n := openOn(t, folder)
	n.saveLostRows()
	if trouble := n.troubleWithLostRows(); trouble == nil || !strings.Contains(trouble.Error(), "unreadable-*") {
		t.Errorf("its trouble is %v", trouble)
	}
	if err := os.Remove(kept); err != nil {
		t.Fatal(err)
	}
	n.saveLostRows()
	if trouble := n.troubleWithLostRows(); trouble != nil {
		t.Errorf("the file is gone, and its trouble is %v", trouble)
	}
}
