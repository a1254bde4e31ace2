package undo

import (
	"math"
	"sync"
	"time"

	"github.com/larkfeed/freshet/internal/model/row"
)

const (
	// blockBytes is about how much is written at a time.
	blockBytes = 128 << 10
	// mostQueuedBytes is what all of a node's logs together may hold in memory before their ledgers wait for the disk.
	mostQueuedBytes = 256 << 20
	// mostUnsyncedBytes bounds what a sync puts in the disk's queue, ahead of the Raft log's next write.
	mostUnsyncedBytes = 4 << 20
	// A block ends only with a version, so a large publish makes its buffer grow. One that has grown past mostSpareBytes is not used again.
	mostSpareBytes = 8 * blockBytes
)

// spareBuffers has those of blocks that have been written. A busy log queues dozens between two calls of Store.Maintain.
var spareBuffers = sync.Pool{New: func() any { return new(make([]byte, 0, blockBytes+blockBytes/2)) }}

// never is above every version.
const never = row.Version(math.MaxUint64)

// Log is one node's undo log of one group. The group's ledger records in it, in memory, and waits for the disk only in AwaitDisk.
// A nil Log records nothing.
type Log struct {
	store *Store

	// mu is held from Begin to End, so that nobody sees half a version.
	mu sync.Mutex
	// exactFrom is the version from which on the ledger's rows are just what the entries have made them.
	exactFrom row.Version
	// version is the one that has begun, and point the start of its period. point is zero while nothing is recorded.
	version, point row.Version
	// head and runs are the block that is being filled. There is none if runs.data is nil.
	head blockHead
	runs runWriter
	// queued are the blocks that wait to be written.
	queued []block
	need   need

	files files
}

// block is a blockHead and its encoded form, which includes the runs.
type block struct {
	blockHead
	data []byte
}

// end is later than the time of every version in the block.
func (b block) end() time.Time { return pointBefore(b.through, b.period).Time().Add(b.period) }

// need is how far back a rollback may still read.
type need struct {
	// known is false while the node is no member of the group, or has not caught up. Then a rollback that it has not
	// heard of may need anything. So it keeps all that it has for the history's length, counted from unknownSince.
	known        bool
	unknownSince time.Time
	// from is the restore point of the oldest unfinished rollback, or zero.
	from row.Version
}

