package importer

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/feeding/tally"
	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/row"
)

const (
	// reportsPerTarget is how often a relay passes counts on, for each staleness target.
	// It waits longer than a host, because repeats merge and its link has a budget.
	reportsPerTarget = 40
	// A report takes at most reportShare of its connection, and a history at most recallShare.
	reportShare      = 0.08
	recallShare      = 0.5
	reportedRowBytes = 4
	// A connection gets no reports while it has under leastRate bytes a second, or its frames wait for longestWait.
	leastRate   = 3000
	longestWait = time.Second
)

// reads carries the region's counts of lookups to the site that feeds it.
type reads struct {
	tally                  *tally.Tally
	nextReport, nextRecall time.Duration
}

// HandleReads takes the lookups of a node in this region, or of a whole region that we feed.
func (c *relayCopy) HandleReads(now time.Duration, out *replica.Outbound, report *wire.Reads) {
	if out.Region == nil && !c.importing() {
		return // that node also tells whichever relay imports
	}
	out.CountReads(now, report, func(key row.Key, count float32) {
		if c.importing() {
			c.count(now, row.Table(report.Table), key, count)
		}
	})
}

func (c *relayCopy) count(now time.Duration, table row.Table, key row.Key, count float32) {
	c.tally.Add(table, key, count)
	c.Partition.Remember(now, table, key, count)
}

// countOwnLookups has the lookups that this relay answered count like a host's. It is called without the lock.
func (c *relayCopy) countOwnLookups(now time.Duration) {
	reports := c.TakeSamples(now)
	if len(reports) == 0 {
		return
	}
	c.Lock()
	defer c.Unlock()
	if !c.importing() {
		for _, in := range c.Inbound {
			// A relay that has only asked to import has a session with another site too. These reports are not cut to fit a budget.
			if in.Peer.Local() {
				in.PostReads(reports)
			}
		}
		return
	}
	for _, report := range reports {
		table := c.Partition.Rows.Existing(row.Table(report.Table))
		if table == nil || table.ID().Dense() {
			continue
		}
		for keys, count := range tally.Counts(report) {
			for slot := range table.Scan(keys.Keys()) {
				c.count(now, table.ID(), table.Row(slot).Key, count)
				break // the sender credits every row that shares this one's prefix
			}
		}
	}
}

// reportLookups passes the tally on to the site that the relay imports from. With no such site, it is dropped.
func (c *relayCopy) reportLookups(now time.Duration) {
	if now < c.nextReport {
		return
	}
	interval := c.Options.Target / reportsPerTarget
	c.nextReport = now + interval
	in := c.RemoteInbound()
	limit := float64(c.ReportLimit())
	if in != nil {
		limit = min(limit, reportRate(in.Peer)*reportShare*interval.Seconds()/reportedRowBytes)
	}
	c.tally.SetLimit(int(limit))
	reports := c.tally.Report(c.PrefixBits)
	if in == nil || isStrained(now, in.Peer) {
		return
	}
	in.PostReads(reports)
	// On a thin link even the smallest reports exceed their share, and must come less often.
	c.nextReport = now + max(interval, timeToSend(reports, reportRate(in.Peer)*reportShare))
}

// isStrained reports whether the way to a source has no room for counts of lookups. They only change
// the order of rows. There, one report would hold up for seconds the pings that every proof of freshness needs.
func isStrained(now time.Duration, source *replica.Peer) bool {
	return source.Rate() < leastRate || source.FrameWait(now) > longestWait
}

// timeToSend returns how long some reports take at so many bytes a second.
func timeToSend(reports []*wire.Reads, rate float64) time.Duration {
	bytes := 0
	for _, report := range reports {
		bytes += proto.Size(report)
	}
	return time.Duration(float64(bytes) / rate * float64(time.Second))
}

// recallLookups tells a new source what the region has read, on part of the way back.
func (c *relayCopy) recallLookups(now time.Duration) {
	in := c.RemoteInbound()
	if in == nil || now < c.nextRecall || isStrained(now, in.Peer) {
		return
	}
	reports := in.Receiver.ReadRates(now, c.PrefixBits)
	in.PostReads(reports)
	c.nextRecall = now + timeToSend(reports, reportRate(in.Peer)*recallShare)
}

// reportRate returns one partition's part of the bytes that may be sent to a source each second.
func reportRate(source *replica.Peer) float64 {
	return source.Rate() / float64(max(1, source.Offered().Feeds.Count()))
}
