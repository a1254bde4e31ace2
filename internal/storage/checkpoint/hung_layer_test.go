package checkpoint

import (
	"errors"
	"runtime"
	"sync"
	"testing"
	"weak"

	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/storage/disk"
	"github.com/larkfeed/freshet/internal/storage/pinned"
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
	folder := disk.NewMemory()
	r := loggingRelay(t, folder)
	saved := recovered(t, folder.Clone())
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
	pinned.TakeBack() // as a node does while a layer cannot get room
	pinned.TakeBack()
	if runtime.GC(); replaced.Value() != nil {
		t.Error("the replaced layer is still in memory")
	}
	close(resumed)
	writes.Wait()
	if got := recovered(t, folder.Clone()); got != saved {
		t.Errorf("after the torn write version %d came back, and not %d", got, saved)
	}
}

type hungWriter struct {
	begin   func()
	resumed chan struct{}
	written int
}

func (w *hungWriter) Write(bytes []byte) (int, error) {
	if w.written += len(bytes); w.written > 512<<10 {
		w.begin()
		<-w.resumed
	}
	return len(bytes), nil
}

func TestACheckpointThatHangsKeepsNoReplacedLayerInMemory(t *testing.T) {
	r := loggingRelay(t, disk.NewMemory())
	r.stepWithLayer(0, 1<<20)
	begun, resumed, failure := make(chan struct{}), make(chan struct{}), make(chan error)
	go func() {
		_, err := r.copy.Save(&hungWriter{begin: sync.OnceFunc(func() { close(begun) }), resumed: resumed})
		failure <- err
	}()
	<-begun
	r.stepWithLayer(0, 1<<20)
	pinned.TakeBack()
	pinned.TakeBack()
	runtime.GC()
	if close(resumed); !errors.Is(<-failure, pinned.ErrTakenBack) {
		t.Error("the checkpoint still had the replaced layer")
	}
}

func TestACheckpointWhoseLayerIsTakenBackLeavesTheLastOnesLog(t *testing.T) {
	folder := disk.NewMemory()
	r := loggingRelay(t, folder)
	r.stepWithLayer(0, 1<<20)
	r.WriteLogs(2 * target)
	logged := r.version
	r.duringSave = func() {
		r.stepWithLayer(0, 1<<20)
		pinned.TakeBack()
		pinned.TakeBack()
		runtime.GC()
	}
	if !r.SaveNext(10*target) || !errors.Is(r.Trouble(), pinned.ErrTakenBack) {
		t.Fatalf("the checkpoint's trouble is %v", r.Trouble())
	}
	if got := recovered(t, folder.Clone()); got < logged {
		t.Errorf("version %d was logged, and %d came back", logged, got)
	}
	r.WriteLogs(11 * target)
	if got := recovered(t, folder.Clone()); got != r.version {
		t.Errorf("the log has not gone on: version %d of %d came back", got, r.version)
	}
}
