package checkpoint

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/storage/disk"
)

// chattyCopy always has something to log.
type chattyCopy struct{ Copy }

func (chattyCopy) TakeLog(dst []byte) ([]byte, bool) { return append(dst, "a batch"...), true }

// A copy gathers a second or two of a fast stream for its log. If no batch is taken for longer, the log ends.
func TestTheLogsOfAShardDoNotWaitForEachOthersSyncs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const partitions, slowSync = 24, 100 * time.Millisecond
		folder := disk.NewMemory()
		c := &Cache{folder: folder, target: target, files: map[partition.CopyID]*file{}}
		for _, p := range partition.All(partitions) {
			id := partition.BaseModel.Copy(p)
			writer, err := createLog(folder, fileName(id), 1)
			if err != nil {
				t.Fatal(err)
			}
			c.files[id] = &file{copyID: id, copy: chattyCopy{}, log: logging{writer: writer}}
		}
		folder.Inject(func(operation disk.Operation, _ string) error {
			if operation == disk.Sync {
				time.Sleep(slowSync)
			}
			return nil
		})
		began := time.Now()
		c.WriteLogs(target)
		if took := time.Since(began); took > 2*slowSync {
			t.Errorf("one round took %v", took)
		}
		for id, f := range c.files {
			if f.log.writer.synced != f.log.writer.size {
				t.Errorf("the log of %v is not synced", id)
			}
		}
	})
}
