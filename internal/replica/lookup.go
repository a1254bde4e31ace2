package replica

import (
	"math"
	"slices"
	"time"

	"github.com/larkfeed/freshet/internal/prefetch"
	"github.com/larkfeed/freshet/internal/row"
	"github.com/larkfeed/freshet/internal/tally"
	"github.com/larkfeed/freshet/internal/wire"
)

// Lookup calls found for each key, with a row that is good only during that
// call. A row that does not exist has a nil value, and still a version.
// If the error is not nil it is a *NotReady, and what was found must not be served.
func (c *Copy) Lookup(now func() time.Duration, id row.Table, keys []row.Key, found func(i int, r row.Row)) error {
	c.sampler.Observe(id, keys)
	c.mu.RLock()
	defer c.mu.RUnlock()
	c.read(id, keys, found)
	return c.ready(now()) // last, so that a pause while reading cannot outlast the proof
}

// Read is Lookup with no proof of freshness. It is for an origin, which has its own.
func (c *Copy) Read(id row.Table, keys []row.Key, found func(i int, r row.Row)) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	c.read(id, keys, found)
}

func (c *Copy) read(id row.Table, keys []row.Key, found func(i int, r row.Row)) {
	rows := c.partition.Rows
	table := rows.Existing(id)
	for i, key := range keys {
		if table != nil && i%prefetch.Batch == 0 {
			table.Prefetch(keys[i:min(i+prefetch.Batch, len(keys))])
		}
		found(i, rows.Get(table, key))
	}
}

// Scan is Lookup for up to limit rows and tombstones, in order of key, from a
// key on. If there are more it returns where to go on. It is not counted as reads.
func (c *Copy) Scan(now func() time.Duration, id row.Table, from row.Key, limit int, found func(row.Row)) (next row.Key, more bool, err error) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	rows := c.partition.Rows
	if table := rows.Existing(id); table != nil {
		for slot := range table.Scan(from, math.MaxUint64) {
			r := table.Row(slot)
			if limit--; limit < 0 {
				next, more = r.Key, true
				break
			}
			found(rows.Answer(r))
		}
	}
	return next, more, c.ready(now())
}

// lookups carries counts of lookups toward the feed that crosses into the region.
type lookups struct {
	sampler    *tally.Sampler // has its own lock
	tally      *tally.Tally
	nextReport time.Duration
}

const (
	// How often counts are passed on, for each staleness target. A relay waits
	// longer, because repeats merge and its link has a budget.
	hostReports, relayReports = 120, 40
	// A report names at most one row in reportedRows, and takes at most reportShare of its connection.
	reportedRows     = 16
	reportShare      = 0.08
	reportedRowBytes = 4
)

func newLookups(seed uint64) lookups {
	return lookups{sampler: tally.NewSampler(seed), tally: tally.New(seed)}
}

func (c *Copy) countLookups(now time.Duration, out *outbound, report *wire.Reads) {
	table := row.Table(report.Table)
	if out.region == nil && !c.importing {
		return // the host has told our sibling too
	}
	for keys, count := range tally.Counts(report) {
		if key, known := out.sender.HandleRead(now, table, keys, count); known && c.importing {
			c.tally.Add(table, key, count)
		}
	}
}

func (c *Copy) reportLookups(now time.Duration) {
	if now < c.nextReport {
		return
	}
	interval, listeners := c.options.Target/hostReports, c.inbound
	if c.options.Self.Role == Relay {
		interval = c.options.Target / relayReports
		listeners = slices.DeleteFunc(slices.Clone(listeners), func(in *inbound) bool { return in.peer.local() })
	}
	c.nextReport = now + interval
	rows, _, _ := c.partition.Rows.Size()
	limit := float64(max(rows/reportedRows, 256))
	for _, in := range listeners {
		limit = min(limit, in.peer.reportRate()*reportShare*interval.Seconds()/reportedRowBytes)
	}
	c.tally.SetLimit(int(limit))
	c.sampler.Drain(c.tally)
	for _, report := range c.tally.Report(c.prefixBits) {
		for _, in := range listeners {
			in.peer.postIfRoom(in.address(&wire.Message{Body: &wire.Message_Reads{Reads: report}}))
		}
	}
}

func (c *Copy) prefixBits(id row.Table) int {
	if table := c.partition.Rows.Existing(id); table != nil {
		const spareBits = 5 // so that at most one prefix in 32 is shared
		return row.RangeBits(table.Len(), 1) + spareBits
	}
	return 64
}
