package wal

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/larkfeed/freshet/internal/storage/disk"
)

const (
	// SegmentPrefix begins the name of each file of the log.
	SegmentPrefix = "log-"
	damagedPrefix = "damaged-"
	bufferBytes   = 256 << 10
)

// errBadFrame is a torn write or damage: only what follows it can tell.
var errBadFrame = errors.New("a frame fails its checksum")

// Contents is what Open found.
type Contents struct {
	Groups map[int]*Group
	// Segment is the new segment that appends go to.
	Segment uint64
	// Damage is why this start quarantined the log, leaving no Groups.
	Damage error
	// Quarantined says that this start or an earlier one did so.
	Quarantined bool
	// NearlyFull says that OpenMakingRoom found the disk so.
	NearlyFull bool
}

// Group is one group's share of the log.
type Group struct {
	Bootstrap []byte
	State     State
	// Entries have consecutive indexes. Those in trimmed segments are missing from the front.
	Entries []Entry
}

// Open reads the log in a folder, or starts one. It cuts off a torn tail. It never
// cuts at damage, which would pass off a shorter log as whole: it renames all
// segments to "damaged-…", and starts a new log.
func Open(folder disk.FS) (*Log, Contents, error) { return OpenMakingRoom(folder, nil) }

// OpenMakingRoom is Open for a disk that may have filled. If that has less room than a quarter of the log takes, it
// deletes the oldest segments before it writes anything. needless says how many of a group's first entries can go with them.
func OpenMakingRoom(folder disk.FS, needless func(group int, stored *Group) int) (*Log, Contents, error) {
	l := &Log{
		folder: folder, latest: map[int]record{}, files: map[uint64]segmentFile{},
		buffer: make([]byte, bufferBytes),
	}
	contents, err := l.recover()
	if err == nil {
		// An earlier start may have failed before its segment's name was durable.
		// A later name must not outlive that one, or the gap would look like damage.
		err = folder.SyncFolder()
	}
	if err == nil && needless != nil {
		contents.NearlyFull, err = l.nearlyFull()
	}
	if err == nil && contents.NearlyFull { // otherwise the log stays, since other members may catch up from it
		err = l.makeRoom(contents.Groups, needless)
	}
	if err == nil {
		contents.Segment, err = l.Rotate()
	}
	if err != nil {
		return nil, Contents{}, errors.Join(fmt.Errorf("open the log in %s: %w", folder, err), contents.Damage, l.closeFiles())
	}
	return l, contents, nil
}

func (l *Log) nearlyFull() (bool, error) {
	logBytes, err := l.bytesFrom(0)
	if err != nil {
		return false, err
	}
	free, err := l.folder.Free()
	return free < logBytes/4, err
}

// makeRoom follows a sync of the folder, so the checkpoints that needless goes by are durable.
func (l *Log) makeRoom(groups map[int]*Group, needless func(group int, stored *Group) int) error {
	keep := l.segment // the last one has every group's state and bootstrap
	for _, number := range slices.Sorted(maps.Keys(groups)) {
		g := groups[number]
		if count := needless(number, g); count < len(g.Entries) {
			keep = min(keep, g.Entries[count].Segment)
		}
	}
	for _, g := range groups {
		g.Entries = slices.DeleteFunc(g.Entries, func(e Entry) bool { return e.Segment < keep })
	}
	return errors.Join(l.Trim(keep), l.removeSpares())
}

func (l *Log) recover() (Contents, error) {
	names, err := l.folder.List()
	if err != nil {
		return Contents{}, err
	}
	var segments []uint64
	var damaged []string
	for _, name := range names {
		if number, err := strconv.ParseUint(strings.TrimPrefix(name, SegmentPrefix), 10, 63); err == nil && name == segmentName(number) {
			segments = append(segments, number)
			l.segment = number
		} else if strings.HasPrefix(name, damagedPrefix+SegmentPrefix) {
			damaged = append(damaged, name)
		} else if isSpare(name) || isUnfinishedCopy(name) {
			l.spares = append(l.spares, name)
		}
	}
	if err := l.removeSpares(); err != nil {
		return Contents{}, err
	}
	contents := Contents{Groups: map[int]*Group{}, Quarantined: len(damaged) > 0}
	for i, segment := range segments {
		if i > 0 && segment != segments[i-1]+1 {
			err = missing(segment - 1)
		} else {
			err = l.replay(segment, contents.Groups)
		}
		if err == nil && i == len(segments)-1 && l.lastWithFooter == l.segment && l.lastWithFooter != 0 {
			err = missing(l.lastWithFooter + 1)
			l.segment = max(l.segment, segment)
		}
		if err == nil && i < len(segments)-2 { // if the last is empty, the one before it has yet to get its footer
			err = l.letGo(segment, segmentName(segment))
		}
		if errors.Is(err, disk.ErrDamaged) {
			clear(l.latest)
			return Contents{Damage: err, Quarantined: true}, errors.Join(l.closeFiles(), l.quarantine(segments, damaged))
		} else if err != nil {
			return Contents{}, err
		}
	}
	return contents, nil
}

func missing(segment uint64) error {
	return fmt.Errorf("the log is %w: %s is missing or empty", disk.ErrDamaged, segmentName(segment))
}

// quarantine keeps the damaged log for people to study, in place of any earlier one.
func (l *Log) quarantine(segments []uint64, earlier []string) error {
	for _, segment := range segments {
		name := segmentName(segment)
		earlier = slices.DeleteFunc(earlier, func(old string) bool { return old == damagedPrefix+name })
		if err := errors.Join(l.folder.Rename(name, damagedPrefix+name), l.folder.SyncFolder()); err != nil {
			return err
		}
	}
	for _, name := range earlier {
		if err := l.folder.Remove(name); err != nil {
			return err
		}
	}
	return nil
}

