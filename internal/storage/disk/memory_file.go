package disk

import (
	"io"
	"io/fs"
	"maps"
	"slices"
	"syscall"
)

// sector is the unit that reaches a disk whole or not at all.
const sector = 512

// contents is a file of a Memory, guarded by its mutex.
type contents struct {
	// cached is what reads see, and stored what is sure to survive a crash.
	cached, stored []byte
	// dirty holds the sectors that the next Sync will store.
	dirty map[int]struct{}
}

func resized(data []byte, size int) []byte {
	return append(data[:min(size, len(data))], make([]byte, max(size-len(data), 0))...)
}

func (c *contents) markDirty(start, end int) {
	if c.dirty == nil {
		c.dirty = map[int]struct{}{}
	}
	for number := start / sector; number*sector < end; number++ {
		c.dirty[number] = struct{}{}
	}
}

func (c *contents) resize(size int) {
	if size > len(c.cached) {
		c.markDirty(len(c.cached), size)
	}
	c.cached = resized(c.cached, size)
}

// writeBack copies the dirty sectors that are chosen into data.
func (c *contents) writeBack(data []byte, chosen func() bool) []byte {
	end := min(len(data), len(c.cached))
	for _, number := range slices.Sorted(maps.Keys(c.dirty)) {
		if start := number * sector; start < end && chosen() {
			copy(data[start:], c.cached[start:min(start+sector, end)])
		}
	}
	return data
}

func (c *contents) afterCrash(survives func() bool) []byte {
	size := len(c.stored)
	if survives() {
		size = len(c.cached)
	}
	for size < len(c.cached) && survives() { // a growing file may stop anywhere
		size = min(size-size%sector+sector, len(c.cached))
	}
	return c.writeBack(resized(slices.Clone(c.stored), size), survives)
}

type memoryFile struct {
	*contents
	folder   *Memory
	name     string
	position int64
}

func (f *memoryFile) Read(p []byte) (int, error) {
	n, err := f.ReadAt(p, f.position)
	f.position += int64(n)
	if n > 0 {
		err = nil
	}
	return n, err
}

func (f *memoryFile) Write(p []byte) (int, error) {
	n, err := f.WriteAt(p, f.position)
	f.position += int64(n)
	return n, err
}

func (f *memoryFile) ReadAt(p []byte, offset int64) (int, error) {
	f.folder.mu.Lock()
	defer f.folder.mu.Unlock()
	n := copy(p, f.cached[min(int(offset), len(f.cached)):])
	if n < len(p) {
		return n, io.EOF
	}
	return n, nil
}

func (f *memoryFile) WriteAt(p []byte, offset int64) (n int, err error) {
	err = f.folder.change(Write, f.name, func() error {
		start, end := int(offset), int(offset)+len(p)
		if growth := end - len(f.cached); growth > 0 {
			f.resize(len(f.cached) + int(min(int64(growth), f.folder.freeLocked())))
		}
		n = copy(f.cached[min(start, len(f.cached)):], p)
		f.markDirty(start, start+n)
		if n < len(p) {
			return syscall.ENOSPC
		}
		return nil
	})
	return n, err
}

func (f *memoryFile) Size() (int64, error) {
	f.folder.mu.Lock()
	defer f.folder.mu.Unlock()
	return int64(len(f.cached)), nil
}

func (f *memoryFile) Truncate(size int64) error {
	return f.folder.change(Truncate, f.name, func() error {
		f.resize(int(size))
		return nil
	})
}

// Sync fails as Linux does: it forgets that the sectors were dirty, so reads
// still see them, the next Sync succeeds, and a crash loses them.
func (f *memoryFile) Sync() error {
	err := f.folder.injected(Sync, f.name)
	f.folder.mu.Lock()
	defer f.folder.mu.Unlock()
	defer clear(f.dirty)
	if err != nil {
		return &fs.PathError{Op: string(Sync), Path: f.name, Err: err}
	}
	f.stored = f.writeBack(resized(f.stored, len(f.cached)), func() bool { return true })
	return nil
}

func (f *memoryFile) Linked() (bool, error) { return false, nil }

func (f *memoryFile) Close() error { return nil }
