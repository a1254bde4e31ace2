package regional

import (
	"context"
	"sync"
	"testing"
	"time"
)

// Each sync ends only once all have begun.
func TestTheLogsOfAShardDoNotWaitForEachOthersSyncs(t *testing.T) {
	const partitions = 24
	ctx, stop := context.WithTimeout(t.Context(), 20*time.Second)
	defer stop()
	var begun sync.WaitGroup
	begun.Add(partitions)
	go func() { begun.Wait(); stop() }()
	keepLogsWritten(ctx, func(_ time.Duration, run func(sync func())) bool {
		for i := 0; i < partitions && ctx.Err() == nil; i++ {
			run(func() { begun.Done(); <-ctx.Done() })
		}
		return false
	})
	if ctx.Err() != context.Canceled {
		t.Error("a sync waited for another")
	}
}
