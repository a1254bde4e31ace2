// Package disk is a node's data folder: a real one, or one in memory that can
// lose power, fill up and rot.
package disk

import (
	"errors"
	"io"
	"strings"
)

// FS is one flat folder. It is safe for concurrent use.
//
// A file's contents are durable once its Sync returns, and its name once
// SyncFolder does. A crash keeps any subset of the rest.
type FS interface {
	// Create makes an empty file, or empties the one of that name.
	Create(name string) (File, error)
	// Open opens a file to read and write. If there is none, the error is fs.ErrNotExist.
	Open(name string) (File, error)
	// Rename replaces newName atomically.
	Rename(oldName, newName string) error
	Remove(name string) error
	// List returns the names in the folder, sorted.
	List() ([]string, error)
	SyncFolder() error
	// Free returns about how many more bytes the folder can take.
	Free() (int64, error)
	// Lock keeps other processes out until the result is closed or this one
	// dies. If another holds the lock, the error is ErrLocked.
	Lock() (io.Closer, error)
	// String says where the folder is.
	String() string
}

// File is an open file. Read and Write share a position that starts at zero.
type File interface {
	io.ReadWriteCloser
	io.ReaderAt
	io.WriterAt
	Size() (int64, error)
	Truncate(size int64) error
	// Linked reports whether the file has another name, as in a backup by hard links.
	// No change shows under that name, so the next one costs a copy of the file.
	Linked() (bool, error)
	// Sync makes the contents durable. After it fails, what it was to write
	// may be lost even though a later Sync succeeds.
	Sync() error
}

// ErrLocked says that a folder is in use.
var ErrLocked = errors.New("another process is using it: stop that one, or give this one another --data")

// Unfinished ends the name of a file that is not yet in its place, such as one that Replace is writing.
const Unfinished = ".tmp"

// Replace makes name hold what write writes, durably. After an error or a
// crash, name holds either all of that or what it held before.
func Replace(folder FS, name string, write func(io.Writer) error) error {
	file, err := folder.Create(name + Unfinished)
	if err != nil {
		return err
	}
	err = write(file)
	if err == nil {
		err = file.Sync()
	}
	err = errors.Join(err, file.Close())
	if err == nil {
		err = folder.Rename(name+Unfinished, name)
	}
	if err != nil {
		_ = folder.Remove(name + Unfinished) // only to free space: nothing reads it
		return err
	}
	return folder.SyncFolder()
}

// RemoveUnfinished frees the space of each Replace that a crash cut short. None may be running.
func RemoveUnfinished(folder FS) error {
	names, err := folder.List()
	for _, name := range names {
		if strings.HasSuffix(name, Unfinished) {
			err = errors.Join(err, folder.Remove(name))
		}
	}
	return err
}
