package checkpoint

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/larkfeed/freshet/internal/storage/disk"
)

// A relay logs the changes that follow each checkpoint, as the coded blocks in which they arrived.
// After a loss of power it then has nearly all that it had, and so the bases against which
// its sender will code. The log is a fraction of the rows' size, so checkpoints can be rare.
//
// A block can be decoded only on top of the very rows that it met. A checkpoint is written while rows
// change, so it has some of them too early and some too late. Changes are therefore logged as plain rows until the
// checkpoint is finished. Replaying those makes it exact, and the blocks after them find their bases.
//
//	          a checkpoint begins               it is on disk
//	no log ─────────────────────► plain rows ─────────────────► coded blocks
//	   ▲                             │  ▲───────────────────────────┤
//	   │                             │    the next begins, or       │
//	   │                             │    damage is discarded       │
//	   └─────────────────────────────┴──────────────────────────────┘
//	                     the disk fails or falls behind
//
// Until a checkpoint is on disk, the last one's log gets the same batches. So a kill meanwhile, or a checkpoint
// that is given up because it has found a damaged row, loses nothing.
//
// A log that has stopped is still good as far as it goes. The next checkpoint begins another, and comes at once.

// Logger is what a Cache needs of a copy to keep its log. No call waits for the disk.
type Logger interface {
	// StartLog has the copy gather its changes from now on as plain rows. It keeps any that it has gathered.
	StartLog()
	// LogBlocks lets it gather them as coded blocks.
	LogBlocks()
	// LogsPlainRows is true until LogBlocks, and again once the copy has discarded damage.
	LogsPlainRows() bool
	// TakeLog returns what was gathered since the last call, if anything.
	// If some change was left out, it returns nothing, reports that, and stops gathering.
	TakeLog() (_ []Batch, complete bool)
	StopLog()
	// Replay applies a batch, and may keep its bytes. After an error the copy is still sound, but may have a part of the batch.
	Replay(batch []byte) error
}

// Allocator is a Copy that reserves the memory into which each batch of its log is read.
type Allocator interface {
	// Allocate may wait for room. Its only error is ErrLoadAbandoned.
	Allocate(bytes int) ([]byte, error)
}

// A log is synced once it has eagerSyncBytes that are not, and at least syncsPerTarget times in a
// staleness target. More often, a thin stream would cost more in rewritten pages than in its own bytes.
const (
	eagerSyncBytes = 4 << 20
	syncsPerTarget = 30
)

// largeBatchBytes is a small part of the least that a copy gathers before it gives its log up.
const largeBatchBytes = 128 << 10

// logging is the state of one partition's log.
type logging struct {
	// inRound says that a round of WriteLogs has yet to finish with this log, and busy that the last found much to write.
	inRound, busy atomic.Bool

	mu sync.Mutex
	// writer is nil while there is no log to append to.
	writer *logWriter
	// previous, unless nil, is the committed log that the writer's will replace.
	previous *logWriter
	// resume, if set, will open the writer for the first batch after a start.
	// So a node that nobody feeds, such as another cluster's, leaves its folder as it was.
	resume   func() (*logWriter, error)
	syncedAt time.Duration
	// committed says that the writer's checkpoint is on disk.
	committed bool
	// interrupted says that a committed log has stopped, or that there is no checkpoint to begin one on.
	interrupted bool
	// stopped says that a log has stopped since the last checkpoint began.
	stopped bool
}

func (l *logging) running() bool { return l.writer != nil || l.resume != nil }

// replay applies the log of a checkpoint that was just loaded, and prepares to append to it.
func (c *Cache) replay(now time.Duration, f *file) {
	allocate := allocateFreely
	if careful, is := f.copy.(Allocator); is {
		allocate = careful.Allocate
	}
	end, err := replayLog(c.folder, f.name, allocate, f.copy.Replay)
	switch {
	case err == nil:
		f.resume = func() (*logWriter, error) { return reopenLog(c.folder, f.name, end) }
	case errors.Is(err, fs.ErrNotExist):
		f.resume = func() (*logWriter, error) { return c.emptyLog(now, f) }
	case errors.Is(err, ErrLoadAbandoned):
	case Unreadable(err):
		c.keepUnreadable(f, err)
	default:
		c.log.Warn("cannot replay all of a log; the rest will be fetched", "error", err)
	}
}

