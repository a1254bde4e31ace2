package checkpoint

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
)

// A file that the system will not read, for a wrong owner or a disk that stumbles, may be whole, and may be the last copy of its rows.
// So it is renamed where a damaged one is deleted. The node is filled by its peers, and its next save does not replace the file.

const unreadablePrefix = "unreadable-"

// Unreadable reports whether an error is the system's, and says nothing of what a file holds.
func Unreadable(err error) bool {
	_, ofSystem := errors.AsType[*fs.PathError](err)
	return ofSystem && !errors.Is(err, fs.ErrNotExist)
}

// keepUnreadable renames a partition's checkpoint and logs to unreadable-N-*. So that a disk that always fails
// does not fill up, it keeps maxQuarantined of each partition, and leaves later ones for a save to replace.
func (c *Cache) keepUnreadable(f *file, cause error) {
	names, err := c.folder.List()
	for number := 1; err == nil && number <= maxQuarantined; number++ {
		prefix := fmt.Sprintf("%s%d-", unreadablePrefix, number)
		if slices.Contains(names, prefix+f.name) {
			continue
		}
		c.log.Warn("set aside a file that cannot be read; delete it if other nodes hold its rows", "file", prefix+f.name, "error", cause)
		// The checkpoint goes last, so that after a crash the rest follows it under the same number.
		for _, name := range slices.Backward(names) {
			if name == f.name || strings.HasPrefix(name, f.name+".") {
				err = errors.Join(err, c.folder.Rename(name, prefix+name))
			}
		}
		if err = errors.Join(err, c.folder.SyncFolder()); err == nil {
			f.removed = true
			return
		}
	}
	c.log.Warn("cannot read a file or set it aside; it will be made anew", "file", f.name, "error", errors.Join(cause, err))
}

// UnreadableFiles names the files that keepUnreadable has renamed, at this start or an earlier one.
func (c *Cache) UnreadableFiles() []string {
	names, _ := c.folder.List() // Trouble reports a disk that fails
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, unreadablePrefix) })
}
