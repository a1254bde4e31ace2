package undo

// Finding pages for a new file, and freeing those of an old one, costs the kernel three times as much as the copy does.
// A busy log ends a segment and loses one in every period. So it keeps the last that it has lost as a *spare*, and writes the next over that.
//
// A segment is cut to its last block when it is ended. After a crash it may instead end in old bytes, and have old bytes inside a
// block that was not yet synced. An old block is as true as it ever was. Old runs in a new block are known by their versions.

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/larkfeed/freshet/internal/storage/disk"
)

// diskPageBytes is the unit of a write over old bytes. The kernel would first read a page that is written only in part.
const diskPageBytes = 4 << 10

var padding [diskPageBytes]byte

func (f *files) spareName() string { return fmt.Sprint("spare-undo-", f.group, disk.Unfinished) }

// retire deletes a segment, or makes it the spare if there is none and the log is being written.
func (f *files) retire(s *segment) error {
	var linked bool // one that a backup shares would have to be copied before it is written over
	mayKeep := f.spareBytes == 0 && s.bytes > 0 && f.writing != nil && f.use(s, func(file disk.File) (err error) {
		linked, err = file.Linked()
		return err
	}) == nil
	if mayKeep && !linked && f.folder.Rename(s.name, f.spareName()) == nil {
		f.spareBytes = s.bytes
		return nil
	}
	return f.remove(s.name)
}

func (f *files) remove(name string) error {
	if err := f.folder.Remove(name); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// removeSpare reports whether there was one.
func (f *files) removeSpare() (found bool, err error) {
	if f.spareBytes == 0 {
		return false, nil
	}
	f.spareBytes = 0
	return true, f.remove(f.spareName())
}

// create returns the file of a new segment, and how many old bytes it has.
func (f *files) create(name string) (file disk.File, oldBytes int64, err error) {
	if f.spareBytes > 0 && f.folder.Rename(f.spareName(), name) == nil {
		oldBytes, f.spareBytes = f.spareBytes, 0
		if file, err = f.folder.Open(name); err != nil {
			err = errors.Join(err, f.remove(name))
		}
		return file, oldBytes, err
	}
	file, err = f.folder.Create(name)
	return file, 0, err
}

// padded returns a block that is about to be written, with zeros over the old bytes of the page in which it ends.
func (f *files) padded(data []byte) []byte {
	end := f.writing.bytes + int64(len(data))
	return append(data, padding[:max(min(-end&(diskPageBytes-1), f.oldBytes-end), 0)]...)
}
