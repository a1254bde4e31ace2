package intake

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/machine/clock"
)

// It counts messages and not time, and a busy machine only makes fewer of them fit in a slice.
func TestAFeedOnAFullCoreWaitsForFewMessagesHoweverManyTrainersThereAre(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const trainers, each, perSlice = 300, 3, 5
	turns := newTurns()
	var checked atomic.Int64
	var streams sync.WaitGroup
	for range trainers {
		streams.Go(func() {
			for range each {
				_ = turns.run(t.Context(), noModel, func(began time.Duration) {
					for clock.Now() < began+turnSlice/perSlice {
					}
					checked.Add(1)
				})
			}
		})
	}
	var longestWait int64
	for seen := checked.Load(); seen < trainers*each; seen = checked.Load() {
		runtime.Gosched()
		longestWait = max(longestWait, checked.Load()-seen)
	}
	if streams.Wait(); longestWait > 10*perSlice {
		t.Errorf("the feed waited for %d messages", longestWait)
	}
}
