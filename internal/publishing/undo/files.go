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

// segmentName takes a group, the Unix time at which the segment's period ends, and a serial number.
const segmentName = "undo-%d-%d-%d"

// files is the part of a log that is on disk.
type files struct {
	folder disk.FS
	group  int
	// bytes is what measure last found.
	bytes atomic.Int64

	// mu is taken before Log.mu.
	mu       sync.Mutex
	segments []*segment
	// serial is the highest in any segment's name.
	serial int
	// writing is the segment that blocks are appended to, or nil, and file is that segment's.
	writing *segment
	file    disk.File
	// oldBytes is the size that file had as a spare. spareBytes is the size of the present spare, or zero if there is none; see reuse.go.
	oldBytes, spareBytes int64
	bookmarks            []bookmark
	// unsyncedBytes have been appended since the last sync.
	unsyncedBytes int
}

// segment is a file with blocks of one period. Only the process that created it appends to it.
type segment struct {
	name string
	// end is later than the time of every version in the segment.
	end   time.Time
	bytes int64
	// blocks is complete if indexed. The segments that a start finds are indexed when they are first read.
	blocks  []location
	indexed bool
	// unsynced says that the file has been written to since it was last synced, and unnamed that its name may not be durable.
	unsynced, unnamed bool
}

// location is where in its segment a block's runs begin.
type location struct {
	blockHead
	offset int64
}

// append writes a block. After a failure the next goes to a new segment, since a reader stops at a torn one.
func (f *files) append(b block) error {
	end := b.end()
	if f.writing == nil || !f.writing.end.Equal(end) {
		if err := f.beginSegment(end); err != nil {
			return err
		}
	}
	s := f.writing
	s.unsynced = true
	if _, err := f.file.WriteAt(f.padded(b.data), s.bytes); err != nil {
		f.endSegment()
		return err
	}
	s.blocks = append(s.blocks, location{b.blockHead, s.bytes + blockHeadBytes})
	s.bytes += int64(len(b.data))
	f.unsyncedBytes += len(b.data)
	return nil
}

func (f *files) beginSegment(end time.Time) error {
	f.endSegment()
	f.serial++
	name := fmt.Sprintf(segmentName, f.group, end.Unix(), f.serial)
	file, oldBytes, err := f.create(name)
	if err != nil {
		return err
	}
	f.file, f.oldBytes = file, oldBytes
	f.writing = &segment{name: name, end: end, indexed: true, unnamed: true}
	f.segments = append(f.segments, f.writing)
	return nil
}

func (f *files) endSegment() {
	if f.writing == nil {
		return
	}
	if f.oldBytes > f.writing.bytes {
		_ = f.file.Truncate(f.writing.bytes) // it only frees room
	}
	_ = f.file.Close() // what it may have lost fails its checksum
	f.writing, f.oldBytes = nil, 0
}

func (f *files) sync() (err error) {
	f.unsyncedBytes = 0
	unnamed := false
	for _, s := range f.segments {
		if s.unsynced {
			err = errors.Join(err, f.use(s, disk.File.Sync))
		}
		unnamed = unnamed || s.unnamed
		s.unsynced = false
		s.unnamed = false
	}
	if unnamed {
		err = errors.Join(err, f.folder.SyncFolder())
	}
	return err
}

func (f *files) measure() {
	bytes := f.spareBytes
	for _, s := range f.segments {
		bytes += s.bytes
	}
	if f.writing != nil {
		bytes += max(f.oldBytes-f.writing.bytes, 0)
	}
	f.bytes.Store(bytes)
}

func (f *files) use(s *segment, use func(disk.File) error) error {
	file, err := f.folder.Open(s.name)
	if err != nil {
		return err
	}
	defer file.Close()
	return use(file)
}

// index lists a segment's blocks, up to the first that is torn or damaged.
func (f *files) index(s *segment) error {
	if s.indexed {
		return nil
	}
	return f.use(s, func(file disk.File) error {
		s.blocks = nil
		var encoded [blockHeadBytes]byte
		for offset := int64(blockHeadBytes); offset <= s.bytes; {
			if _, err := file.ReadAt(encoded[:], offset-blockHeadBytes); err != nil {
				return err
			}
			head, intact := parseBlockHead(encoded[:])
			if !intact || offset+head.length > s.bytes {
				break
			}
			s.blocks = append(s.blocks, location{head, offset})
			offset += head.length + blockHeadBytes
		}
		s.indexed = true
		return nil
	})
}

// removeUpTo deletes the segments that end by some time.
func (f *files) removeUpTo(end time.Time) (failure error) {
	f.segments = slices.DeleteFunc(f.segments, func(s *segment) bool {
		if s.end.After(end) {
			return false
		}
		if s == f.writing {
			f.endSegment()
		}
		failure = errors.Join(failure, f.retire(s))
		return true
	})
	if f.writing == nil {
		_, err := f.removeSpare()
		failure = errors.Join(failure, err)
	}
	return failure
}
