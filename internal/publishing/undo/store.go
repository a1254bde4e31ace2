package undo

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larkfeed/freshet/internal/storage/disk"
)

// troubleLasts is how long Trouble goes on reporting a failure that has not recurred.
const troubleLasts = 2 * time.Minute

var errNoRoom = errors.New("its disk is nearly full")

// Store is the undo logs of one node. It is safe for concurrent use.
//
// No failure of the disk comes out of it as an error: history gives way to publishing, and a reader finds the gap.
type Store struct {
	folder disk.FS
	logs   []*Log
	// length and period are durations, and are zero while history is off.
	length, period atomic.Int64
	queuedBytes    atomic.Int64
	// reserve is from Maintain.
	reserve atomic.Int64
	// noRoom says that the disk lacks its reserve even with no history but what rollbacks need, so that blocks are dropped.
	noRoom atomic.Bool
	pins   pins
	// lost is the newest gap that the node has had to leave. Its time is where the gap ends.
	lostMu sync.Mutex
	lost   trouble
	// failed is the latest failure since Maintain last ran, and trouble the latest that it has seen.
	failed  atomic.Pointer[error]
	trouble atomic.Pointer[trouble]
}

type trouble struct {
	err error
	at  time.Time
}

// Open finds the logs of some groups in a folder. It records nothing until SetLength.
func Open(folder disk.FS, groups int) (*Store, error) {
	s := &Store{folder: folder}
	for group := range groups {
		s.logs = append(s.logs, &Log{store: s, exactFrom: never, files: files{folder: folder, group: group}})
	}
	names, err := folder.List()
	if err != nil {
		return nil, err
	}
	for _, l := range s.logs {
		if slices.Contains(names, l.files.spareName()) {
			s.noteFailure(l.files.remove(l.files.spareName()))
		}
	}
	for _, name := range names {
		if pin, isPin := parsePin(name); isPin {
			s.addPin(pin)
		}
		var group, serial int
		var end int64
		_, err := fmt.Sscanf(name, segmentName, &group, &end, &serial)
		if err != nil || group < 0 || group >= groups {
			continue
		}
		f := &s.logs[group].files
		found := &segment{name: name, end: time.Unix(end, 0)}
		s.noteFailure(f.use(found, func(file disk.File) (err error) {
			found.bytes, err = file.Size()
			return err
		}))
		f.segments = append(f.segments, found)
		f.serial = max(f.serial, serial)
	}
	return s, nil
}

// Log returns a group's log.
func (s *Store) Log(group int) *Log { return s.logs[group] }

// SetLength says how long records are kept. Zero records none.
func (s *Store) SetLength(length time.Duration) {
	s.length.Store(int64(length))
	if length == 0 {
		s.period.Store(0)
	} else {
		s.period.Store(int64(Period(length)))
	}
}

// Period returns the time between restore points, or zero if history is off.
func (s *Store) Period() time.Duration { return time.Duration(s.period.Load()) }

// Maintain writes what has been recorded, and deletes what is too old. It also deletes the oldest records that no
// rollback needs, for as long as the disk has less than reserve bytes free. Call it many times a second, from one goroutine.
func (s *Store) Maintain(wall time.Time, reserve int64) {
	s.reserve.Store(reserve)
	s.makeRoom()
	for _, l := range s.logs {
		if !l.files.mu.TryLock() {
			continue // a sync may take long, and the other logs must not wait for it
		}
		l.flush(false)
		l.removeUpTo(l.keptFrom(wall, time.Duration(s.length.Load())))
		l.files.measure()
		l.files.mu.Unlock()
	}
	if failed := s.failed.Swap(nil); failed != nil {
		s.trouble.Store(&trouble{*failed, wall})
	}
}

// makeRoom finds out whether the queued blocks fit above the reserve, and deletes records until they do.
func (s *Store) makeRoom() {
	for {
		free, err := s.folder.Free()
		wanted := s.reserve.Load() + s.queuedBytes.Load()
		if err == nil && free >= wanted {
			s.noRoom.Store(false)
			return
		}
		if s.removeSpares() {
			continue
		}
		s.noteFailure(errNoRoom)
		oldestEnd := s.oldestEnd()
		if oldestEnd.IsZero() {
			s.noRoom.Store(true)
			return
		}
		s.noteLoss(errNoRoom, oldestEnd)
		for _, l := range s.logs {
			l.files.mu.Lock()
			l.removeUpTo(oldestEnd)
			l.files.mu.Unlock()
		}
	}
}

// removeSpares frees the room that holds no records, and reports whether there was any.
func (s *Store) removeSpares() (found bool) {
	for _, l := range s.logs {
		l.files.mu.Lock()
		hadSpare, err := l.files.removeSpare()
		hasOldEnd := l.files.writing != nil && l.files.oldBytes > l.files.writing.bytes
		if hasOldEnd {
			l.files.endSegment()
		}
		l.files.mu.Unlock()
		s.noteFailure(err)
		found = found || hadSpare || hasOldEnd
	}
	return found
}

// Bytes returns how much of the disk the logs took when Maintain last ran. It never waits for the disk.
func (s *Store) Bytes() (bytes int64) {
	for _, l := range s.logs {
		bytes += l.files.bytes.Load()
	}
	return bytes
}

// oldestEnd returns the end of the oldest segment that no rollback needs, or zero if there is none.
func (s *Store) oldestEnd() (oldest time.Time) {
	for _, l := range s.logs {
		l.files.mu.Lock()
		for _, found := range l.files.segments {
			isNeeded := l.spared(found.end).Before(found.end)
			if !isNeeded && (oldest.IsZero() || found.end.Before(oldest)) {
				oldest = found.end
			}
		}
		l.files.mu.Unlock()
	}
	return oldest
}

func (s *Store) noteFailure(err error) {
	if err != nil {
		s.failed.Store(&err)
	}
}

// noteLoss says that records from before some time are gone for good.
func (s *Store) noteLoss(cause error, end time.Time) {
	s.lostMu.Lock()
	defer s.lostMu.Unlock()
	if end.After(s.lost.at) {
		s.lost = trouble{cause, end}
	}
}

// Trouble returns why the node's history is shorter than it should be, or has lately been at risk, or nil.
func (s *Store) Trouble(wall time.Time) error {
	s.lostMu.Lock()
	lost := s.lost
	s.lostMu.Unlock()
	if s.Period() != 0 && wall.Sub(lost.at) < time.Duration(s.length.Load()) {
		return fmt.Errorf("it cannot keep all of origin.history, so a rollback may be refused: %w: the oldest time that this node can restore is %s",
			lost.err, lost.at.UTC().Format(time.RFC3339))
	}
	latest := s.trouble.Load()
	if latest == nil || s.Period() == 0 || wall.Sub(latest.at) > troubleLasts {
		return nil
	}
	return fmt.Errorf("it cannot keep all of origin.history, so a rollback may be refused: %w", latest.err)
}

// Close makes all that has been recorded durable.
func (s *Store) Close() {
	for _, l := range s.logs {
		l.Sync()
		l.files.mu.Lock()
		l.files.endSegment()
		l.files.mu.Unlock()
	}
	s.removeSpares()
}
