package checkpoint

import (
	"slices"
	"time"

	"github.com/larkfeed/freshet/internal/model/partition"
)

// A relay's partitions can change while it runs. None of these calls may run beside a save.

// Saved lists the copies of which the folder has a file.
func (c *Cache) Saved() []partition.CopyID {
	saved, _ := CopiesIn(c.folder) // Trouble reports a disk that fails
	return slices.DeleteFunc(saved, func(id partition.CopyID) bool { return int(id.Partition) >= c.self.Partitions })
}

// Add keeps a copy saved from now on. Unlike Load, it puts nothing into the copy.
func (c *Cache) Add(now time.Duration, id partition.CopyID, copy Copy) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.files[id] = &file{name: fileName(id), copyID: id, copy: copy, schedule: schedule{last: now}, log: logging{interrupted: true}}
}

// Remove stops saving a copy, and deletes its files, unless they were never loaded; see legacy.go.
func (c *Cache) Remove(id partition.CopyID) {
	c.mu.Lock()
	f := c.files[id]
	delete(c.files, id)
	c.mu.Unlock()
	if f != nil && c.quarantineIfWithoutID(f) == nil {
		c.finishLog(f)
		c.removeLogs(f)
		_ = c.folder.Remove(f.name) // only to free space
	}
}
