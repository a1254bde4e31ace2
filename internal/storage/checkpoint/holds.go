package checkpoint

import (
	"slices"
	"time"

	"github.com/larkfeed/freshet/internal/model/partition"
)

// A relay's partitions can change while it runs. None of these calls may run beside a save.

// Saved lists the partitions of which the folder has a file.
func (c *Cache) Saved() []partition.ID {
	names, _ := c.folder.List() // Trouble reports a disk that fails
	return slices.DeleteFunc(partition.All(c.self.Partitions), func(p partition.ID) bool { return !slices.Contains(names, fileName(p)) })
}

// Add keeps a copy saved from now on. Unlike Load, it puts nothing into the copy.
func (c *Cache) Add(now time.Duration, p partition.ID, copy Copy) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.files[p] = &file{name: fileName(p), partition: p, copy: copy, schedule: schedule{last: now}, log: logging{interrupted: true}}
}

// Remove stops saving a partition, and deletes its files, unless they were never loaded; see legacy.go.
func (c *Cache) Remove(p partition.ID) {
	c.mu.Lock()
	f := c.files[p]
	c.files[p] = nil
	c.mu.Unlock()
	if f != nil && c.setAsideIfWithoutID(f) == nil {
		c.finishLog(f)
		c.removeLogs(f)
		_ = c.folder.Remove(f.name) // only to free space
	}
}