// emptyLog gives a log to a checkpoint that was loaded without one.
func (c *Cache) emptyLog(now time.Duration, f *file) (*logWriter, error) {
	writer, err := createLog(c.folder, f.name, c.salt(now, f))
	if err != nil {
		return nil, err
	}
	if err := writer.commit(c.folder, f.name); err != nil {
		return nil, errors.Join(err, writer.file.Close())
	}
	return writer, nil
}

func (c *Cache) salt(now time.Duration, f *file) uint64 {
	previous, _ := fingerprint(c.folder, f.name) // zero if there is no checkpoint yet
	return xxh3.HashStringSeed(fmt.Sprint(f.name, now), previous)
}

// ResumeLogs carries on from where the loads ended. A relay calls it before any row changes, and from then on calls WriteLogs.
func (c *Cache) ResumeLogs() {
	for _, f := range c.held() {
		if f.resume == nil {
			f.log.interrupted = true
			continue
		}
		f.log.resume, f.log.committed = f.resume, true
		f.copy.StartLog()
		f.copy.LogBlocks()
	}
}

// WriteLogs appends each copy's latest changes to its log. Call it several times a second. It may run beside SaveNext.
func (c *Cache) WriteLogs(now time.Duration) { c.WriteLogsWith(now, func(write func()) { write() }) }

// WriteLogsWith is WriteLogs for a caller that runs each log's part, which it may do side by side, and need not wait for.
// A log that is still at its last part is passed over, so one that waits for the disk holds up no other.
// The result says that some copy gathers its changes so fast that the next call should come sooner than usual.
func (c *Cache) WriteLogsWith(now time.Duration, run func(write func())) (busy bool) {
	for _, f := range c.held() {
		if f.log.inRound.CompareAndSwap(false, true) {
			run(func() {
				defer f.log.inRound.Store(false)
				c.writeAndSyncLog(now, f)
			})
		}
		busy = busy || f.log.busy.Load()
	}
	return busy
}

func (c *Cache) writeAndSyncLog(now time.Duration, f *file) {
	f.log.mu.Lock()
	defer f.log.mu.Unlock()
	f.log.busy.Store(c.writeLog(f) >= largeBatchBytes)
	w := cmp.Or(f.log.previous, f.log.writer)
	if w != nil && (w.size-w.synced >= eagerSyncBytes || now-f.log.syncedAt >= c.target/syncsPerTarget) {
		f.log.syncedAt = now
		c.syncLog(f)
	}
}

// writeLog appends what the copy has gathered, and returns its size. It, syncLog and stopLog need the log's lock.
func (c *Cache) writeLog(f *file) int64 {
	if !f.log.running() {
		return 0
	}
	taken, complete := f.copy.TakeLog()
	batches := pin(taken)
	defer batches.close()
	if !complete {
		c.log.Info("a log has stopped until the next checkpoint: it lacks a change, or the disk fell behind", "file", logName(f.name))
		c.stopLog(f)
		return 0
	}
	if len(batches) == 0 {
		return 0
	}
	if c.openLog(f); f.log.writer == nil {
		return 0
	}
	size, err := f.log.writer.append(batches)
	var again int64
	if f.log.previous != nil && err == nil {
		again, err = f.log.previous.append(batches)
	}
	c.mu.Lock()
	c.totals.BytesWritten += uint64(size + again)
	c.mu.Unlock()
	c.stopLogIfFailed(f, err)
	return size
}

// openLog opens the log that a start has found, if that is still to do.
func (c *Cache) openLog(f *file) {
	if f.log.resume == nil {
		return
	}
	writer, err := f.log.resume()
	if c.stopLogIfFailed(f, err); err == nil {
		f.log.writer, f.log.resume = writer, nil
	}
}

