package intake

import (
	"context"
	"math"
	"sync/atomic"
	"time"

	"github.com/larkfeed/freshet/internal/model/partition"
)

// A request costs nothing while it waits in its trainer or in a socket. Once the node has taken it, it costs memory that the collector
// must scan, and room in Raft's cache. A node that took all that it was offered would therefore get slower the more it was offered.
// So it takes only about what it has lately got through in windowTime.
//
// It takes less while its feeds lack CPU. Feeds that fall behind make every row dearer, and turns.go
// cannot help them where threads wait in the kernel's queue. journal/an-origin-that-does-not-collapse.md has the figures.

const (
	// windowTime is several epochs and commits, so the window holds up nobody on a node that keeps up.
	windowTime = 300 * time.Millisecond
	// leastWindow is for a node that has been idle.
	leastWindow = 4 << 20
	// mostCharged is what a larger request counts for, so that one dense layer does not shut out all rows.
	mostCharged = 1 << 20
	// At each tick at which the window must shrink, its ceiling falls to so much of its size, and at any other it rises so much.
	// It stays above mostCharged, so that trainers are slowed and never stopped.
	ceilingFalls, ceilingRises = 0.8, 1.1
)

// window bounds the bytes that the node has taken since the newest request that it has answered.
//
// It does not count all that is unanswered, since a group that is stuck would then fill it, and hold up the others.
// For the same reason it opens again if nothing at all has been answered for windowTime.
type window struct {
	// room has size-(taken-passed) bytes, less those of the callers of enter. That may be negative.
	room *room
	// taken counts the bytes of all requests, passed is what taken was at the newest one that is over, and published counts those that succeeded.
	taken, passed, published atomic.Int64

	// The rest belongs to adjust. readings are oldest first. Since silentSince, the window has had requests in it and none has succeeded.
	size        int64
	ceiling     float64
	readings    []windowReading
	silentSince time.Duration
}

type windowReading struct {
	at        time.Duration
	published int64
}

func newWindow() *window {
	return &window{room: newRoom(leastWindow), size: leastWindow, ceiling: math.Inf(1)}
}

// enter waits until the window has room for so many bytes, and keeps that room until leave is called. Meanwhile the caller charges what it takes.
func (w *window) enter(ctx context.Context, model partition.Model, bytes int64) (leave func(), err error) {
	if bytes == 0 {
		return func() {}, nil
	}
	bytes = min(bytes, mostCharged)
	if err := w.room.take(ctx, model, bytes); err != nil {
		return nil, err
	}
	return func() { w.room.give(bytes) }, nil
}

// ticket is a request's place in the window.
type ticket struct{ bytes, end int64 }

// charge counts a request that has been taken. It does not wait.
func (w *window) charge(bytes int64) ticket {
	bytes = min(bytes, mostCharged)
	w.room.free.Add(-bytes)
	return ticket{bytes: bytes, end: w.taken.Add(bytes)}
}

// settle is called once for each ticket, when its request is over.
func (w *window) settle(t ticket, isPublished bool) {
	if isPublished {
		w.published.Add(t.bytes)
	}
	w.pass(t.end)
}

func (w *window) pass(end int64) {
	for passed := w.passed.Load(); passed < end; passed = w.passed.Load() {
		if w.passed.CompareAndSwap(passed, end) {
			w.room.give(end - passed)
			return
		}
	}
}

// adjust sizes the window. One goroutine calls it, at each tick. A commit takes up to two syncs of the log, which no shorter queue would speed up.
func (w *window) adjust(now, logSync time.Duration, mustShrink bool) {
	published, taken := w.published.Load(), w.taken.Load()
	if len(w.readings) == 0 || published != w.readings[len(w.readings)-1].published || w.passed.Load() == taken {
		w.silentSince = now
	} else if now-w.silentSince >= windowTime {
		w.silentSince = now
		w.pass(taken)
	}

	span := windowTime + 2*logSync
	w.readings = append(w.readings, windowReading{now, published})
	for len(w.readings) > 1 && now-w.readings[1].at >= span {
		w.readings = w.readings[1:]
	}
	oldest := w.readings[0]
	size := max(leastWindow, int64(float64(published-oldest.published)*float64(span)/float64(max(now-oldest.at, span))))
	if w.ceiling *= ceilingRises; mustShrink {
		w.ceiling = max(ceilingFalls*float64(w.size), mostCharged)
	}
	size = int64(min(float64(size), w.ceiling))
	w.room.give(size - w.size)
	w.size = size
}
