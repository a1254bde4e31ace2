// Package paths reads and writes a user's files by their path, which is either local or like s3://bucket/key.
package paths

import (
	"errors"
	"io"
	"os"
	"path"
	"path/filepath"
	"strings"
	"time"

	"github.com/larkfeed/freshet/internal/storage/disk"
)

const s3Scheme = "s3://"

// InBucket reports whether a path is in an object store.
func InBucket(name string) bool { return strings.HasPrefix(name, s3Scheme) }

// Join is filepath.Join, but keeps the two slashes of s3://.
func Join(folder, name string) string {
	if rest, inBucket := strings.CutPrefix(folder, s3Scheme); inBucket {
		return s3Scheme + path.Join(rest, name)
	}
	return filepath.Join(folder, name)
}

// Clean is likewise filepath.Clean.
func Clean(name string) string { return Join(name, ".") }

// Dir is likewise filepath.Dir, for the path of a file.
func Dir(name string) string { return Join(name, "..") }

// File is one that is open for reading.
type File struct {
	reader
	Size     int64
	Modified time.Time

	info os.FileInfo // of a local file
	eTag string      // of an object
}

type reader interface {
	io.ReaderAt
	io.Closer
}

// SameAs reports whether the file has been neither replaced nor written to since an earlier opening.
func (f *File) SameAs(earlier *File) bool {
	if f.info == nil {
		return f.Size == earlier.Size && f.eTag == earlier.eTag
	}
	return f.Size == earlier.Size && os.SameFile(f.info, earlier.info) && f.Modified.Equal(earlier.Modified)
}

// IsDatedFromItsStart reports whether Modified may be when the writing began, and not when it ended.
// S3 dates an object that was uploaded in parts that way, and ends its ETag with the number of parts.
func (f *File) IsDatedFromItsStart() bool { return strings.Contains(f.eTag, "-") }

// OpenUploads returns the paths of the objects under a folder of a bucket whose upload has been begun, and neither finished nor aborted.
func OpenUploads(folder string) ([]string, error) { return locate(folder).openUploads() }

// Open returns an error that is fs.ErrNotExist if there is no such file.
func Open(name string) (*File, error) {
	if InBucket(name) {
		object, err := locate(name).open()
		if err != nil {
			return nil, err
		}
		return &File{reader: object, Size: object.size, Modified: object.modified, eTag: object.eTag}, nil
	}
	file, err := os.Open(name)
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &File{reader: file, Size: info.Size(), Modified: info.ModTime(), info: info}, nil
}

// ReadFile returns all of a file.
func ReadFile(name string) ([]byte, error) {
	file, err := Open(name)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(io.NewSectionReader(file, 0, file.Size))
}

// Modified returns when a file was last written.
func Modified(name string) (time.Time, error) {
	file, err := Open(name)
	if err != nil {
		return time.Time{}, err
	}
	return file.Modified, file.Close()
}

// IsFolder returns an error if the path is neither a file nor a folder.
func IsFolder(name string) (bool, error) {
	if !InBucket(name) {
		info, err := os.Stat(name)
		return err == nil && info.IsDir(), err
	}
	names, err := List(name)
	if err == nil && len(names) == 0 {
		_, err = Open(name)
	}
	return len(names) > 0, err
}

// List returns the names in a folder, sorted.
func List(folder string) (names []string, _ error) {
	if InBucket(folder) {
		return locate(folder).list()
	}
	entries, err := os.ReadDir(folder)
	for _, entry := range entries {
		names = append(names, entry.Name())
	}
	return names, err
}

// Folder opens one to write whole files in, with disk.Replace. It is made if need be.
func Folder(name string) (disk.FS, error) {
	if InBucket(name) {
		return &bucketFolder{path: name}, nil
	}
	return disk.OS(name)
}

// ReadOnlyFolder opens one that exists.
func ReadOnlyFolder(name string) (disk.FS, error) {
	if InBucket(name) {
		return Folder(name)
	}
	return disk.ReadOnly(name)
}
