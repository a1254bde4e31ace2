package exporter

import (
	"slices"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/feed"
	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/row"
)

// UsageLocked returns a copy of a row's value, which is nil if it has none, and how the row is written and read.
func (c *Copy) UsageLocked(now time.Duration, table row.Table, key row.Key) ([]byte, feed.Usage) {
	if c.Closed() {
		return nil, feed.Usage{}
	}
	value, usage := c.Partition.Usage(now, table, key)
	usage.RowReads /= float64(c.Options.Partitions) // all partitions are read about equally
	return slices.Clone(value), usage
}

// LookedUp calls found with a sample of the rows that regions have lately looked up, and the lookups that each
// stands for. It takes one in every so many of the sample. A row's value is good only during that call.
func (c *Copy) LookedUp(table row.Table, every int, found func(r row.Row, lookups float64)) {
	c.RLock()
	defer c.RUnlock()
	if !c.leading || c.Closed() {
		return // only a leader hears of lookups
	}
	for i, pick := range c.recent.Picks(table) {
		if i%every == 0 {
			first, last := pick.Keys.Keys()
			c.ScanRows(table, first, last, 1, func(r row.Row) { found(r, pick.Lookups) })
		}
	}
}

// HandleReads is part of replica.Policy.
func (c *Copy) HandleReads(now time.Duration, out *replica.Outbound, report *wire.Reads) {
	if out.Region == nil {
		return
	}
	if report.Span == 0 && c.Partition.Rows.Existing(row.Table(report.Table)) != nil {
		picks := c.recent.Add(report)
		c.countStaleness(now, out, row.Table(report.Table), picks)
	}
	out.CountReads(now, report, func(row.Key, float32) {})
}
