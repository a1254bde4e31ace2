package exporter

import (
	"time"

	"github.com/larkfeed/freshet/internal/feeding/frontier"
	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/feeding/tally"
	"github.com/larkfeed/freshet/internal/model/row"
)

// countStaleness estimates how stale a region's lookups are, from a sample of the rows that it has just reported.
// Each counts as if it were looked up now: as fresh unless it is pending, and then as old as its oldest unsent change.
func (c *Copy) countStaleness(now time.Duration, out *replica.Outbound, id row.Table, picks []tally.Pick) {
	if out.Sender.Comparing() {
		return // the feed does not know yet what the region lacks
	}
	var total tally.Total
	for len(picks) > 0 {
		keys, lookups := picks[0].Keys, 0.0
		for len(picks) > 0 && picks[0].Keys == keys { // a hot row is picked several times running
			lookups += picks[0].Lookups
			picks = picks[1:]
		}
		if staleness, known := c.stalenessOf(now, out, id, keys); known {
			total = total.Plus(tally.Total{Count: lookups, Sum: lookups * staleness.Seconds()})
		}
	}
	c.Node.Traffic().Staleness.Add(tally.Subject{Site: out.Region.Site, Table: id}, total)
}

// stalenessOf judges the first row in a range of keys.
func (c *Copy) stalenessOf(now time.Duration, out *replica.Outbound, id row.Table, keys row.Range) (staleness time.Duration, known bool) {
	table := c.Partition.Rows.Existing(id)
	for slot := range table.Scan(keys.Keys()) {
		since, pending := out.Feed.IsPending(id, table.Row(slot).Key)
		if !pending {
			return 0, true
		}
		return max(now-since, 0), since != frontier.Never
	}
	return 0, false
}
