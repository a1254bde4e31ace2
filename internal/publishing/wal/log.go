// Package wal is the one log that all Raft groups of a node share, so that one
// fsync serves them all.
//
// The log is a run of numbered segment files, and a segment a run of frames:
//
//	frame:     | header | directory | the entries' data, end to end |
//	header:    | magic | directory's length and CRC | data's length | CRC of these and of the frame's place |
//	directory: for each write its group, state and bootstrap, and for each entry its index, term, type, length and CRC
//
// A frame is written only after the one before it was fsynced. So a bad frame
// with nothing good after it may be a torn write, and any other is damage.
//
// Once the next segment is durable, and before it takes a write, a segment is ended with a frame called its
// footer. So a log whose last segment ends in a footer has lost a file, and cannot pass for a shorter one.
package wal

import (
	"bufio"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/larkfeed/freshet/internal/storage/disk"
)

// State is Raft's hard state.
type State struct{ Term, Vote, Commit uint64 }

// Write is one group's change to the log.
type Write struct {
	Group int
	// Bootstrap, unless nil, drops all the group's entries and says, in the
	// caller's own format, what its log now starts from.
	Bootstrap []byte
	State     State
	// Entries replace any from the first one's index onward.
	Entries []*raftpb.Entry
	// Check, unless nil, is called once the log has made its checksums of the entries.
	// If it fails, nothing is written, and the log must not be used again.
	Check func(described []Entry) error
	// Again, in place of all of these, is the end of the group's log. It is copied from
	// where it lies, which changes nothing but the segments that the log needs.
	Again []Entry
}

// Entry describes a stored entry. Read returns its data.
type Entry struct {
	Index, Term uint64
	Type        raftpb.EntryType
	Length      uint32
	Segment     uint64
	offset      int64
	// Checksum is that of the entry's data, and so is the same in every log that has the entry.
	Checksum uint32
}

// Log is an open log. Append, Rotate and Close must take turns. Read and Trim
// may run beside them.
type Log struct {
	folder disk.FS
	// latest is each group's state and bootstrap, with which every segment opens.
	latest    map[int]record
	buffer    *bufio.Writer
	directory []byte
	segment   uint64
	size      int64
	// lastWithFooter is the last segment that Open found to have a footer.
	lastWithFooter uint64
	// err is final: after a failed write or fsync nobody knows what the disk holds.
	err error

	mu    sync.Mutex
	files map[uint64]disk.File
}

// Append stores the writes, all or none, and returns once they are durable.
// It describes each write's entries.
func (l *Log) Append(writes []Write) ([][]Entry, error) {
	records := make([]record, len(writes))
	stored := make([][]Entry, len(writes))
	var data [][]byte
	for i, w := range writes {
		if w.Again != nil {
			w.State = l.latest[w.Group].state
		}
		for _, e := range w.Again {
			old, err := l.Read(e)
			if err != nil {
				return nil, err
			}
			data, stored[i] = append(data, old), append(stored[i], e)
		}
		for _, e := range w.Entries {
			data = append(data, e.Data)
			stored[i] = append(stored[i], describe(e))
		}
		if w.Check != nil {
			if err := w.Check(stored[i]); err != nil {
				return nil, l.fail(err)
			}
		}
		records[i] = record{group: w.Group, bootstrap: w.Bootstrap, state: w.State, entries: stored[i]}
		if w.Bootstrap != nil {
			records[i].action = newBootstrap
		}
		l.remember(records[i])
	}
	return stored, l.writeFrame(records, data)
}

func (l *Log) remember(r record) {
	if r.action == keepBootstrap {
		r.bootstrap = l.latest[r.group].bootstrap
	}
	l.latest[r.group] = record{group: r.group, action: repeatBootstrap, bootstrap: r.bootstrap, state: r.state}
}

func (l *Log) writeFrame(records []record, data [][]byte) error {
	if l.err != nil {
		return l.err
	}
	front := append(l.directory[:0], make([]byte, headerBytes)...)
	for _, r := range records {
		front = r.appendTo(front)
	}
	l.directory = front
	start := l.size + int64(len(front))
	end := locate(records, l.segment, start)
	header{
		directoryBytes:    uint32(len(front) - headerBytes),
		directoryChecksum: Checksum(front[headerBytes:]),
		dataBytes:         uint64(end - start),
	}.put(front, l.segment, l.size)
	l.size = end

	_, _ = l.buffer.Write(front) // Flush reports any error
	for _, piece := range data {
		_, _ = l.buffer.Write(piece)
	}
	if err := l.buffer.Flush(); err != nil {
		return l.fail(err)
	}
	return l.fail(l.file(l.segment).Sync())
}

