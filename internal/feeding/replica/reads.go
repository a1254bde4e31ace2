package replica

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/larkfeed/freshet/internal/feeding/tally"
	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/storage/prefetch"
)

// lookups carries counts of lookups toward the feed that crosses into the region.
type lookups struct {
	sampler                *tally.Sampler // a host's; has its own lock
	tally                  *tally.Tally   // a relay's
	recent                 tally.Recent   // an origin node's
	nextReport, nextRecall time.Duration  // Tick's own
}

const (
	// How often counts are passed on, for each staleness target. A relay waits
	// longer, because repeats merge and its link has a budget.
	hostReports, relayReports = 120, 40
	// A report names at most one row in reportedRows, and takes at most reportShare of its connection.
	reportedRows     = 16
	reportShare      = 0.08
	reportedRowBytes = 4
	// recallShare is what a history may take.
	recallShare = 0.5
	// leastSamples is what a host may keep however small its partition.
	leastSamples = 512
)

func newLookups(seed uint64) lookups {
	return lookups{sampler: tally.NewSampler(seed), tally: tally.New(seed)}
}

func (c *Copy) countLookups(now time.Duration, out *outbound, report *wire.Reads) {
	table := row.Table(report.Table)
	if out.region == nil && !c.importing {
		return // the host tells whichever relay imports
	}
	if report.Span != 0 {
		out.sender.HandleHistory(now, report)
		return
	}
	if c.options.Self.Role == Origin && c.partition.Rows.Existing(table) != nil {
		c.recent.Add(report)
	}
	var firsts []row.Key
	for keys := range tally.Counts(report) {
		first, _ := keys.Keys()
		firsts = append(firsts, first)
	}
	done := 0
	for keys, count := range tally.Counts(report) {
		if done%prefetch.Batch == 0 {
			out.sender.PrefetchReads(table, firsts[done:min(done+prefetch.Batch, len(firsts))])
		}
		done++
		if key, known := out.sender.HandleRead(now, table, keys, count); known && c.importing {
			c.tally.Add(table, key, count)
			c.partition.Remember(now, table, key, count)
		}
	}
}

// reportLookups passes a relay's tally on to the site that it imports from.
func (c *Copy) reportLookups(now time.Duration) {
	if now < c.nextReport {
		return
	}
	interval := c.options.Target / relayReports
	c.nextReport = now + interval
	listeners := slices.DeleteFunc(slices.Clone(c.inbound), func(in *inbound) bool { return in.peer.local() })
	limit := float64(c.reportLimit())
	for _, in := range listeners {
		limit = min(limit, in.peer.reportRate()*reportShare*interval.Seconds()/reportedRowBytes)
	}
	c.tally.SetLimit(int(limit))
	postReports(listeners, c.tally.Report(c.prefixBits))
}

// recallLookups tells a new source what the region has read, on part of the way back.
func (c *Copy) recallLookups(now time.Duration) {
	in := c.importSession()
	if in == nil || now < c.nextRecall || in.peer.reportRate() == 0 {
		return
	}
	reports := in.receiver.History(now, c.prefixBits)
	postReports([]*inbound{in}, reports)
	for _, report := range reports {
		seconds := float64(proto.Size(report)) / (in.peer.reportRate() * recallShare)
		c.nextRecall = max(c.nextRecall, now) + time.Duration(seconds*float64(time.Second))
	}
}

// reportSamples passes a host's samples on to its relays. It is called without
// the lock, since sorting them takes as long as many lookups.
func (c *Copy) reportSamples(now time.Duration) {
	if now < c.nextReport {
		return
	}
	interval := max(c.options.Target/hostReports, 1)
	own := interval * time.Duration(c.id) / time.Duration(c.options.Partitions) // so that partitions take turns
	c.nextReport = (now - own).Truncate(interval) + own + interval
	c.mu.RLock()
	listeners, limit := slices.Clone(c.inbound), max(c.reportLimit()/2, leastSamples)
	c.mu.RUnlock()
	postReports(listeners, c.sampler.Report(limit, func(id row.Table) int {
		c.mu.RLock()
		defer c.mu.RUnlock()
		return c.prefixBits(id)
	}))
}

func (c *Copy) reportLimit() int {
	rows, _, _ := c.partition.Rows.Size()
	return max(rows/reportedRows, 256)
}

func postReports(listeners []*inbound, reports []*wire.Reads) {
	for _, report := range reports {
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
