package intake

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larkfeed/freshet/internal/model/partition"
)

// taking starts a call of take, and returns where its result will be.
func taking(ctx context.Context, r *room, weight int64) chan error {
	result := make(chan error, 1)
	go func() { result <- r.take(ctx, noModel, weight) }()
	synctest.Wait()
	return result
}

// Twenty trainers of base are waiting for a node that is short of CPU when the one of ads comes.
func TestAFullNodeTakesTurnsAmongModels(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const ads = partition.Model("ads")
		models := append(slices.Repeat([]partition.Model{noModel}, 20), ads)
		oneCore, served := &turns{room: newRoom(1)}, make(chan partition.Model)
		for _, model := range models {
			go func() { _ = oneCore.run(t.Context(), model, func(time.Duration) { served <- model }) }()
			synctest.Wait()
		}
		for turn := range models {
			if <-served == ads && turn > 2 {
				t.Errorf("ads waited for %d requests of base", turn)
			}
		}
	})
}

func TestAFullNodeServesStreamsInTurnAndForgetsThoseThatEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRoom(100)
		first := taking(t.Context(), r, 51)
		ending, end := context.WithCancel(t.Context())
		ended, large, small := taking(ending, r, 51), taking(t.Context(), r, 51), taking(t.Context(), r, 1)
		end()
		synctest.Wait()
		if err := <-ended; !errors.Is(err, context.Canceled) || len(large)+len(small) != 0 {
			t.Fatalf("the stream that ended got %v, and %d overtook", err, len(large)+len(small))
		}
		r.give(51)
		if err := errors.Join(<-first, <-large, <-small); err != nil {
			t.Fatal(err)
		}
		r.give(52)
		if !r.tryTake(100) {
			t.Error("some bytes were never given back")
		}
	})
}

func TestARoomIsNeverOverfullAndLosesNoWaiter(t *testing.T) {
	const size = 5
	r := newRoom(size)
	var inside atomic.Int64
	var callers sync.WaitGroup
	for i := range int64(16) {
		callers.Go(func() {
			weight, model := 1+i%3, []partition.Model{noModel, "ads"}[i%2]
			for try := range 500 {
				ctx, cancel := context.WithCancel(t.Context())
				if try%4 == 0 {
					go cancel()
				}
				if r.take(ctx, model, weight) == nil {
					if inside.Add(weight) > size {
						t.Error("it is overfull")
					}
					inside.Add(-weight)
					r.give(weight)
				}
				cancel()
			}
		})
	}
	if callers.Wait(); !r.tryTake(size) || r.tryTake(1) {
		t.Errorf("%d of %d are free at the end", r.free.Load(), size)
	}
}
