package wal

// A write that extends a file makes the kernel find pages and blocks for it, and its fsync then commits the file system's
// journal. A write over old bytes does neither. So Trim keeps segments as *spares*, and Rotate writes over them.
//
// Old frames cannot pass for new ones, because a header's checksum covers the number of its segment. No spare outlives
// the run that made it, so its number is always a lower one. Before a segment is followed by another it is cut to its last frame.
// So only the last segment can end in old bytes, and a start takes those for a torn write, and cuts them off.

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/larkfeed/freshet/internal/storage/disk"
)

const (
	// A segment is full at leastSegmentBytes, or at one part in segmentsInALog of the log. Segments are
	// far smaller than the log so that it takes up its spares as it grows, and needs no more room than without them.
	leastSegmentBytes = 32 << 20
	segmentsInALog    = 64
	// pageBytes is the unit of a write over old bytes. The kernel would first read a page that is written only in part.
	pageBytes = 4 << 10
)

var padding [pageBytes]byte

func spareName(segment uint64) string { return "spare-" + segmentName(segment) + disk.Unfinished }

func isSpare(name string) bool {
	return strings.HasPrefix(name, "spare-"+SegmentPrefix) && strings.HasSuffix(name, disk.Unfinished)
}

// isUnfinishedCopy is true of what a crash leaves while package disk copies a segment that has a hard link.
func isUnfinishedCopy(name string) bool {
	return strings.HasPrefix(name, SegmentPrefix) && strings.HasSuffix(name, disk.Unfinished)
}

// Trim gives up the segments before the given one, whose entries must not be read again. It keeps
// spares for as much as is left of the log, so a log that has stopped growing gives its room back.
func (l *Log) Trim(keep uint64) error {
	if err := l.removeSpares(); err != nil {
		return err
	}
	room, err := l.bytesFrom(keep)
	if err != nil {
		return err
	}
	return l.retireBefore(keep, room)
}

// Recycle is Trim for a log that will soon grow as long again. It keeps all its files as spares.
func (l *Log) Recycle(keep uint64) error { return l.retireBefore(keep, math.MaxInt64) }

// retireBefore makes spares of at most room bytes.
func (l *Log) retireBefore(keep uint64, room int64) error {
	// One at a time, oldest first, so that a crash leaves no hole.
	for _, segment := range l.segments() {
		if segment >= keep {
			break
		}
		kept, err := l.retire(segment, room)
		if err != nil {
			return fmt.Errorf("delete %s in %s: %w", segmentName(segment), l.folder, err)
		}
		room -= kept
	}
	return nil
}

func (l *Log) segments() []uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Sorted(maps.Keys(l.files))
}

// bytesFrom returns the size of the segments from a given one on.
func (l *Log) bytesFrom(first uint64) (bytes int64, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for segment, file := range l.files {
		size, err := file.Size()
		if err != nil {
			return 0, err
		}
		if segment >= first {
			bytes += size
		}
	}
	return bytes, nil
}

// retire makes a spare of a segment that has at most room bytes, and deletes any other. It returns how many bytes it kept.
func (l *Log) retire(segment uint64, room int64) (kept int64, err error) {
	l.mu.Lock()
	file := l.files[segment]
	delete(l.files, segment)
	l.mu.Unlock()
	size, err := file.Size()
	linked, linkErr := file.Linked()
	if err := errors.Join(err, linkErr, file.Close()); err != nil {
		return 0, err
	}
	if size > room || linked { // one that a backup shares would have to be copied before it is written over
		return 0, errors.Join(l.folder.Remove(segmentName(segment)), l.folder.SyncFolder())
	}
	// The old name must be gone for good before the file is written over, or the log could seem damaged.
	if err := errors.Join(l.folder.Rename(segmentName(segment), spareName(segment)), l.folder.SyncFolder()); err != nil {
		return 0, err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.spares = append(l.spares, spareName(segment))
	return size, nil
}

// takeSpare returns "" if there is none.
func (l *Log) takeSpare() (name string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.spares) > 0 {
		name, l.spares = l.spares[0], l.spares[1:]
	}
	return name
}

func (l *Log) removeSpares() error {
	for name := l.takeSpare(); name != ""; name = l.takeSpare() {
		if err := l.folder.Remove(name); err != nil {
			return err
		}
	}
	return nil
}

// createSegment returns the file of the present segment, which is a spare if there is one.
func (l *Log) createSegment() (disk.File, error) {
	spare := l.takeSpare()
	if spare == "" {
		return l.folder.Create(segmentName(l.segment))
	}
	if err := l.folder.Rename(spare, segmentName(l.segment)); err != nil {
		return nil, err
	}
	return l.folder.Open(segmentName(l.segment))
}

// paddingToPage returns zeros to write after the last frame, over the old bytes of the page in which it ends.
func (l *Log) paddingToPage() []byte {
	return padding[:max(min(-l.size&(pageBytes-1), l.spareBytes-l.size), 0)]
}

// cutOldBytes durably ends the present segment at its last frame.
func (l *Log) cutOldBytes() error {
	if l.err != nil || l.spareBytes <= l.size {
		return l.err
	}
	l.spareBytes = 0
	file := l.writable(l.segment)
	return l.fail(errors.Join(file.Truncate(l.size), file.Sync()))
}

// BytesIn returns about how much room a folder's log takes, with its spares. The log may be in use.
func BytesIn(folder disk.FS) (bytes int64) {
	names, _ := folder.List() // what cannot be read, or has just been renamed, is not counted
	for _, name := range names {
		if strings.HasPrefix(name, SegmentPrefix) || isSpare(name) {
			_ = closedFile{folder: folder, name: name}.with(func(file disk.File) error {
				size, err := file.Size()
				bytes += size
				return err
			})
		}
	}
	return bytes
}
