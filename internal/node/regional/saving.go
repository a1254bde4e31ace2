package regional

import (
	"context"
	"fmt"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larkfeed/freshet/internal/machine/clock"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/storage/checkpoint"
)

// Saving says when a node writes its rows to disk.
type Saving uint8

const (
	// SaveAlways suits a relay: what its disk lacks after a loss of power must cross the link again.
	SaveAlways Saving = iota
	// SaveAtStop suits a plain host, which its relays can fill after a crash.
	SaveAtStop
)

const (
	// writeLogsEvery is how much of a relay's log is lost if only its process dies.
	writeLogsEvery     = 200 * time.Millisecond
	writeBusyLogsEvery = writeLogsEvery / 4
	// mostSyncs bounds the threads that wait for the disk.
	mostSyncs = 32
)

// A stopping node waits for its disk for stopGrace, and for as long as its rows take at slowestSave.
const (
	stopGrace   = 30 * time.Second
	slowestSave = 200e6 // bytes a second
)

// warnOfMarksEvery limits the log of a node that waits for its marks.
const warnOfMarksEvery = time.Minute

// awaitMarks reads how far the node had got, and tries again until the system lets it. It reports false if ctx ends first.
func (n *Node) awaitMarks(ctx context.Context) (marks checkpoint.Marks, read bool) {
	defer n.unreadMarks.Store(nil)
	for nextWarning := clock.Now(); ; {
		marks, err := n.Cache.LoadMarks()
		if err == nil {
			return marks, true
		}
		err = fmt.Errorf("%w: mend that, or delete the file if the origin has lost no publishes", err)
		n.unreadMarks.Store(new(fmt.Errorf("cannot read how far it had got: %w", err)))
		if now := clock.Now(); now >= nextWarning {
			nextWarning = now + warnOfMarksEvery
			n.log.Error("refusing until it can read how far it had got", "error", err)
		}
		if !clock.Sleep(ctx, clock.UntilTick(pollEvery)) {
			return marks, false
		}
	}
}

func (n *Node) load(ctx context.Context) {
	marks, read := n.awaitMarks(ctx)
	if !read {
		return
	}
	start := clock.Now()
	n.holdRememberedModels(marks)
	n.adjustCopies(func(partition.CopyID) {})
	if n.options.Saving == SaveAlways {
		n.holdLeftovers()
	}
	var loads errgroup.Group
	loads.SetLimit(runtime.GOMAXPROCS(0))
	for _, id := range n.held() {
		loads.Go(func() error {
			if ctx.Err() == nil {
				n.Cache.Load(clock.Now(), id, roomyCopy{pacedCopy{n.Replica.Copy(id), n.options.Pacer}, ctx, n.memory.room})
			}
			return ctx.Err()
		})
	}
	if loads.Wait() == nil {
		if n.options.Saving == SaveAlways {
			n.Cache.ResumeLogs()
		}
		n.Replica.Recall(clock.Now(), marks.Known)
		n.recalled = n.Replica.Known()
		n.Replica.RecallSeals(marks.Seals)
		n.Replica.DoubtSeals(clock.Now())
		n.Replica.KeepLostRows()
		n.loaded.Store(true)
		n.log.Info("loaded the disk", "partitions", len(n.held()), "took", clock.Now()-start)
	}
}

func (n *Node) keepSaved(ctx context.Context) {
	var writers sync.WaitGroup
	defer writers.Wait()
	writers.Go(func() { n.keepKnownSaved(ctx) })
	writers.Go(func() { // the loops below stand still while the disk hangs
		for range clock.Ticks(ctx, pollEvery) {
			n.adjusting.Lock()
			n.addCopies(n.beginSaving)
			n.adjusting.Unlock()
		}
	})
	if n.options.Saving == SaveAtStop {
		for now := range clock.Ticks(ctx, pollEvery) {
			n.saveLostRows()
			n.adjustCopies(n.beginSaving)
			n.Cache.RemoveOutdated(now)
		}
		return
	}
	writers.Go(func() { n.seals.run(ctx) })
	writers.Go(func() { keepLogsWritten(ctx, n.Cache.WriteLogsWith) })
	for ctx.Err() == nil {
		n.saveLostRows()
		n.adjustCopies(n.beginSaving)
		if !n.Cache.SaveNext(clock.Now()) {
			clock.Sleep(ctx, pollEvery)
		}
	}
}

// keepLogsWritten calls [checkpoint.Cache.WriteLogsWith] until ctx ends.
//
// What a copy gathers meanwhile takes memory, of which a full node has little. So no log waits for another, and the next round comes soon after a busy one.
func keepLogsWritten(ctx context.Context, write func(now time.Duration, run func(write func())) (busy bool)) {
	var syncs errgroup.Group
	syncs.SetLimit(mostSyncs)
	run := func(write func()) { syncs.Go(func() error { write(); return nil }) }
	for every := writeLogsEvery; clock.Sleep(ctx, clock.UntilTick(every)); {
		if every = writeLogsEvery; write(clock.Now(), run) {
			every = writeBusyLogsEvery
		}
	}
	_ = syncs.Wait() // a write that fails stops its own log
}

// saveAtStop saves what has changed, once the saving that was under way has ended.
// It leaves a disk that is too slow, or hangs, to the end of the process.
func (n *Node) saveAtStop(saverEnded <-chan struct{}) {
	timeout := stopGrace
	for each := range n.Replica.Copies {
		_, held := each.Unsaved()
		timeout += time.Duration(float64(held) / slowestSave * float64(time.Second))
	}
	saved := make(chan struct{})
	go func() {
		<-saverEnded
		_ = n.saveKnown() // SaveAll reports a disk that fails
		n.Cache.SaveAll()
		close(saved)
	}()
	select {
	case <-saved:
	case <-time.After(timeout):
		n.log.Error("stopping before all rows are saved; the next start will fetch the rest: check the disk", "waited", timeout)
	}
}
