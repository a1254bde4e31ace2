package paths

// A link such as checkpoints/latest moves while a long import reads through it, and a trainer deletes its older saves.
// So a reader follows each link once, and holds its files open.

import (
	"io"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// Resolve returns a path without links. If it cannot, the path is returned as it is, and opening it will say why.
func Resolve(name string) string {
	if InBucket(name) {
		return name
	}
	resolved, err := filepath.EvalSymlinks(name)
	if err != nil {
		return name
	}
	return resolved
}

// ResolveFolders returns the paths with no links among their folders. A file keeps its name, which may say what it is a part of.
// Files that were given in one folder stay in one, even if its link moves during the call.
func ResolveFolders(given []string) (resolved []string) {
	folders := map[string]string{}
	for _, name := range given {
		folder, file := filepath.Split(name)
		if info, err := os.Stat(name); err != nil || info.IsDir() || InBucket(name) {
			folder, file = name, ""
		}
		if _, known := folders[folder]; !known {
			folders[folder] = Resolve(folder)
		}
		if file == "" {
			resolved = append(resolved, folders[folder])
		} else {
			resolved = append(resolved, filepath.Join(folders[folder], file))
		}
	}
	return resolved
}

// MostHeld returns how many files a process may hold open, and have descriptors left for its other work.
func MostHeld() int {
	descriptors := unix.Rlimit{Cur: 1024}
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &descriptors) // which cannot fail, and the usual limit would do if it did
	return int(min(descriptors.Cur/4, 1<<20))
}

// Again returns an open local file as it is now, whatever has become of its name. Closing the result leaves the file open.
func (f *File) Again() (*File, error) {
	info, err := f.reader.(*os.File).Stat()
	if err != nil {
		return nil, err
	}
	return &File{reader: borrowed{f.reader}, Size: info.Size(), Modified: info.ModTime(), info: f.info}, nil
}

type borrowed struct{ io.ReaderAt }

func (borrowed) Close() error { return nil }
