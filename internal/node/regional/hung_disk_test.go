package regional

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/model/clusterid"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/storage/disk"
)

// The disk hangs as the node deletes the file of a partition that it has given up.
func TestANodeTakesUpAnotherCopyWhileItsDiskHangs(t *testing.T) {
	folder := disk.NewMemory()
	n := openOf(t, folder, []partition.ID{0}, 2)
	if err := n.Cluster.Adopt(clusterid.New([16]byte{1})); err != nil {
		t.Fatal(err)
	}
	n.Cache.SaveAll()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	hung, hang := context.WithCancel(ctx)
	folder.Inject(func(_ disk.Operation, name string) error {
		if name == "partition-0000" {
			hang()
			<-ctx.Done()
		}
		return nil
	})
	var saving sync.WaitGroup
	defer saving.Wait()
	defer cancel()
	n.SetHolds(nil)
	saving.Go(func() { n.keepSaved(ctx) })
	<-hung.Done()
	n.SetHolds([]partition.ID{1})
	for ctx.Err() == nil && n.Replica.Copy(partition.BaseModel.Copy(1)) == nil {
		time.Sleep(10 * time.Millisecond)
	}
	if ctx.Err() != nil {
		t.Error("it does not hold the new partition")
	}
}
