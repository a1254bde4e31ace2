package checkpoint

import (
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/storage/disk"
)

func TestABusyLayersLogStaysWithinAFewTimesItsSize(t *testing.T) {
	const size = 8 << 20
	folder := disk.NewMemory()
	r := loggingRelay(t, folder)
	log := &r.files[partition.BaseModel.Copy(0)].log
	now := target
	for range 10 {
		now += 250 * time.Millisecond
		r.stepWithLayer(0, size)
		r.WriteLogs(now)
		if r.SaveNext(now); log.writer.size > 4*size {
			t.Fatalf("a layer of %d MB has a log of %d", size>>20, log.writer.size>>20)
		}
	}
	if got := recovered(t, folder.Clone()); got != r.version {
		t.Errorf("version %d of %d came back", got, r.version)
	}
}

func TestOnlyALogThatIsLargeAndFarBeyondItsRowsCutsTheRestShort(t *testing.T) {
	for _, each := range []struct {
		held, logged int64
		due          bool
	}{{1 << 10, 8 << 20, false}, {1 << 30, 1 << 30, false}, {1 << 10, 32 << 20, true}, {1 << 30, 3 << 30, true}} {
		partition := standing{ready: true, logging: true, changed: each.logged, held: each.held, logged: each.logged}
		if due := new(schedule).urgency(time.Second, 10*time.Minute, partition) >= 1; due != each.due {
			t.Errorf("with %d bytes of rows and %d of log, that a checkpoint is due is %v", each.held, each.logged, due)
		}
	}
}
