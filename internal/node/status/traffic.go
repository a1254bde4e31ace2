package status

import (
	"sync"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/feeding/tally"
	"github.com/larkfeed/freshet/internal/model/catalog"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/node/status/report"
)

const (
	// snapshotsPerSpan is how many snapshots a window keeps. It looks back up to one more step than its span.
	snapshotsPerSpan = 10
	// stalenessSpansPerTarget makes the mean staleness cover about four of each partition's reports of lookups.
	stalenessSpansPerTarget = 10
	// forgetTablesEvery is how often a node frees the counters of dropped tables and releases.
	forgetTablesEvery = time.Minute
)

// totals has running totals, or their growth a second, by table and site.
type totals = map[tally.Subject]tally.Total

// window turns running totals into rates over its span. It is safe for concurrent use.
type window struct {
	span time.Duration
	read func() totals

	mu        sync.Mutex
	snapshots []snapshot // never empty, the oldest first
}

type snapshot struct {
	at     time.Duration
	totals totals
}

func newWindow(now, span time.Duration, read func() totals) *window {
	return &window{span: span, read: read, snapshots: []snapshot{{at: now}}}
}

// advance must be called at a steady pace.
func (w *window) advance(now time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if now-w.snapshots[len(w.snapshots)-1].at < w.span/snapshotsPerSpan {
		return
	}
	w.snapshots = append(w.snapshots, snapshot{now, w.read()})
	for now-w.snapshots[1].at >= w.span {
		w.snapshots = w.snapshots[1:]
	}
}

// rates returns the growth a second of each total that has grown, up to the last snapshot.
func (w *window) rates() totals {
	w.mu.Lock()
	first, last := w.snapshots[0], w.snapshots[len(w.snapshots)-1]
	w.mu.Unlock()
	seconds := (last.at - first.at).Seconds()
	rates := totals{}
	for subject, total := range last.totals {
		before := first.totals[subject]
		if total.Count > before.Count {
			rates[subject] = tally.Total{Count: (total.Count - before.Count) / seconds, Sum: (total.Sum - before.Sum) / seconds}
		}
	}
	return rates
}

func encodeTotals(all totals) (encoded []*report.TableTotal) {
	for subject, total := range all {
		encoded = append(encoded, &report.TableTotal{
			Table: uint64(subject.Table), Site: subject.Site, Count: float32(total.Count), Sum: float32(total.Sum),
		})
	}
	return encoded
}

func addTotals(sums totals, encoded []*report.TableTotal) {
	for _, total := range encoded {
		subject := tally.Subject{Site: total.Site, Table: row.Table(total.Table)}
		sums[subject] = sums[subject].Plus(tally.Total{Count: float64(total.Count), Sum: float64(total.Sum)})
	}
}

func tableNames(known *catalog.Catalog) map[row.Table]string {
	names := map[row.Table]string{}
	for _, name := range known.Names() {
		id, _ := known.Table(name)
		names[id] = name
	}
	return names
}

func (n Node) forgetDroppedTables() {
	names := tableNames(n.Replica.Catalog())
	n.Replica.Traffic().Retain(func(id row.Table) bool { return names[id] != "" })
}

// sizesLed returns each table's rows and bytes in the partitions that a node leads, and those partitions.
func sizesLed(node *replica.Node, copies []replica.CopyStatus) (sizes totals, partitions []uint32) {
	sizes = totals{}
	for _, held := range copies {
		c := node.Copy(held.ID)
		if !held.Leading || c == nil {
			continue
		}
		c.AddSizes(sizes)
		if held.ID.Model == partition.BaseModel {
			partitions = append(partitions, uint32(held.ID.Partition))
		}
	}
	return sizes, partitions
}

// originTraffic is what an origin node knows of the tables' recent use.
type originTraffic struct {
	node                       *replica.Node
	published, sent, staleness *window
	lookups                    heardLookups
}

func newOriginTraffic(now time.Duration, node *replica.Node) *originTraffic {
	traffic := node.Traffic()
	return &originTraffic{
		node:      node,
		published: newWindow(now, trendSpan, traffic.Published.Snapshot),
		sent:      newWindow(now, trendSpan, traffic.Sent.Snapshot),
		staleness: newWindow(now, max(trendSpan, node.Options().Target/stalenessSpansPerTarget), traffic.Staleness.Snapshot),
	}
}

func (t *originTraffic) observe(now time.Duration, relays []*report.Relay) {
	t.published.advance(now)
	t.sent.advance(now)
	t.staleness.advance(now)
	t.lookups.hear(now, relays)
}

func (t *originTraffic) describe(now time.Duration, copies []replica.CopyStatus) *report.Activity {
	activity := &report.Activity{
		Published: encodeTotals(t.published.rates()), Sent: encodeTotals(t.sent.rates()), Staleness: encodeTotals(t.staleness.rates()),
		Lookups: t.lookups.describe(), PublishedAgo: map[uint64]int64{},
	}
	sizes, partitions := sizesLed(t.node, copies)
	activity.PartitionsLed = partitions
	for subject, size := range sizes {
		activity.Sizes = append(activity.Sizes, &report.TableSize{Table: uint64(subject.Table), Rows: uint64(size.Count), Bytes: uint64(size.Sum)})
	}
	for subject, total := range t.node.Traffic().Published.Snapshot() {
		activity.PublishedAgo[uint64(subject.Table)] = int64(max(now-total.Last, 0))
	}
	return activity
}
