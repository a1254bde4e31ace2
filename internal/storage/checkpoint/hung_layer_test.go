package checkpoint

import (
	"runtime"
	"sync"
	"testing"
	"weak"

	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/storage/disk"
	"github.com/larkfeed/freshet/knownbug"
)

// hungFile begins its writes, and ends them only when it is resumed.
type hungFile struct {
	disk.File
	begin   func()
	resumed chan struct{}
}

func (f hungFile) WriteAt(bytes []byte, offset int64) (int, error) {
	f.begin()
	<-f.resumed
	return f.File.WriteAt(bytes, offset)
}

func TestADiskThatHangsKeepsNoReplacedLayerInMemory(t *testing.T) {
	if knownbug.StillFails(t, "the replaced layer is still in memory") {
		return
	}
	r := loggingRelay(t, disk.NewMemory())
	log := r.files[partition.BaseModel.Copy(0)].log.writer
	begun, resumed := make(chan struct{}), make(chan struct{})
	log.file = hungFile{log.file, sync.OnceFunc(func() { close(begun) }), resumed}
	r.stepWithLayer(0, 1<<20)
	rows := r.copy.Partition.Rows
	replaced := weak.Make(&rows.Get(rows.Existing(tower), tower.Key(0)).Value[0])
	var writes sync.WaitGroup
	r.WriteLogsWith(2*target, writes.Go)
	<-begun
	r.stepWithLayer(0, 1<<20)
	if runtime.GC(); replaced.Value() != nil {
		t.Error("the replaced layer is still in memory")
	}
	close(resumed)
	writes.Wait()
	if runtime.GC(); replaced.Value() != nil {
		t.Log("something besides the write holds it")
	}
}
