package link

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/coding"
	"github.com/larkfeed/freshet/internal/machine/background"
	"github.com/larkfeed/freshet/internal/machine/clock"
	"github.com/larkfeed/freshet/internal/model/partition"
)

// One core decodes and applies one or two million rows a second. A host of a large model can be sent a million, and
// all over one connection while a relay is down. So a connection that keeps its reader busy shares out its messages.

const (
	// mostWorkers bounds a connection's workers. It also has no more than one for every two cores, rounded up,
	// so that a host of three cores has two.
	mostWorkers = 4
	// workerQueue messages may wait for each worker. After that the reader waits, and so does the sender.
	workerQueue = 16
	// loadWindow is the time over which a connection's load is measured.
	loadWindow = 100 * time.Millisecond
)

// workers handles one connection's messages, those of each partition in order. While they take under half
// a core it does so in the reader's own goroutine, which spares each the waking of another.
//
// Only the reader may call its methods.
type workers struct {
	all     []*worker
	lines   map[partition.CopyID]*line
	decoder coding.Decoder // the reader's
	running sync.WaitGroup
	// frame is the one whose messages are being dispatched, or nil if its memory is never used again.
	frame *frameBuffer
	// core is what the reader has taken for that frame. pacer, unless nil, is from whom a worker takes one for each of its messages.
	core  background.Core
	pacer *background.Pacer

	// shared says that messages go to the workers. It is chosen again at the end of each window.
	shared      bool
	windowBegan time.Duration
	worked      atomic.Int64 // in this window, by the reader and the workers together
	// untaken is for takeWorked.
	untaken atomic.Int64
}

type worker struct {
	queue chan job // nil until the worker is needed
	// pending counts the messages that it has been given and has not finished.
	pending atomic.Int32
}

// A line is one copy's unfinished messages. All are with one worker, which keeps them in order.
type line struct {
	worker  *worker
	pending atomic.Int32
}

type job struct {
	line   *line
	handle func(*coding.Decoder)
	// frame has been retained for the job.
	frame *frameBuffer
	pacer *background.Pacer
}

// workersForCores returns how many workers a connection may have on this machine.
func workersForCores() int { return min((runtime.GOMAXPROCS(0)+1)/2, mostWorkers) }

func newWorkers(count int) *workers {
	w := &workers{lines: map[partition.CopyID]*line{}, windowBegan: clock.Now()}
	for range count {
		w.all = append(w.all, new(worker))
	}
	return w
}

// lendingFrames wraps the function that dispatches a frame's messages, so that the frame stays valid until all have been handled.
func (w *workers) lendingFrames(deliver func(frame []byte) error) func(*frameBuffer) error {
	return func(frame *frameBuffer) error {
		w.frame = frame
		return deliver(frame.bytes)
	}
}

// Dispatch is part of [replica.Dispatcher].
func (w *workers) Dispatch(id partition.CopyID, handle func(*coding.Decoder)) {
	if len(w.all) < 2 {
		handle(&w.decoder)
		return
	}
	own := w.lines[id]
	if own == nil {
		own = new(line)
		w.lines[id] = own
	}
	if own.pending.Load() == 0 {
		if !w.shared {
			handle(&w.decoder)
			return
		}
		// No rule on partitions' numbers would do: which of them a connection brings follows such rules too.
		own.worker = slices.MinFunc(w.all, func(a, b *worker) int { return int(a.pending.Load() - b.pending.Load()) })
	}
	chosen := own.worker
	if chosen.queue == nil {
		chosen.queue = make(chan job, workerQueue)
		w.running.Go(func() { w.serve(chosen) })
	}
	own.pending.Add(1)
	chosen.pending.Add(1)
	w.frame.retain()
	w.core.Release() // the queue may be full, and its worker waiting for a core
	chosen.queue <- job{own, handle, w.frame, w.pacer}
}

func (w *workers) serve(self *worker) {
	var decoder coding.Decoder
	for next := range self.queue {
		core, began := next.pacer.TakeCore(), clock.Now()
		next.handle(&decoder)
		core.Release()
		next.frame.release()
		took := int64(clock.Now() - began)
		w.worked.Add(took)
		w.untaken.Add(took)
		self.pending.Add(-1)
		next.line.pending.Add(-1)
	}
}

// frameRead says that the reader has spent the time from began to now on a frame.
func (w *workers) frameRead(began, now time.Duration) {
	worked := time.Duration(w.worked.Add(int64(now - began)))
	if window := now - w.windowBegan; window >= loadWindow {
		w.shared = worked > window/2
		w.windowBegan = now
		w.worked.Store(0)
	}
}

// takeWorked returns for how long the workers have worked since the last call.
func (w *workers) takeWorked() time.Duration { return time.Duration(w.untaken.Swap(0)) }

// close waits until every message has been handled.
func (w *workers) close() {
	for _, each := range w.all {
		if each.queue != nil {
			close(each.queue)
		}
	}
	w.running.Wait()
}
