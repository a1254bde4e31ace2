package disk

import (
	"errors"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
)

const (
	// ReserveFile has no contents. It may be deleted at any time, and a backup can leave it out.
	ReserveFile = "reserved-room"
	// reserveStep is the least by which the file changes.
	reserveStep = 256 << 10
)

// Reserve is room on a disk that other programs cannot take. To the folders that it covers it is simply free room:
// a write that finds the disk full shortens the reserve's file, and is made again. It is safe for concurrent use.
type Reserve struct {
	folder osFolder
	// changing is held while the file's size, and so bytes, changes.
	changing sync.Mutex
	bytes    atomic.Int64
}

// OpenReserve takes over what earlier runs have reserved in a folder, which must be locked.
// It leaves the file to a backup that has linked it, and reserves anew.
func OpenReserve(path string) *Reserve {
	r := &Reserve{folder: osFolder(path)}
	if info, err := os.Stat(r.path()); err == nil && isLinked(info) {
		_ = os.Remove(r.path()) // a folder that refuses this fails the node's next write
	}
	r.measure()
	return r
}

func (r *Reserve) path() string { return filepath.Join(string(r.folder), ReserveFile) }

// measure counts blocks, since a restore from a backup may have left a file with holes.
func (r *Reserve) measure() {
	var bytes int64
	if info, err := os.Stat(r.path()); err == nil {
		bytes = min(info.Size(), 512*info.Sys().(*syscall.Stat_t).Blocks)
	}
	r.bytes.Store(bytes)
}

// Keep brings the reserve near a size, but leaves at least as much free as it takes. A system that cannot reserve room gets none.
// It shrinks only beside as much free room, since a node that is loading its rows asks for too little, and might not get the room back.
func (r *Reserve) Keep(want int64) {
	r.changing.Lock()
	defer r.changing.Unlock()
	r.measure()
	free, err := r.folder.Free()
	has := r.bytes.Load()
	switch size := min(want, (has+free)/2); {
	case err != nil:
	case size >= has+reserveStep:
		allocate(r.path(), size)
	case has > want+want/4 && free > has:
		_ = os.Truncate(r.path(), want) // the next call tries again
	}
	r.measure()
}

// retrying calls write until it does not fail for want of room, or the reserve is spent. Each try frees twice as much as the last.
func (r *Reserve) retrying(write func() error) error {
	err := write()
	for step := int64(reserveStep); errors.Is(err, syscall.ENOSPC) && r.give(step); step *= 2 {
		err = write()
	}
	return err
}

// give reports whether it has freed anything.
func (r *Reserve) give(bytes int64) bool {
	r.changing.Lock()
	defer r.changing.Unlock()
	had := r.bytes.Load()
	_ = os.Truncate(r.path(), max(had-bytes, 0)) // the measurement shows whether it worked
	r.measure()
	return r.bytes.Load() < had
}

// Cover returns a folder of the same disk, with the reserve as a part of its room.
func (r *Reserve) Cover(folder FS) FS { return coveredFolder{folder, r} }

type coveredFolder struct {
	FS
	reserve *Reserve
}

func (f coveredFolder) Create(name string) (File, error) { return f.cover(f.FS.Create, name) }
func (f coveredFolder) Open(name string) (File, error)   { return f.cover(f.FS.Open, name) }

func (f coveredFolder) cover(open func(string) (File, error), name string) (File, error) {
	var file File
	err := f.reserve.retrying(func() (err error) {
		file, err = open(name)
		return err
	})
	if err != nil {
		return nil, err
	}
	return coveredFile{file, f.reserve}, nil
}

func (f coveredFolder) Rename(oldName, newName string) error {
	return f.reserve.retrying(func() error { return f.FS.Rename(oldName, newName) })
}

func (f coveredFolder) Free() (int64, error) {
	free, err := f.FS.Free()
	return free + f.reserve.bytes.Load(), err
}

// coveredFile never repeats a Sync, since one that has failed may have lost what it was to write.
type coveredFile struct {
	File
	reserve *Reserve
}

func (f coveredFile) Write(p []byte) (written int, err error) {
	err = f.reserve.retrying(func() error {
		n, err := f.File.Write(p[written:])
		written += n
		return err
	})
	return written, err
}

func (f coveredFile) WriteAt(p []byte, offset int64) (n int, err error) {
	err = f.reserve.retrying(func() (err error) {
		n, err = f.File.WriteAt(p, offset)
		return err
	})
	return n, err
}

func (f coveredFile) Truncate(size int64) error {
	return f.reserve.retrying(func() error { return f.File.Truncate(size) })
}
