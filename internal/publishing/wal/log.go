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
	buffer    []byte
	directory []byte
	segment   uint64
	size      int64
	// spareBytes is the size that the present segment's file had as a spare, and fullAt the size at which the segment is full.
	spareBytes, fullAt int64
	// lastWithFooter is the last segment that Open found to have a footer.
	lastWithFooter uint64
	// err is final: after a failed write or fsync nobody knows what the disk holds.
	err error

	mu    sync.Mutex
	files map[uint64]segmentFile
	// spares names the files that new segments will reuse; see reuse.go.
	spares []string
}

// Append stores the writes, all or none, and returns once they are durable.
// It describes each write's entries.
func (l *Log) Append(writes []Write) ([][]Entry, error) {
	if l.size >= l.fullAt {
		if _, err := l.Rotate(); err != nil {
			return nil, err
		}
	}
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
	out := pageWriter{file: l.writable(l.segment), offset: l.size, buffer: l.buffer[:0]}
	l.size = end
	out.write(front)
	for _, piece := range data {
		out.write(piece)
	}
	out.write(l.paddingToPage())
	out.flush()
	if out.err != nil {
		return l.fail(out.err)
	}
	return l.fail(l.writable(l.segment).Sync())
}

// pageWriter gathers pieces into writes, each of which but the last ends with a page of the file. It keeps its first error.
type pageWriter struct {
	file   disk.File
	offset int64
	// buffer has a capacity of whole pages.
	buffer []byte
	err    error
}

func (w *pageWriter) write(piece []byte) {
	for len(piece) > 0 {
		room := cap(w.buffer) - int(w.offset%pageBytes) - len(w.buffer)
		taken := min(room, len(piece))
		w.buffer, piece = append(w.buffer, piece[:taken]...), piece[taken:]
		if taken == room {
			w.flush()
		}
	}
}

func (w *pageWriter) flush() {
	if w.err == nil && len(w.buffer) > 0 {
		_, w.err = w.file.WriteAt(w.buffer, w.offset)
	}
	w.offset += int64(len(w.buffer))
	w.buffer = w.buffer[:0]
}

func (l *Log) fail(err error) error {
	if err != nil {
		l.err = fmt.Errorf("write %s in %s: %w", segmentName(l.segment), l.folder, err)
	}
	return l.err
}

// Rotate starts a new segment, and returns its number. Append does so too, whenever one is full.
func (l *Log) Rotate() (uint64, error) {
	if err := l.cutOldBytes(); err != nil {
		return 0, err
	}
	previousSize := l.size
	if err := l.beginSegment(); err != nil {
		return 0, l.fail(err)
	}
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

func (l *Log) beginSegment() error {
	logBytes, err := l.bytesFrom(0)
	if err != nil {
		return err
	}
	l.segment, l.size = l.segment+1, 0
	l.fullAt = max(leastSegmentBytes, logBytes/segmentsInALog)
	file, err := l.createSegment()
	if err != nil {
		return err
	}
	l.mu.Lock()
	l.files[l.segment] = file
	l.mu.Unlock()
	l.spareBytes, err = file.Size()
	return err
}

// writeFooter writes a segment's footer at its end. The first segment has none before it.
func (l *Log) writeFooter(segment uint64, end int64) error {
	file := l.writable(segment)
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

// Close ends the log with an empty frame, so that damage to the last real one
// cannot be taken for a torn write.
func (l *Log) Close() error {
	err := l.writeFrame(nil, nil)
	if err == nil {
		err = l.cutOldBytes()
	}
	return errors.Join(err, l.removeSpares(), l.closeFiles())
}

func (l *Log) closeFiles() (err error) {
	for _, file := range l.files {
		err = errors.Join(err, file.Close())
	}
	clear(l.files)
	return err
}

func (l *Log) file(segment uint64) segmentFile {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.files[segment]
}

func segmentName(segment uint64) string { return fmt.Sprintf("%s%012d", SegmentPrefix, segment) }
