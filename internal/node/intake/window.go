package intake

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/larkfeed/freshet/internal/model/partition"
)

// A request costs nothing while it waits in its trainer or in a socket. Once the node has taken it, it costs memory that the collector
// must scan, and room in Raft's cache. A node that took all that it was offered would therefore get slower the more it was offered.
// So while its cores are full it takes only about what it gets through in windowTime. On any other node
// requests wait for disks or for other nodes, and a smaller window would only lower the rate.
//
// All that the node has taken stands in line for the cores with its feeds. So if those fall behind, it takes only shortWindowTime's work.
// That shortens the line and keeps the rate, which the throttle would lower.
// journal/an-origin-that-does-not-collapse.md and journal/overload-and-the-price-of-a-row.md have the figures.

const (
	// windowTime is several intervals and commits, so the window holds up nobody on a node that keeps up.
	windowTime = 500 * time.Millisecond
	// shortWindowTime is an interval and a commit, with little to spare. A short window grows back evenly, in lengthenOver.
	shortWindowTime = 100 * time.Millisecond
	lengthenOver    = time.Minute
	// A window starts at mostWindow. One that is full while the cores are not grows by windowGrowth at each tick.
	leastWindow, mostWindow = 4 << 20, 64 << 20
	windowGrowth            = 1.05
	// mostCharged is what a larger request counts for, so that one dense layer does not shut out all rows.
	mostCharged = 1 << 20
	// Answers come in bunches, so the rate of a node that stays full is averaged over steadyTime.
	steadyTime = time.Second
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

	throttle *throttle

	// The rest belongs to adjust.
	size int64
	// readings are oldest first.
	readings []windowReading
	// Since silentSince the window has had requests in it, and none has succeeded. Since fullSince it has had no room.
	silentSince, fullSince time.Duration
	// shortUntil is when a short window will have grown back.
	shortUntil time.Duration
}

type windowReading struct {
	at        time.Duration
	published int64
}

func newWindow() *window {
	return &window{room: newRoom(mostWindow), throttle: newThrottle(), size: mostWindow}
}

// enter waits until the window and the throttle have room for so many bytes, and keeps the window's until leave is called. Meanwhile the caller charges what it takes.
func (w *window) enter(ctx context.Context, model partition.Model, bytes int64) (leave func(), err error) {
	if bytes == 0 {
		return func() {}, nil
	}
	bytes = min(bytes, mostCharged)
	return w.enterPaying(ctx, model, bytes, bytes)
}

// enterPaying is enter for a caller that pays the throttle another price than its bytes.
func (w *window) enterPaying(ctx context.Context, model partition.Model, bytes, price int64) (leave func(), err error) {
	if err := w.room.take(ctx, model, bytes); err != nil {
		return nil, err
	}
	if err := w.throttle.room.take(ctx, model, price); err != nil {
		w.room.give(bytes)
		return nil, err
	}
	return func() { w.room.give(bytes) }, nil
}

// enterAtOnce is enter for a caller that has waited for as many bytes before.
func (w *window) enterAtOnce(bytes int64) (leave func()) {
	w.room.free.Add(-bytes)
	return func() { w.room.give(bytes) }
}

func (w *window) hasWaiters() bool { return w.room.waiters.Load()+w.throttle.room.waiters.Load() > 0 }

// ticket is a request's place in the window.
type ticket struct{ bytes, end int64 }

// charge counts a request that has been taken. It does not wait.
func (w *window) charge(bytes int64) ticket {
	bytes = min(bytes, mostCharged)
	w.room.free.Add(-bytes)
	return ticket{bytes: bytes, end: w.taken.Add(bytes)}
}

// settle is called when a request that has joined its queue is over.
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

// Strain is what the rest of a node tells its intake at each tick.
type Strain struct {
	// CoresAreFull says that the node is badly short of CPU.
	CoresAreFull bool
	// FeedsAreBehind says that rows are waiting for the node itself to send them, and not for a link or a relay.
	FeedsAreBehind bool
}

// adjust sizes the window. One goroutine calls it, at each tick.
func (w *window) adjust(now time.Duration, strain Strain) {
	published := w.published.Load()
	w.reopenIfSilent(now, published)
	w.readings = append(w.readings, windowReading{now, published})
	for len(w.readings) > 1 && now-w.readings[1].at >= steadyTime {
		w.readings = w.readings[1:]
	}
	rate := float64(published-w.readings[0].published) / max(now-w.readings[0].at, steadyTime).Seconds()
	feedsLackCPU := strain.CoresAreFull && strain.FeedsAreBehind
	w.throttle.adjust(now, rate, feedsLackCPU)
	if feedsLackCPU {
		w.shortUntil = now + lengthenOver
	}
	fitting := w.fitting(now, rate)

	// A node that is offered little has not shown that it is slower, and trainers that step together need the room at their next step.
	size := float64(w.size)
	isFull := w.room.free.Load() < mostCharged || w.throttle.room.waiters.Load() > 0
	if !isFull {
		w.fullSince = now
	}
	switch {
	case feedsLackCPU || strain.CoresAreFull && now-w.fullSince >= steadyTime:
		size = fitting
	case isFull && strain.CoresAreFull:
		size = max(size, fitting)
	case isFull:
		size *= windowGrowth
	}
	bounded := min(max(int64(size), leastWindow), mostWindow)
	w.room.give(bounded - w.size)
	w.size = bounded
}

// fitting returns the size that suits a node which gets through so many bytes a second.
//
// A short window has leastWindow on top. Nodes that share cores all wait equally long, so if
// their windows went by their rates alone, the one that had begun slowest would stay so.
func (w *window) fitting(now time.Duration, rate float64) float64 {
	usual, short := rate*windowTime.Seconds(), rate*shortWindowTime.Seconds()+leastWindow
	shortness := float64(max(w.shortUntil-now, 0)) / float64(lengthenOver)
	return usual - shortness*max(usual-short, 0)
}

func (w *window) reopenIfSilent(now time.Duration, published int64) {
	taken := w.taken.Load()
	if len(w.readings) == 0 || published != w.readings[len(w.readings)-1].published || w.passed.Load() == taken {
		w.silentSince = now
	} else if now-w.silentSince >= windowTime {
		w.silentSince = now
		w.pass(taken)
	}
}