// Resume has the log record the versions that follow one. An image may be ahead of its place in the Raft log,
// and while replay catches up with it, the rows that entries meet are not those that they first replaced.
func (l *Log) Resume(after row.Version) {
	if l == nil {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.exactFrom = max(after, 1) // a time before the group's first version is no restore point
}

// Suspend has the log record nothing until Resume, since the ledger has lost its rows.
func (l *Log) Suspend() {
	if l == nil {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.exactFrom = never
	if l.need.known {
		l.need = need{}
	}
}

// Keep says that no rollback needs more than the records from a restore point on, or, with zero, that none is running.
func (l *Log) Keep(from row.Version) {
	if l == nil {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.need = need{known: true, from: from}
}

// Begin starts a version, which the term of that id has issued just after previous. End must follow.
func (l *Log) Begin(previous, version row.Version, term uint64) {
	if l == nil {
		return
	}
	l.mu.Lock()
	l.point = 0
	period := l.store.Period()
	if period == 0 || previous < l.exactFrom {
		return
	}
	point := pointBefore(version, period)
	continues := l.head.through == previous && l.head.period == period && previous >= point
	if !continues {
		l.seal()
	}
	if l.runs.data == nil {
		l.head = blockHead{after: previous, period: period}
		l.runs.data = (*spareBuffers.Get().(*[]byte))[:blockHeadBytes]
	}
	l.head.through = version
	l.head.term = term
	l.version = version
	l.point = point
}

// Wants reports whether a row of that version must be recorded before it is replaced. Call it between Begin and End.
func (l *Log) Wants(version row.Version) bool { return l != nil && version < l.point }

// Record takes a copy of a row that the log Wants.
func (l *Log) Record(table row.Table, replaced row.Row) {
	l.runs.add(Record{Table: table, Changed: l.version, Row: replaced})
}

// Discard says, between Begin and End, that a row which was recorded may be damaged. The log records no more until Resume.
func (l *Log) Discard() {
	if l == nil {
		return
	}
	l.runs = runWriter{}
	l.point = 0
	l.exactFrom = never
}

// End completes the version that has begun.
func (l *Log) End() {
	if l == nil {
		return
	}
	defer l.mu.Unlock()
	l.point = 0
	l.runs.endRun()
	if len(l.runs.data) >= blockBytes {
		l.seal()
	}
}

// AwaitDisk writes what the log has queued, if the node's logs hold too much. Call it between entries.
// A delete takes 8 bytes of an entry and a whole row here, so no limit on entries keeps the queue short.
func (l *Log) AwaitDisk() {
	if l == nil || l.store.queuedBytes.Load() <= mostQueuedBytes {
		return
	}
	l.store.makeRoom()
	l.files.mu.Lock()
	defer l.files.mu.Unlock()
	l.flush(false)
}

// seal queues the block that is being filled, if there is one.
func (l *Log) seal() {
	data := l.runs.data
	l.runs = runWriter{}
	if data == nil {
		return
	}
	l.head.length = int64(len(data) - blockHeadBytes)
	l.head.put(data)
	l.queued = append(l.queued, block{l.head, data})
	l.store.queuedBytes.Add(int64(len(data)))
}

// flush writes the queued blocks, and with whole also the one that is being filled. The caller holds files.mu.
func (l *Log) flush(whole bool) {
	l.mu.Lock()
	if whole {
		l.seal()
	}
	blocks := l.queued
	l.queued = nil
	l.mu.Unlock()

	for _, b := range blocks {
		err := errNoRoom
		if !l.store.noRoom.Load() {
			err = l.files.append(b)
		}
		if err != nil {
			l.store.noteLoss(err, b.end())
		}
		if l.files.unsyncedBytes >= mostUnsyncedBytes {
			l.store.noteFailure(l.files.sync())
		}
		l.store.queuedBytes.Add(-int64(len(b.data)))
		if cap(b.data) <= mostSpareBytes {
			spareBuffers.Put(&b.data)
		}
	}
}

// Sync makes all that has been recorded durable, if the disk allows. It must come before replay loses the means to
// record it again: before an image or a snapshot becomes the checkpoint, and before a member is given up.
func (l *Log) Sync() {
	if l == nil {
		return
	}
	l.files.mu.Lock()
	defer l.files.mu.Unlock()
	l.flush(true)
	l.store.noteFailure(l.files.sync())
}

// keptFrom returns the time before which records are too old to keep.
func (l *Log) keptFrom(wall time.Time, length time.Duration) time.Time {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.need.known && l.need.unknownSince.IsZero() {
		l.need.unknownSince = wall
	}
	// The oldest time that may be asked for is rounded down by up to a period, and its rollback gets another in which to begin.
	oldest := wall.Add(-length - 2*Period(length))
	if !l.need.known && l.need.unknownSince.After(oldest) {
		return time.Time{}
	}
	return oldest
}

// spared returns a time, or the restore point of a rollback that needs records from before it.
func (l *Log) spared(end time.Time) time.Time {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.need.from != 0 && l.need.from.Time().Before(end) {
		end = l.need.from.Time()
	}
	for _, pin := range l.store.Pins() {
		if to := time.Unix(pin.To, 0); to.Before(end) {
			end = to
		}
	}
	return end
}

// removeUpTo deletes the records before some time, but for those that a rollback needs. Nothing else deletes any. The caller holds files.mu.
func (l *Log) removeUpTo(end time.Time) { l.store.noteFailure(l.files.removeUpTo(l.spared(end))) }
