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

// LookedUp calls found with a sample of the rows that regions have lately looked up, and the lookups that each
// stands for. It takes one in every so many of the sample. A row's value is good only during that call.
func (c *Copy) LookedUp(table row.Table, every int, found func(r row.Row, lookups float64)) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	if !c.leading {
		return // only a leader hears of lookups
	}
	for i, pick := range c.recent.Picks(table) {
		if i%every == 0 {
			first, last := pick.Keys.Keys()
			c.scan(table, first, last, 1, func(r row.Row) { found(r, pick.Lookups) })
		}
	}
}
