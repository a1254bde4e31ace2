package status

import (
	"slices"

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
func (n Node) Gauges(ready func() error) []prometheus.Collector {
	return []prometheus.Collector{
		gaugeOf("ready", "1 if the node is ready. If not, /readyz says why.", nil, func() float64 { return oneIf(ready() == nil) }),
		gaugeOf("trouble", "1 if the node has something that an operator should put right. Status quotes it.", nil, func() float64 { return oneIf(n.trouble() != "") }),
		gaugeOf("sick_nodes", "How many nodes this one knows to be sick. Status names them.", nil, func() float64 { return float64(len(n.sicknesses())) }),
		gaugeOf("staleness_target_seconds", "Rows are scheduled to arrive within this.", nil, func() float64 { return n.Replica.Target(partition.BaseModel).Seconds() }),
		gaugeOf("staleness_bound_seconds", "Hosts refuse rather than serve older rows; 0 if they never do.", nil, func() float64 { return n.Replica.Bound(partition.BaseModel).Seconds() }),
	}
}

// WrongFolderGauge is shown by nodes of every role, which differ in what makes a folder wrong.
func WrongFolderGauge(wrong func() bool) prometheus.Collector {
	return gaugeOf("wrong_folder", "1 if the node's folder is another cluster's, or if an origin node's is empty or behind a region.",
		nil, func() float64 { return oneIf(wrong()) })
}

// RefusalGauge is for something that the cluster refuses its clients, though every node is up.
func RefusalGauge(what string, isRefused func() bool) prometheus.Collector {
	return gaugeOf("refusing", "1 while the origin refuses a trainer's new_ids, or hosts refuse a live table whose first load has stopped.",
		prometheus.Labels{"what": what}, func() float64 { return oneIf(isRefused()) })
}

// Gauges returns how many of each region's relays the origin node hears, whether its folder is wrong, and what shows other nodes to be missing.
func (o *Origin) Gauges() []prometheus.Collector {
	behind := func(g *report.Group) bool { return len(g.RelaysAhead) > 0 }
	groups := gaugeOf("groups", "How many Raft groups the cluster has.", nil, func() float64 { return float64(o.options.Config().Groups) })
	return []prometheus.Collector{relaysHeard{o}, criticalWarnings{o}, groups, WrongFolderGauge(func() bool {
		return o.node.Exchange.Cluster.Trouble() != nil || slices.ContainsFunc(o.options.Groups(), behind)
	})}
}

var relaysHeardMetric = metric("relays_heard", "The region's relays whose reports reach this node.", "region")

// relaysHeard goes through the regions at each scrape, since they come and go while a node runs.
type relaysHeard struct{ origin *Origin }

func (relaysHeard) Describe(to chan<- *prometheus.Desc) { to <- relaysHeardMetric }

func (h relaysHeard) Collect(to chan<- prometheus.Metric) {
	current, _ := h.origin.relays.reports(clock.Now())
	for _, region := range h.origin.options.Config().Regions {
		to <- prometheus.MustNewConstMetric(relaysHeardMetric, prometheus.GaugeValue, float64(len(relaysAmong(current, region))), region.Name)
	}
}

// Gauge returns the count of the relay's partitions in which some model's rows cannot be looked up. A partition that none
// of its own hosts serves may be served by another relay, so it then asks for all the hosts of the region.
func (r *Relay) Gauge(regionsHosts func() []*freshetv1.Host) prometheus.Collector {
	return gaugeOf("partitions_unserved", "Partitions of this relay that no ready host holds, for some model.", nil, func() float64 {
		own := r.unserved.Load()
		if own == nil || len(*own) == 0 {
			return 0
		}
		hosts, unserved := regionsHosts(), map[partition.ID]bool{}
		for _, held := range *own {
			if !slices.ContainsFunc(hosts, func(host *freshetv1.Host) bool { return r.isServedBy(host, held) }) {
				unserved[held.Partition] = true
			}
		}
		return float64(len(unserved))
	})
}

func (r *Relay) isServedBy(host *freshetv1.Host, held partition.CopyID) bool {
	if !host.Ready || host.ShardIndex >= host.ShardCount || slices.Contains(host.UnreadyModels, held.Model.String()) {
		return false
	}
	first, end := partition.Shard{Index: int(host.ShardIndex), Count: int(host.ShardCount)}.Span(r.partitions)
	return first <= held.Partition && held.Partition < end
}
