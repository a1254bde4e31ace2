package regional

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/larkfeed/freshet/internal/model/clusterid"
	"github.com/larkfeed/freshet/internal/model/history"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/storage/disk"
)

// The origin lacks the rows of a partition that is no longer the relay's. At first the disk cannot quarantine them.
func TestARelayGivesUpNoPartitionBeforeItHasQuarantinedIt(t *testing.T) {
	for name, restarts := range map[string]bool{"running": false, "restarted": true} {
		t.Run(name, func(t *testing.T) {
			path := t.TempDir()
			must := func(err error) {
				t.Helper()
				if err != nil {
					t.Fatal(err)
				}
			}
			has := func(name string) bool { _, err := os.Stat(filepath.Join(path, name)); return err == nil }
			folder, err := disk.OS(path)
			must(err)
			n := openOn(t, folder)
			must(n.Cluster.Adopt(clusterid.New([16]byte{1})))
			held := n.Replica.Copy(partition.BaseModel.Copy(0))
			held.TakeHistory(history.History{}.Begin(history.Term{ID: 7}))
			held.Partition.Rows.RaiseCeiling(5)
			held.Partition.Changed++
			n.Cache.SaveAll()
			n.SetHolds(nil)
			if restarts {
				must(n.Close())
				n = openHolding(t, folder, nil)
			}
			relay := n.Replica.Copy(partition.BaseModel.Copy(0))
			if relay == nil {
				t.Fatal("its rows were not loaded, so nothing will set them aside")
			}
			relay.AskToQuarantine(7)
			turn := func() {
				n.saveLostRows()
				n.adjustCopies(func(partition.CopyID) {})
			}

			obstacle := filepath.Join(path, "set-aside-1")
			must(os.WriteFile(obstacle, nil, 0o600))
			if turn(); !has("partition-0000") {
				t.Fatal("the last copy was deleted")
			}
			must(os.Remove(obstacle))
			if turn(); !has("set-aside-1/partition-0000") || has("partition-0000") || n.Replica.Copy(partition.BaseModel.Copy(0)) != nil {
				t.Error("once the disk works, the rows should be set aside, and the partition given up")
			}
		})
	}
}
