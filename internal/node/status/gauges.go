package status

import (
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/machine/clock"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/node/status/report"
)

// These gauges are there for deploy/prometheus/alerts.yaml. Each rests on what
// the node itself knows, so a region that is cut off can still raise its own alarm.

func gaugeOf(name, help string, labels prometheus.Labels, read func() float64) prometheus.Collector {
	return prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "freshet_" + name, Help: help, ConstLabels: labels}, read)
}

func oneIf(condition bool) float64 {
	if condition {
		return 1
	}
	return 0
}

// Gauges returns what a node of any role shows of its health.
func (n Node) Gauges(target, bound time.Duration, ready func() error) []prometheus.Collector {
	return []prometheus.Collector{
		gaugeOf("ready", "1 if the node is ready. If not, /readyz says why.", nil, func() float64 { return oneIf(ready() == nil) }),
		gaugeOf("trouble", "1 if the node cannot write its disk, cannot follow its configuration, or has lately evicted a client.", nil, func() float64 { return oneIf(n.Trouble() != nil) }),
		gaugeOf("sick_nodes", "How many nodes this one knows to be sick. Status names them.", nil, func() float64 { return float64(len(n.sicknesses())) }),
		gaugeOf("staleness_target_seconds", "Rows are scheduled to arrive within this.", nil, target.Seconds),
		gaugeOf("staleness_bound_seconds", "Hosts refuse rather than serve older rows; 0 if they never do.", nil, bound.Seconds),
	}
}

// WrongFolderGauge is shown by nodes of every role, which differ in what makes a folder wrong.
func WrongFolderGauge(wrong func() bool) prometheus.Collector {
	return gaugeOf("wrong_folder", "1 if the node's folder is another cluster's, or if an origin node's is empty or behind a region.",
		nil, func() float64 { return oneIf(wrong()) })
}

// Gauges returns whether the origin node's folder is wrong and, for each region, how many of its relays it hears.
func (o *Origin) Gauges() (gauges []prometheus.Collector) {
	behind := func(g *report.Group) bool { return len(g.RelaysAhead) > 0 }
	gauges = append(gauges, WrongFolderGauge(func() bool {
		return o.node.Exchange.Cluster.Trouble() != nil || slices.ContainsFunc(o.options.Groups(), behind)
	}))
	for i, region := range o.options.Config().Regions {
		gauges = append(gauges, gaugeOf("relays_heard", "The region's relays whose reports reach this node.",
			prometheus.Labels{"region": region.Name}, func() float64 {
				current, _ := o.relays.reports(clock.Now())
				return float64(len(relaysAmong(current, o.options.Config().Regions[i])))
			}))
	}
	return gauges
}

// Gauge returns the count of the relay's partitions whose rows cannot be looked up. A partition that none
// of its own hosts serves may be served by another relay, so it then asks for all the hosts of the region.
func (r *Relay) Gauge(regionsHosts func() []*freshetv1.Host) prometheus.Collector {
	return gaugeOf("partitions_unserved", "Partitions of this relay that no ready host holds.", nil, func() float64 {
		own := r.unserved.Load()
		if own == nil || len(*own) == 0 {
			return 0
		}
		unserved := slices.Clone(*own)
		for _, host := range regionsHosts() {
			if host.Ready && host.ShardIndex < host.ShardCount {
				first, end := partition.Shard{Index: int(host.ShardIndex), Count: int(host.ShardCount)}.Span(r.partitions)
				unserved = slices.DeleteFunc(unserved, func(p partition.ID) bool { return first <= p && p < end })
			}
		}
		return float64(len(unserved))
	})
}
