package status

// Status and the alerts must not disagree about an outage, and a dead node exports nothing. So the leader of group 0 works out
// the status for itself, and exports the critical warnings. While that group has no leader, FreshetNoLeader fires.

import (
	"context"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/machine/clock"
	"github.com/larkfeed/freshet/internal/node/status/report"
)

const judgeEvery = 5 * time.Second

var criticalMetric = metric("critical_warnings", "How many critical warnings status has. Only the leader of group 0 exports this.", "code", "region")

// verdict counts a status's critical warnings.
type verdict map[criticalKind]int

// criticalKind has a region only if the warning is about one.
type criticalKind struct{ code, region string }

func verdictOn(status *freshetv1.StatusResponse) verdict {
	counts := verdict{{code: noLeader.code}: 0} // so that the metric exists while all is well
	for _, w := range status.Warnings {
		if w.Severity != critical {
			continue
		}
		kind := criticalKind{code: w.Code}
		if slices.ContainsFunc(status.Regions, func(r *freshetv1.RegionStatus) bool { return r.Name == w.Subject }) {
			kind.region = w.Subject
		}
		counts[kind]++
	}
	return counts
}

// judge keeps the verdict up to date until ctx ends. It is empty unless the node leads group 0.
func (o *Origin) judge(ctx context.Context) {
	for range clock.Ticks(ctx, judgeEvery) {
		var next verdict
		if slices.ContainsFunc(o.options.Groups(), func(g *report.Group) bool { return g.Group == 0 && g.Leading }) {
			next = verdictOn(o.describe(o.gather(ctx)))
		}
		o.verdict.Store(&next)
	}
}

// criticalWarnings shows the last verdict, so that a scrape never waits for another node.
type criticalWarnings struct{ origin *Origin }

func (criticalWarnings) Describe(to chan<- *prometheus.Desc) { to <- criticalMetric }

func (c criticalWarnings) Collect(to chan<- prometheus.Metric) {
	for kind, count := range *c.origin.verdict.Load() {
		to <- prometheus.MustNewConstMetric(criticalMetric, prometheus.GaugeValue, float64(count), kind.code, kind.region)
	}
}