// syncLog syncs the log that a start would read. Any other is synced as it is committed.
func (c *Cache) syncLog(f *file) {
	if w := cmp.Or(f.log.previous, f.log.writer); w != nil && w.synced < w.size {
		c.stopLogIfFailed(f, w.sync())
	}
}

func (l *logging) closePrevious() {
	if l.previous != nil {
		_ = l.previous.file.Close() // whatever reached the disk is a good prefix
	}
	l.previous = nil
}

func (c *Cache) stopLogIfFailed(f *file, err error) {
	if err != nil {
		c.log.Warn("a log has stopped until the next checkpoint", "file", logName(f.name), "error", err)
		c.stopLog(f)
	}
}

func (c *Cache) stopLog(f *file) {
	if !f.log.running() {
		return
	}
	f.copy.StopLog()
	f.log.closePrevious()
	if f.log.writer != nil {
		_ = f.log.writer.file.Close() // whatever reached the disk is a good prefix
	}
	f.log.interrupted, f.log.stopped = f.log.committed, true
	f.log.writer, f.log.resume, f.log.committed = nil, nil, false
}

// finishLog makes all that was gathered durable, and stops the log.
func (c *Cache) finishLog(f *file) {
	f.log.mu.Lock()
	defer f.log.mu.Unlock()
	c.writeLog(f)
	c.syncLog(f)
	c.stopLog(f)
}

// beginLog starts the log of a checkpoint that is about to be written.
func (c *Cache) beginLog(now time.Duration, f *file) {
	f.log.mu.Lock()
	defer f.log.mu.Unlock()
	if f.log.running() {
		f.copy.StartLog() // so that what follows the next batch suits both logs
		c.openLog(f)
		c.writeLog(f)
		c.syncLog(f)
	}
	f.log.stopped = false
	var writer *logWriter
	err := c.sign() // a folder that has such a file and no owner could not be opened again
	if err == nil {
		writer, err = createLog(c.folder, f.name, c.salt(now, f))
	}
	if err != nil {
		c.stopLog(f) // the checkpoint will fail too, and report the disk
	} else {
		f.log.previous, f.log.writer = f.log.writer, writer
		f.copy.StartLog()
	}
	f.log.committed, f.log.interrupted = false, false
}

// commitLog follows a checkpoint that was written.
func (c *Cache) commitLog(f *file) {
	f.log.mu.Lock()
	defer f.log.mu.Unlock()
	f.log.closePrevious()
	f.copy.LogBlocks()
	c.writeLog(f)
	if f.log.writer != nil {
		c.stopLogIfFailed(f, f.log.writer.commit(c.folder, f.name))
	}
	f.log.committed = f.log.writer != nil
	if !f.log.committed {
		c.removeLogs(f)
	}
}

// abandonLog follows a checkpoint that failed. If the disk was at fault, the last checkpoint's
// log goes too, or on a disk that the logs have filled no checkpoint would ever fit. Otherwise that log goes on.
func (c *Cache) abandonLog(f *file) {
	f.log.mu.Lock()
	defer f.log.mu.Unlock()
	if !f.diskFailed() && f.log.previous != nil {
		_ = f.log.writer.file.Close() // no start will read it, and the next checkpoint replaces it
		f.log.writer, f.log.previous, f.log.committed = f.log.previous, nil, true
		return
	}
	c.stopLog(f)
	if f.diskFailed() {
		c.removeLogs(f)
	}
}

// removeLogs only frees space, so it ignores errors.
func (c *Cache) removeLogs(f *file) {
	_ = c.folder.Remove(logName(f.name))
	_ = c.folder.Remove(logName(f.name) + disk.Unfinished)
}

// describe adds the log's part to what a schedule is told.
func (l *logging) describe(s *standing) {
	l.mu.Lock()
	defer l.mu.Unlock()
	s.logging, s.logInterrupted, s.logStopped = l.running(), l.interrupted, l.stopped
	if l.writer != nil {
		s.logged = l.writer.size
	}
}
