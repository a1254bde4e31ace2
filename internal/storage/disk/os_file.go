package disk

// A file that has a second name is never changed. That name may be in a backup made by `cp -al`, which shares the file's
// bytes with the folder. Even an append would harm it: a log's backup would gain the footer of a segment that it lacks.
// So the first change puts a private copy in the file's place, and the backup keeps the original.

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"sync"
	"syscall"
)

// copySuffix ends the name of a private copy until it is in its place.
const copySuffix = ".copy" + Unfinished

// osFile is an open file of an osFolder. No other osFile may be writing to the same file.
type osFile struct {
	folder osFolder
	// mu is held for writing only while file is replaced by its copy.
	mu   sync.RWMutex
	file *os.File
}

func (f *osFile) Read(p []byte) (int, error) {
	f.mu.RLock()
	defer f.mu.RUnlock()
	return f.file.Read(p)
}

func (f *osFile) ReadAt(p []byte, offset int64) (int, error) {
	f.mu.RLock()
	defer f.mu.RUnlock()
	return f.file.ReadAt(p, offset)
}

func (f *osFile) Write(p []byte) (n int, err error) {
	err = f.change(wholeFile, func() (err error) {
		n, err = f.file.Write(p)
		return err
	})
	return n, err
}

func (f *osFile) WriteAt(p []byte, offset int64) (n int, err error) {
	err = f.change(wholeFile, func() (err error) {
		n, err = f.file.WriteAt(p, offset)
		return err
	})
	return n, err
}

func (f *osFile) Truncate(size int64) error {
	return f.change(size, func() error { return f.file.Truncate(size) })
}

func (f *osFile) Sync() error {
	f.mu.RLock()
	defer f.mu.RUnlock()
	return syncData(f.file)
}

func (f *osFile) Close() error {
	f.mu.RLock()
	defer f.mu.RUnlock()
	return f.file.Close()
}

func (f *osFile) Size() (int64, error) {
	info, err := f.stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

func (f *osFile) Linked() (bool, error) {
	info, err := f.stat()
	return err == nil && isLinked(info), err
}

func (f *osFile) stat() (fs.FileInfo, error) {
	f.mu.RLock()
	defer f.mu.RUnlock()
	return f.file.Stat()
}

func isLinked(info fs.FileInfo) bool { return info.Sys().(*syscall.Stat_t).Nlink > 1 }

const wholeFile = 1<<63 - 1

// change calls apply once the file has no other name. The change leaves no more than the first keep bytes as they are.
func (f *osFile) change(keep int64, apply func() error) error {
	linked, err := f.Linked()
	if linked {
		err = f.unlink(keep)
	}
	if err != nil {
		return err
	}
	f.mu.RLock()
	defer f.mu.RUnlock()
	return apply()
}

// unlink durably replaces the file by a copy of its first bytes. A crash leaves one or the other under the file's name.
func (f *osFile) unlink(keep int64) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	info, err := f.file.Stat()
	if err != nil || !isLinked(info) {
		return err
	}
	name, err := f.folder.nameOf(info)
	if err == nil {
		err = f.replaceByCopy(f.folder.path(name), min(keep, info.Size()), info.Mode().Perm())
	}
	if err != nil {
		return fmt.Errorf("copy %s, which has a hard link that must not change: %w", f.file.Name(), err)
	}
	return f.folder.SyncFolder()
}

func (f *osFile) replaceByCopy(path string, bytes int64, mode fs.FileMode) error {
	position, err := f.file.Seek(0, io.SeekCurrent)
	if err != nil {
		return err
	}
	_ = os.Remove(path + copySuffix) // a crash may have left one, which a backup may have linked
	private, err := os.OpenFile(path+copySuffix, os.O_RDWR|os.O_CREATE|os.O_EXCL, mode)
	if err != nil {
		return err
	}
	_, err = io.CopyBuffer(struct{ io.Writer }{private}, io.NewSectionReader(f.file, 0, bytes), make([]byte, 1<<20))
	if err == nil {
		_, err = private.Seek(position, io.SeekStart)
	}
	if err == nil {
		err = syncData(private)
	}
	if err == nil {
		err = os.Rename(path+copySuffix, path)
	}
	if err != nil {
		return errors.Join(err, private.Close(), os.Remove(path+copySuffix))
	}
	original := f.file
	f.file = private
	return original.Close()
}

// nameOf finds an open file in the folder. It may have been renamed since it was opened.
func (f osFolder) nameOf(file fs.FileInfo) (string, error) {
	names, err := f.List()
	if err != nil {
		return "", err
	}
	for _, name := range names {
		if info, err := os.Stat(f.path(name)); err == nil && os.SameFile(info, file) {
			return name, nil
		}
	}
	return "", fs.ErrNotExist
}
