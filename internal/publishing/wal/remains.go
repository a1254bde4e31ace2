package wal

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/larkfeed/freshet/internal/storage/disk"
)

// Remains is what can be read of a log that no node will append to. Reading it changes nothing in its folder.
type Remains struct {
	Groups map[int]*Group
	// Damage is the first that was met, if any.
	Damage error

	log *Log
}

// ReadStopped reads the log of a stopped node, up to any damage. So it returns a log that the node once had.
func ReadStopped(folder disk.FS) (*Remains, error) { return readRemains(folder, "", false) }

// ReadDamaged reads every intact entry of the log that Open last quarantined. A group's
// entries rise in index, but may have gaps, and may include some that a lost frame replaced.
func ReadDamaged(folder disk.FS) (*Remains, error) { return readRemains(folder, damagedPrefix, true) }

// EmptyDamaged frees the room of the log that Open last quarantined. Its files stay, to show that a log was lost.
func EmptyDamaged(folder disk.FS) error {
	return eachDamaged(folder, folder.Create, disk.File.Sync)
}

// DamagedBytes returns the size of the log that Open last quarantined.
func DamagedBytes(folder disk.FS) (total int64, err error) {
	err = eachDamaged(folder, folder.Open, func(file disk.File) error {
		size, err := file.Size()
		total += size
		return err
	})
	return total, err
}

func eachDamaged(folder disk.FS, open func(string) (disk.File, error), use func(disk.File) error) error {
	names, err := folder.List()
	for _, name := range names {
		if !strings.HasPrefix(name, damagedPrefix+SegmentPrefix) {
			continue
		}
		file, err := open(name)
		if err == nil {
			err = errors.Join(use(file), file.Close())
		}
		if err != nil {
			return err
		}
	}
	return err
}

// Read returns an entry's data. It is safe for concurrent use.
func (r *Remains) Read(e Entry) ([]byte, error) { return r.log.Read(e) }

// Close closes the files.
func (r *Remains) Close() error { return r.log.closeFiles() }

func readRemains(folder disk.FS, prefix string, pastDamage bool) (*Remains, error) {
	names, err := folder.List()
	if err != nil {
		return nil, err
	}
	r := &Remains{Groups: map[int]*Group{}, log: &Log{folder: folder, files: map[uint64]segmentFile{}}}
	var segments []uint64
	for _, name := range names {
		if number, err := strconv.ParseUint(strings.TrimPrefix(name, prefix+SegmentPrefix), 10, 63); err == nil && name == prefix+segmentName(number) {
			segments = append(segments, number)
		}
	}
	for i, segment := range segments {
		if i > 0 && segment != segments[i-1]+1 {
			r.note(missing(segment - 1))
		}
		if r.Damage != nil && !pastDamage {
			break
		}
		file, err := folder.Open(prefix + segmentName(segment))
		if err == nil {
			r.log.files[segment] = file
			err = r.readSegment(&segmentReader{file: file, segment: segment}, i == len(segments)-1, pastDamage)
		}
		if err == nil {
			err = r.log.letGo(segment, prefix+segmentName(segment))
		}
		if err != nil {
			return nil, errors.Join(err, r.Close())
		}
	}
	return r, nil
}

func (r *Remains) note(damage error) {
	if r.Damage == nil {
		r.Damage = damage
	}
}

func (r *Remains) readSegment(s *segmentReader, last, pastDamage bool) (err error) {
	if s.size, err = s.file.Size(); err != nil {
		return err
	}
	for offset := int64(0); offset < s.size; {
		records, end, err := s.frame(offset)
		if errors.Is(err, errBadFrame) || errors.Is(err, errDirectory) {
			if end, err = s.nextFrame(offset); err != nil {
				return err
			}
			if torn := end == s.size && (last || offset > 0 && s.size-offset <= footerBytes); !torn {
				r.note(fmt.Errorf("%s is %w at byte %d", segmentName(s.segment), disk.ErrDamaged, offset))
			}
			if !pastDamage {
				return nil
			}
			records, err = s.intactPart(offset)
		}
		if err != nil {
			return err
		}
		if isFooter(records) {
			if last {
				r.note(missing(s.segment + 1))
			}
			return nil
		}
		r.merge(records)
		offset = end
	}
	return nil
}

// intactPart returns the records of a bad frame, less the entries that fail their checksums.
func (r *segmentReader) intactPart(offset int64) ([]record, error) {
	records, _, err := r.directory(offset)
	if errors.Is(err, errBadFrame) || errors.Is(err, errDirectory) {
		return nil, nil
	}
	for i := range records {
		records[i].entries = slices.DeleteFunc(records[i].entries, func(e Entry) bool {
			_, failure := r.readChecked(e.offset, e.Length, e.Checksum)
			if !errors.Is(failure, errBadFrame) {
				err = errors.Join(err, failure)
			}
			return failure != nil
		})
	}
	return records, err
}

// merge is Log.merge, but allows gaps.
func (r *Remains) merge(records []record) {
	for _, next := range records {
		g := r.Groups[next.group]
		// A bootstrap that differs from the last shows that the frame which began it was lost.
		if g == nil || next.action == newBootstrap || next.action == repeatBootstrap && g.Bootstrap != nil && !bytes.Equal(g.Bootstrap, next.bootstrap) {
			g = &Group{}
			r.Groups[next.group] = g
		}
		if g.State = next.state; next.action != keepBootstrap {
			g.Bootstrap = next.bootstrap
		}
		for _, e := range next.entries {
			kept := len(g.Entries)
			for kept > 0 && g.Entries[kept-1].Index >= e.Index {
				kept--
			}
			g.Entries = append(g.Entries[:kept], e)
		}
	}
}
