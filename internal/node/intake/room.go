package intake

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/larkfeed/freshet/internal/model/partition"
)

// room is a weighted semaphore that takes no lock while nobody waits. Those who wait
// stand in one line for each model, and the lines take turns, so one model's crowd cannot keep out another's trainer.
type room struct {
	free    atomic.Int64
	waiters atomic.Int64

	mu sync.Mutex
	// lines are in the order of their turns, and none is empty.
	lines []*line
}

type line struct {
	model   partition.Model
	waiters []*waiter
}

type waiter struct {
	weight  int64
	granted chan struct{}
}

func newRoom(size int64) *room {
	r := &room{}
	r.free.Store(size)
	return r
}

// tryTake does not get ahead of those who wait.
func (r *room) tryTake(weight int64) bool { return r.waiters.Load() == 0 && r.reserve(weight) }

func (r *room) reserve(weight int64) bool {
	for free := r.free.Load(); free >= weight; free = r.free.Load() {
		if r.free.CompareAndSwap(free, free-weight) {
			return true
		}
	}
	return false
}

// take waits for room. If ctx ends first, it has taken none.
func (r *room) take(ctx context.Context, model partition.Model, weight int64) error {
	if r.tryTake(weight) {
		return nil
	}
	w := &waiter{weight: weight, granted: make(chan struct{})}
	own := r.join(model, w)
	select {
	case <-w.granted:
		return nil
	case <-ctx.Done():
		r.leave(own, w)
		return ctx.Err()
	}
}

// give frees room before it looks for waiters, and join counts its waiter before it looks for room. So one of them sees the other.
func (r *room) give(weight int64) {
	r.free.Add(weight)
	if r.waiters.Load() > 0 {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.grant()
	}
}

func (r *room) join(model partition.Model, w *waiter) *line {
	r.mu.Lock()
	defer r.mu.Unlock()
	i := slices.IndexFunc(r.lines, func(l *line) bool { return l.model == model })
	if i < 0 {
		i, r.lines = len(r.lines), append(r.lines, &line{model: model})
	}
	own := r.lines[i]
	own.waiters = append(own.waiters, w)
	r.waiters.Add(1)
	r.grant()
	return own
}

func (r *room) leave(own *line, w *waiter) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if i := slices.Index(own.waiters, w); i >= 0 {
		own.waiters = slices.Delete(own.waiters, i, i+1)
		r.lines = slices.DeleteFunc(r.lines, func(l *line) bool { return len(l.waiters) == 0 })
		r.waiters.Add(-1)
	} else { // it was granted meanwhile
		r.free.Add(w.weight)
	}
	r.grant()
}

// grant stops at the first waiter that does not fit, so that small requests cannot starve a large one.
func (r *room) grant() {
	for len(r.lines) > 0 && r.reserve(r.lines[0].waiters[0].weight) {
		served := r.lines[0]
		close(served.waiters[0].granted)
		r.waiters.Add(-1)
		served.waiters = served.waiters[1:]
		if r.lines = slices.Delete(r.lines, 0, 1); len(served.waiters) > 0 {
			r.lines = append(r.lines, served)
		}
	}
}