func (l *Log) replay(segment uint64, groups map[int]*Group) error {
	file, err := l.folder.Open(segmentName(segment))
	if err != nil {
		return err
	}
	l.files[segment] = file
	r := segmentReader{file: file, segment: segment}
	r.size, err = file.Size()
	if err != nil {
		return err
	}
	var previous, offset int64
	for offset < r.size {
		records, end, err := r.frame(offset)
		if errors.Is(err, errBadFrame) && segment == l.segment {
			err = r.checkTorn(offset)
			if err == nil {
				break
			}
		}
		if errors.Is(err, errBadFrame) && segment < l.segment && offset > 0 && r.size-offset <= footerBytes {
			break // a torn footer
		}
		if err == nil && isFooter(records) {
			l.lastWithFooter = segment
			return nil
		}
		if err == nil {
			err = l.merge(records, groups)
		}
		if errors.Is(err, errBadFrame) || errors.Is(err, errDirectory) {
			return fmt.Errorf("%s is %w at byte %d: %w", segmentName(segment), disk.ErrDamaged, offset, err)
		} else if err != nil {
			return err
		}
		previous, offset = offset, end
	}
	if offset > 0 {
		l.size = offset // where its footer goes
	}
	if segment < l.segment {
		return nil
	}
	if offset == 0 {
		// Take its number again, so that starts that keep failing leave one file and not many.
		l.segment--
		delete(l.files, segment)
		return file.Close()
	}
	return r.settle(previous, offset)
}

func (l *Log) merge(records []record, groups map[int]*Group) error {
	for _, r := range records {
		l.remember(r)
		g := groups[r.group]
		if g == nil || r.action == newBootstrap {
			g = &Group{}
			groups[r.group] = g
		}
		g.Bootstrap, g.State = l.latest[r.group].bootstrap, r.state
		for _, e := range r.entries {
			kept := uint64(0)
			if len(g.Entries) > 0 && e.Index > g.Entries[0].Index {
				kept = e.Index - g.Entries[0].Index
			}
			if kept > uint64(len(g.Entries)) {
				return fmt.Errorf("%w: group %d lacks the entries before %d", errDirectory, r.group, e.Index)
			}
			g.Entries = append(g.Entries[:kept], e)
		}
	}
	return nil
}

type segmentReader struct {
	file    disk.File
	segment uint64
	size    int64
	scratch []byte
}

// read returns bytes that are valid until the next call.
func (r *segmentReader) read(offset, length int64) ([]byte, error) {
	if length > r.size-offset {
		return nil, errBadFrame
	}
	if length == 0 {
		return nil, nil
	}
	r.scratch = slices.Grow(r.scratch[:0], int(length))[:length]
	_, err := r.file.ReadAt(r.scratch, offset)
	return r.scratch, err
}

func (r *segmentReader) readChecked(offset int64, length, want uint32) ([]byte, error) {
	data, err := r.read(offset, int64(length))
	if err == nil && Checksum(data) != want {
		err = errBadFrame
	}
	return data, err
}

// frame checks all of the frame at offset, and returns its records and its end.
func (r *segmentReader) frame(offset int64) ([]record, int64, error) {
	records, end, err := r.directory(offset)
	for _, record := range records {
		for _, e := range record.entries {
			if _, err := r.readChecked(e.offset, e.Length, e.Checksum); err != nil {
				return nil, 0, err
			}
		}
	}
	return records, end, err
}

// directory is frame, but does not check the entries' data.
func (r *segmentReader) directory(offset int64) ([]record, int64, error) {
	front, err := r.read(offset, headerBytes)
	if err != nil {
		return nil, 0, err
	}
	h, ok := parseHeader(front, r.segment, offset)
	if !ok {
		return nil, 0, errBadFrame
	}
	directory, err := r.readChecked(offset+headerBytes, h.directoryBytes, h.directoryChecksum)
	if err != nil {
		return nil, 0, err
	}
	records, err := parseDirectory(bytes.Clone(directory))
	end := locate(records, r.segment, offset+headerBytes+int64(h.directoryBytes))
	if err != nil || end != offset+h.frameBytes() {
		return nil, 0, errDirectory
	}
	return records, end, nil
}

// checkTorn returns errBadFrame if any frame begins after the bad one at offset.
func (r *segmentReader) checkTorn(offset int64) error {
	next, err := r.nextFrame(offset)
	if err == nil && next < r.size {
		return errBadFrame
	}
	return err
}

// nextFrame returns where the first frame after offset begins, or the segment's size if none does.
func (r *segmentReader) nextFrame(offset int64) (int64, error) {
	for start := offset + 1; start < r.size; start += bufferBytes {
		window, err := r.read(start, min(bufferBytes+headerBytes, r.size-start))
		if err != nil {
			return 0, err
		}
		for at := 0; ; at++ {
			skip := bytes.Index(window[at:], []byte(magic))
			if skip < 0 {
				break
			}
			at += skip
			if _, ok := parseHeader(window[at:], r.segment, start+int64(at)); ok {
				return start + int64(at), nil
			}
		}
	}
	return r.size, nil
}

// settle cuts the segment at end, and makes its last frame durable. That frame
// may be only in the page cache, and after a failed fsync not even marked dirty
// there, so it is written again.
func (r *segmentReader) settle(last, end int64) error {
	if _, err := io.Copy(io.NewOffsetWriter(r.file, last), io.NewSectionReader(r.file, last, end-last)); err != nil {
		return err
	}
	if err := r.file.Truncate(end); err != nil {
		return err
	}
	return r.file.Sync()
}
