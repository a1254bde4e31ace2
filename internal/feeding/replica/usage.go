package replica

import (
	"slices"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/feed"
	"github.com/larkfeed/freshet/internal/model/row"
)

// Usage returns a copy of a row's value, which is nil if it has none, and how the row is written and read.
func (c *Copy) Usage(now time.Duration, table row.Table, key row.Key) ([]byte, feed.Usage) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed {
		return nil, feed.Usage{}
	}
	value, usage := c.partition.Usage(now, table, key)
	usage.RowReads /= float64(c.options.Partitions) // all partitions are read about equally
	return slices.Clone(value), usage
}
