package checkpoint

import (
	"time"

	"github.com/larkfeed/freshet/internal/model/partition"
)

// A relay's partitions can change while it runs. Neither of these calls may run beside a save.

// Add keeps a copy saved from now on. Unlike Load, it puts nothing into the copy.
func (c *Cache) Add(now time.Duration, p partition.ID, copy Copy) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.files[p] = &file{name: fileName(p), partition: p, copy: copy, schedule: schedule{last: now}, log: logging{interrupted: true}}
}

// Remove stops saving a partition, and deletes its files.
func (c *Cache) Remove(p partition.ID) {
	c.mu.Lock()
	f := c.files[p]
	c.files[p] = nil
	c.mu.Unlock()
	if f != nil {
		c.finishLog(f)
		c.removeLogs(f)
		_ = c.folder.Remove(f.name) // only to free space
	}
}
