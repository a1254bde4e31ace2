package wal

// A node that is killed soon after each start never trims its log, and each start adds a segment. So the segments of
// earlier runs hold no descriptor. Those of this run do, since each of them took a cycle or many megabytes to make.

import (
	"errors"
	"io"

	"github.com/larkfeed/freshet/internal/storage/disk"
)

// segmentFile is what the log needs of a segment that it will not write to again.
type segmentFile interface {
	io.ReaderAt
	io.Closer
	Size() (int64, error)
	Linked() (bool, error)
}

// closedFile is a segmentFile that is open only during each call.
type closedFile struct {
	folder disk.FS
	name   string
	size   int64
}

func (f closedFile) with(use func(disk.File) error) error {
	file, err := f.folder.Open(f.name)
	if err != nil {
		return err
	}
	return errors.Join(use(file), file.Close())
}

func (f closedFile) ReadAt(p []byte, offset int64) (n int, err error) {
	err = f.with(func(file disk.File) (err error) {
		n, err = file.ReadAt(p, offset)
		return err
	})
	return n, err
}

func (f closedFile) Linked() (linked bool, err error) {
	err = f.with(func(file disk.File) (err error) {
		linked, err = file.Linked()
		return err
	})
	return linked, err
}

func (f closedFile) Size() (int64, error) { return f.size, nil }
func (f closedFile) Close() error         { return nil }

// letGo frees the descriptor of a segment that has been read through. Nothing else may be using the log.
func (l *Log) letGo(segment uint64, name string) error {
	file := l.files[segment]
	size, err := file.Size()
	l.files[segment] = closedFile{l.folder, name, size}
	return errors.Join(err, file.Close())
}

// writable returns one of the last two segments, which are always open, or nil if there is no such segment.
func (l *Log) writable(segment uint64) disk.File {
	file, _ := l.file(segment).(disk.File)
	return file
}