func (l *Log) fail(err error) error {
	if err != nil {
		l.err = fmt.Errorf("write %s in %s: %w", segmentName(l.segment), l.folder, err)
	}
	return l.err
}

// Rotate starts a new segment, and returns its number.
func (l *Log) Rotate() (uint64, error) {
	if l.err != nil {
		return 0, l.err
	}
	previousSize := l.size
	l.segment, l.size = l.segment+1, 0
	file, err := l.folder.Create(segmentName(l.segment))
	if err != nil {
		return 0, l.fail(err)
	}
	l.mu.Lock()
	l.files[l.segment] = file
	l.mu.Unlock()
	l.buffer.Reset(file)
	var records []record
	for _, group := range slices.Sorted(maps.Keys(l.latest)) {
		records = append(records, l.latest[group])
	}
	if err := l.writeFrame(records, nil); err != nil {
		return 0, err
	}
	if err := l.fail(l.folder.SyncFolder()); err != nil {
		return 0, err
	}
	return l.segment, l.fail(l.writeFooter(l.segment-1, previousSize))
}

// writeFooter writes a segment's footer at its end. The first segment has none before it.
func (l *Log) writeFooter(segment uint64, end int64) error {
	file := l.file(segment)
	if file == nil {
		return nil
	}
	if _, err := file.WriteAt(footerFrame(segment, end), end); err != nil {
		return err
	}
	return file.Sync()
}

// describe returns what the log notes of an entry, less its place.
func describe(e *raftpb.Entry) Entry {
	return Entry{Index: e.GetIndex(), Term: e.GetTerm(), Type: e.GetType(), Length: uint32(len(e.Data)), Checksum: Checksum(e.Data)}
}

// Matches reports whether data passes the entry's checksum.
func (e Entry) Matches(data []byte) bool { return Checksum(data) == e.Checksum }

// Read returns an entry's data, or disk.ErrDamaged.
func (l *Log) Read(e Entry) ([]byte, error) {
	if e.Length == 0 {
		return nil, nil
	}
	data := make([]byte, e.Length)
	if _, err := l.file(e.Segment).ReadAt(data, e.offset); err != nil {
		return nil, fmt.Errorf("read %s in %s: %w", segmentName(e.Segment), l.folder, err)
	}
	if Checksum(data) != e.Checksum {
		return nil, fmt.Errorf("%s in %s is %w at byte %d", segmentName(e.Segment), l.folder, disk.ErrDamaged, e.offset)
	}
	return data, nil
}

// Trim deletes the segments before the given one, whose entries must not be read again.
func (l *Log) Trim(keep uint64) error {
	l.mu.Lock()
	segments := slices.Sorted(maps.Keys(l.files))
	l.mu.Unlock()
	for _, segment := range segments {
		if segment >= keep {
			break
		}
		l.mu.Lock()
		file := l.files[segment]
		delete(l.files, segment)
		l.mu.Unlock()
		// One at a time, oldest first, so that a crash leaves no hole.
		if err := errors.Join(file.Close(), l.folder.Remove(segmentName(segment)), l.folder.SyncFolder()); err != nil {
			return fmt.Errorf("delete %s in %s: %w", segmentName(segment), l.folder, err)
		}
	}
	return nil
}

// Close ends the log with an empty frame, so that damage to the last real one
// cannot be taken for a torn write.
func (l *Log) Close() error { return errors.Join(l.writeFrame(nil, nil), l.closeFiles()) }

func (l *Log) closeFiles() (err error) {
	for _, file := range l.files {
		err = errors.Join(err, file.Close())
	}
	clear(l.files)
	return err
}

func (l *Log) file(segment uint64) disk.File {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.files[segment]
}

func segmentName(segment uint64) string { return fmt.Sprintf("%s%012d", SegmentPrefix, segment) }
