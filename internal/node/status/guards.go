package status

import (
	"cmp"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/larkfeed/freshet/internal/node/status/report"
)

var (
	publishRefused = problem{"publish_refused", critical}
	scaleChanged   = problem{"scale_changed", warning}
	limitsDiffer   = problem{"limits_differ", warning}
)

// warnOfGuards takes every origin node's view of one table. Each knows only of the requests that came to it.
func (m *merger) warnOfGuards(views []*report.Table) {
	var lastRefused, firstChanged, otherLimits *report.Guards
	for _, view := range views {
		guards := cmp.Or(view.Guards, &report.Guards{})
		if guards.LastRefusal != "" && (lastRefused == nil || guards.LastRefusalSeconds < lastRefused.LastRefusalSeconds) {
			lastRefused = guards
		}
		if guards.ScaleFactor != nil && (firstChanged == nil || guards.ScaleChangeSeconds > firstChanged.ScaleChangeSeconds) {
			firstChanged = guards
		}
		if guards.Limits != views[0].Guards.GetLimits() {
			otherLimits = guards
		}
	}
	name := views[0].Name
	ago := func(seconds float64) time.Duration { return time.Duration(seconds) * time.Second }
	if lastRefused != nil {
		m.warn(publishRefused, name, "a guard refused a publish %s ago, from %s. Hosts serve the last values that passed: check the trainer, or raise the limit",
			ago(lastRefused.LastRefusalSeconds), lastRefused.LastRefusal)
	}
	if firstChanged != nil {
		m.warn(scaleChanged, name, "%s ago, rows began to be published with %.5g times the norm that they had, and hosts serve them: check the trainer, and roll back if that was not meant",
			ago(firstChanged.ScaleChangeSeconds), firstChanged.GetScaleFactor())
	}
	if otherLimits != nil {
		m.warn(limitsDiffer, name, "has the limits {%s} on some origin nodes, and {%s} on others: give every origin node the same configuration",
			views[0].Guards.GetLimits(), otherLimits.Limits)
	}
}

var (
	guardRefusalsMetric = metric("table_guard_refusals_total", "Requests that this node has refused for the table's max_norm or max_move.", "table")
	scaleChangedMetric  = metric("table_scale_changed", "1 if rows published through this node have grown or shrunk tenfold in the last 15 minutes.", "table")
)

func collectGuards(out chan<- prometheus.Metric, view *report.Table) {
	changed := view.Guards != nil && view.Guards.ScaleFactor != nil
	out <- prometheus.MustNewConstMetric(guardRefusalsMetric, prometheus.CounterValue, float64(view.Guards.GetRefusals()), view.Name)
	out <- prometheus.MustNewConstMetric(scaleChangedMetric, prometheus.GaugeValue, oneIf(changed), view.Name)
}
