package status

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/feeding/tally"
)

// Each node shows its own part of a table's figures, and only for the tables that it has had to do with.
var (
	tableRowsMetric      = metric("table_rows", "Live rows in the partitions that this origin node leads.", "table")
	tableBytesMetric     = metric("table_bytes", "Bytes of values in the partitions that this origin node leads.", "table")
	tablePublishedMetric = metric("table_published_rows_total", "Writes and deletes that this node has acknowledged.", "table")
	tableIdleMetric      = metric("table_last_publish_age_seconds", "How long ago this node last acknowledged a publish.", "table")
	tableSentMetric      = metric("table_sent_bytes_total", "Coded rows and layers sent to another site, without framing.", "table", "to")
	tableReadsMetric     = metric("table_reported_reads_total", "Lookups that a region has reported to this origin node, estimated from a sample.", "table", "to")
	tableStalenessMetric = metric("table_read_staleness_seconds_total", "The sum over those lookups of how long a change to the row had waited at the origin.", "table", "to")
	tableLookupsMetric   = metric("table_lookup_rows_total", "Ids answered, found or not.", "table")
	tableNotFoundMetric  = metric("table_lookup_not_found_total", "Ids answered that had no row.", "table")

	activityMetrics = []*prometheus.Desc{
		tableRowsMetric, tableBytesMetric, tablePublishedMetric, tableIdleMetric, tableSentMetric,
		tableReadsMetric, tableStalenessMetric, tableLookupsMetric, tableNotFoundMetric,
	}
)

func (c Collector) collectActivity(now time.Duration, copies []replica.CopyStatus, out chan<- prometheus.Metric) {
	names := tableNames(c.Replica.Catalog())
	show := func(description *prometheus.Desc, kind prometheus.ValueType, all totals, value func(tally.Total) float64) {
		for subject, total := range all {
			name, recorded := names[subject.Table]
			if !recorded {
				continue
			}
			labels := []string{name}
			if subject.Site != "" {
				labels = append(labels, subject.Site)
			}
			out <- prometheus.MustNewConstMetric(description, kind, value(total), labels...)
		}
	}
	count := func(total tally.Total) float64 { return total.Count }
	sum := func(total tally.Total) float64 { return total.Sum }
	age := func(total tally.Total) float64 { return max(now-total.Last, 0).Seconds() }

	traffic := c.Replica.Traffic()
	sizes, _ := sizesLed(c.Replica, copies)
	published, staleness, lookups := traffic.Published.Snapshot(), traffic.Staleness.Snapshot(), traffic.Lookups()
	show(tableRowsMetric, prometheus.GaugeValue, sizes, count)
	show(tableBytesMetric, prometheus.GaugeValue, sizes, sum)
	show(tablePublishedMetric, prometheus.CounterValue, published, count)
	show(tableIdleMetric, prometheus.GaugeValue, published, age)
	show(tableSentMetric, prometheus.CounterValue, traffic.Sent.Snapshot(), sum)
	show(tableReadsMetric, prometheus.CounterValue, staleness, count)
	show(tableStalenessMetric, prometheus.CounterValue, staleness, sum)
	show(tableLookupsMetric, prometheus.CounterValue, lookups, count)
	show(tableNotFoundMetric, prometheus.CounterValue, lookups, sum)
}
