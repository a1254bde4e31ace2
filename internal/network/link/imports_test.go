package link

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/larkfeed/freshet/internal/feeding/coding"
	"github.com/larkfeed/freshet/internal/model/partition"
)

func TestImportedRowsLeaveACoreAndHoldUpNothingElse(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	for cores, most := range map[int]int32{1: 1, 2: 2, 5: 4} {
		runtime.GOMAXPROCS(cores)
		synctest.Test(t, func(t *testing.T) {
			const connections = 12
			var begun atomic.Int32
			var readers sync.WaitGroup
			imports, finish := new(importCores), make(chan struct{})
			dispatch := func(imports *importCores, handle func(*coding.Decoder)) {
				d := &dispatcher{workers: newWorkers(0), ctx: context.Background(), imports: imports}
				d.Dispatch(partition.BaseModel.Copy(0), handle)
			}
			for range connections {
				readers.Go(func() { dispatch(imports, func(*coding.Decoder) { begun.Add(1); <-finish }) })
			}
			synctest.Wait()
			if begun.Load() != most {
				t.Errorf("imported rows have %d of %d cores", begun.Load(), cores)
			}
			dispatch(nil, func(*coding.Decoder) { close(finish) })
			if readers.Wait(); begun.Load() != connections {
				t.Errorf("%d of %d messages were handled", begun.Load(), connections)
			}
		})
	}
}
