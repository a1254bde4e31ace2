package disk

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// OS returns the folder at path, and creates it durably if it is missing.
func OS(path string) (FS, error) {
	if err := makeFolder(filepath.Clean(path)); err != nil {
		return nil, err
	}
	return osFolder(path), nil
}

func makeFolder(path string) error {
	info, err := os.Stat(path)
	if err == nil && !info.IsDir() {
		return fmt.Errorf("%s is a file: name a folder", path)
	}
	parent := filepath.Dir(path)
	if !errors.Is(err, fs.ErrNotExist) || parent == path {
		return err
	}
	if err := makeFolder(parent); err != nil {
		return err
	}
	if err := os.Mkdir(path, 0o750); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return osFolder(parent).SyncFolder()
}

type osFolder string

func (f osFolder) String() string { return string(f) }

func (f osFolder) path(name string) string { return filepath.Join(string(f), name) }

// Create does not use O_TRUNC, which would empty the file under its other names too.
func (f osFolder) Create(name string) (File, error) {
	file, err := f.open(name, os.O_CREATE)
	if err != nil {
		return nil, err
	}
	size, err := file.Size()
	if size > 0 {
		err = file.Truncate(0)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// Open still reads a file that cannot be written, as on a volume that was mounted again read-only. Writes to it then fail.
func (f osFolder) Open(name string) (File, error) {
	file, err := f.open(name, 0)
	if errors.Is(err, unix.EROFS) || errors.Is(err, fs.ErrPermission) {
		return readOnlyFolder{f}.Open(name)
	}
	return file, err
}

func (f osFolder) open(name string, flags int) (File, error) {
	file, err := os.OpenFile(f.path(name), os.O_RDWR|flags, 0o640)
	if err != nil {
		return nil, err
	}
	return &osFile{folder: f, file: file}, nil
}

func (f osFolder) Rename(oldName, newName string) error {
	return os.Rename(f.path(oldName), f.path(newName))
}

func (f osFolder) Remove(name string) error { return os.Remove(f.path(name)) }

func (f osFolder) List() ([]string, error) {
	entries, err := os.ReadDir(string(f))
	names := make([]string, len(entries))
	for i, entry := range entries {
		names[i] = entry.Name()
	}
	return names, err
}

func (f osFolder) Free() (int64, error) {
	var stat unix.Statfs_t
	if err := unix.Statfs(string(f), &stat); err != nil {
		return 0, &fs.PathError{Op: "statfs", Path: string(f), Err: err}
	}
	return int64(stat.Bavail) * int64(stat.Bsize), nil
}

func (f osFolder) SyncFolder() error {
	folder, err := os.Open(string(f))
	if err != nil {
		return err
	}
	return errors.Join(folder.Sync(), folder.Close())
}

// Lock locks the folder itself, which works even on a full disk.
func (f osFolder) Lock() (io.Closer, error) {
	folder, err := os.Open(string(f))
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(folder.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		if errors.Is(err, unix.EWOULDBLOCK) {
			err = ErrLocked
		}
		return nil, errors.Join(err, folder.Close())
	}
	return folder, nil
}

// ReadOnly returns a folder that must exist, and may be on a volume that cannot be written. Every change to it fails.
func ReadOnly(path string) (FS, error) {
	info, err := os.Stat(path)
	if err == nil && !info.IsDir() {
		err = fmt.Errorf("%s is a file: name a folder", path)
	}
	return readOnlyFolder{osFolder(path)}, err
}

type readOnlyFolder struct{ osFolder }

func (f readOnlyFolder) Open(name string) (File, error) {
	file, err := os.Open(f.path(name))
	if err != nil {
		return nil, err
	}
	return readOnlyFile{&osFile{folder: f.osFolder, file: file}}, nil
}

// readOnlyFile fails every change as the system does, and so never replaces a linked file by a copy.
type readOnlyFile struct{ *osFile }

func (f readOnlyFile) Write(p []byte) (int, error)                 { return f.file.Write(p) }
func (f readOnlyFile) WriteAt(p []byte, offset int64) (int, error) { return f.file.WriteAt(p, offset) }
func (f readOnlyFile) Truncate(size int64) error                   { return f.file.Truncate(size) }

func (readOnlyFolder) Create(string) (File, error) { return nil, unix.EROFS }
func (readOnlyFolder) Rename(_, _ string) error    { return unix.EROFS }
func (readOnlyFolder) Remove(string) error         { return unix.EROFS }
