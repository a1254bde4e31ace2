package status

import (
	"math"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/larkfeed/freshet/internal/feeding/feed"
	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/machine/clock"
	"github.com/larkfeed/freshet/internal/machine/software"
	"github.com/larkfeed/freshet/internal/model/partition"
)

// No metric has a label for a partition or a host, so that the number of
// series grows only with the numbers of nodes and tables.
var (
	rowsMetric       = metric("rows", "Live rows held.")
	tombstonesMetric = metric("tombstones", "Deleted rows that are still remembered.")
	bytesMetric      = metric("row_memory_bytes", "Memory that holds rows and their index.")
	basesMetric      = metric("base_memory_bytes", "Memory that holds old values to code against.")
	feedsMetric      = metric("feed_memory_bytes", "Memory that feeds take for the rows that wait, bases included.")
	feedsLimitMetric = metric("feed_memory_limit_bytes", "The most that feeds may take: feeds.memory.")
	ageMetric        = metric("frontier_age_seconds", "The age of the node's oldest frontier in the base model; +Inf while one has no proof.")
	partitionsMetric = metric("partitions", "Partitions held.")
	importedMetric   = metric("imported_partitions", "Partitions that this node brings into its region.")
	notReadyMetric   = metric("partitions_not_ready", "Partitions that the node cannot vouch for.")
	auditsMetric     = metric("audits_total", "Audits of this node's copies that have finished.")
	rawFeedsMetric   = metric("raw_feeds", "Sessions inside the region that are catching up by raw rows, and do not yet send only forwarded blocks.")
	begunMetric      = metric("feeds_begun_total", "Sessions in which this node has sent to its own region, by whether the receiver rejoined the log, was filled or was compared.", "how")
	buildMetric      = metric("build_info", "Always 1. The label has the node's version of Freshet.", "version")
	mendedMetric     = metric("rows_mended_total", "Rows that had silently diverged, and were put right.")

	backlogRowsMetric  = metric("backlog_rows", "Rows that this node has yet to send to a site.", "to")
	backlogBytesMetric = metric("backlog_bytes", "About how many bytes the backlog will take.", "to")
	spilledMetric      = metric("spilled_rows", "Rows of the backlog whose base had no room in feeds.memory, and that will go without it.", "to")
	overdueMetric      = metric("backlog_overdue_rows", "Rows of the backlog that have missed the target.", "to")
	sentMetric         = metric("sent_rows_total", "Rows sent to another site, in blocks that all regions share or in that site's own.", "to", "blocks")
)

func metric(name, help string, labels ...string) *prometheus.Desc {
	return prometheus.NewDesc("freshet_"+name, help, labels, nil)
}

// Collector shows a replica of any role to Prometheus.
type Collector struct{ Replica *replica.Node }

// Describe is part of [prometheus.Collector].
func (c Collector) Describe(out chan<- *prometheus.Desc) {
	for _, description := range []*prometheus.Desc{
		rowsMetric, tombstonesMetric, bytesMetric, basesMetric, ageMetric, partitionsMetric, notReadyMetric,
		auditsMetric, mendedMetric, backlogRowsMetric, backlogBytesMetric, overdueMetric,
		feedsMetric, feedsLimitMetric, spilledMetric, importedMetric, rawFeedsMetric, begunMetric, sentMetric, buildMetric,
	} {
		out <- description
	}
	for _, description := range slices.Concat(modelMetrics, activityMetrics) {
		out <- description
	}
}

// Collect is part of [prometheus.Collector].
func (c Collector) Collect(out chan<- prometheus.Metric) {
	state := c.Replica.Status(clock.Now())
	gauge := func(description *prometheus.Desc, value float64, labels ...string) {
		out <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, value, labels...)
	}
	gauge(buildMetric, 1, software.Version())
	c.collectModels(state.Copies, gauge)
	c.collectActivity(clock.Now(), state.Copies, out)
	var total replica.CopyStatus
	var age, notReady, imported, rawFeeds float64
	for _, held := range state.Copies {
		total.Rows += held.Rows
		total.Tombstones += held.Tombstones
		total.Bytes += held.Bytes
		total.Audits += held.Audits
		total.Repaired += held.Repaired
		if held.ID.Model == partition.BaseModel { // alerts compare it with that model's bound
			age = max(age, seconds(held.Age))
		}
		if held.ImportsFrom != "" {
			imported++
		}
		if held.NotReady != nil {
			notReady++
		}
		for _, feed := range held.Feeds {
			if feed.Raw {
				rawFeeds++
			}
		}
	}
	gauge(rowsMetric, float64(total.Rows))
	gauge(tombstonesMetric, float64(total.Tombstones))
	gauge(bytesMetric, float64(total.Bytes))
	gauge(basesMetric, float64(state.BaseBytes))
	gauge(feedsMetric, float64(state.FeedBytes))
	gauge(feedsLimitMetric, float64(state.FeedLimit))
	gauge(ageMetric, age)
	gauge(partitionsMetric, float64(len(state.Copies)))
	gauge(importedMetric, imported)
	gauge(notReadyMetric, notReady)
	gauge(rawFeedsMetric, rawFeeds)
	out <- prometheus.MustNewConstMetric(auditsMetric, prometheus.CounterValue, float64(total.Audits))
	out <- prometheus.MustNewConstMetric(mendedMetric, prometheus.CounterValue, float64(total.Repaired))
	for how := range feed.Beginnings {
		out <- prometheus.MustNewConstMetric(begunMetric, prometheus.CounterValue, float64(state.Begun[how]), how.String())
	}
	for site, backlog := range backlogs(state.Copies) {
		gauge(backlogRowsMetric, float64(backlog.BacklogRows), site)
		gauge(backlogBytesMetric, float64(backlog.BacklogBytes), site)
		gauge(spilledMetric, float64(backlog.SpilledRows), site)
		gauge(overdueMetric, float64(backlog.OverdueRows), site)
	}
	for site, sent := range state.Sent {
		out <- prometheus.MustNewConstMetric(sentMetric, prometheus.CounterValue, float64(sent.Shared), site, "shared")
		out <- prometheus.MustNewConstMetric(sentMetric, prometheus.CounterValue, float64(sent.Own), site, "own")
	}
}

// backlogs sums, by site, the feeds that have a session or belong to a leader.
func backlogs(copies []replica.CopyStatus) map[string]replica.FeedStatus {
	sums := map[string]replica.FeedStatus{}
	for _, held := range copies {
		for _, feed := range held.Feeds {
			sum := sums[feed.Site]
			if held.Leading || feed.Receiver != "" {
				sum.BacklogRows += feed.BacklogRows
				sum.BacklogBytes += feed.BacklogBytes
				sum.SpilledRows += feed.SpilledRows
				sum.OverdueRows += feed.OverdueRows
			}
			sums[feed.Site] = sum
		}
	}
	return sums
}

func seconds(age time.Duration) float64 {
	if age == replica.UnknownAge {
		return math.Inf(1)
	}
	return age.Seconds()
}
