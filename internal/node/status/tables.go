package status

import (
	"fmt"
	"io"
	"slices"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/protobuf/proto"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/model/grid"
	"github.com/larkfeed/freshet/internal/node/config"
	"github.com/larkfeed/freshet/internal/node/status/report"
	"github.com/larkfeed/freshet/internal/publishing/precision"
)

var precisionsDiffer = problem{"precisions_differ", warning}

// ReportSums puts a sample in the form of a report.
func ReportSums(sums precision.ErrorSums) *report.ErrorSums {
	return &report.ErrorSums{Count: sums.Count, Added: sums.Added, Squares: sums.Squares}
}

func sumsOf(reported *report.ErrorSums) precision.ErrorSums {
	return precision.ErrorSums{Count: reported.GetCount(), Added: reported.GetAdded(), Squares: reported.GetSquares()}
}

// addTables shows the tables as publishers are told of them: by the leader of group 0, or else by another of its members.
func (m *merger) addTables() {
	var reports []*report.ReportResponse
	for _, name := range slices.Concat([]string{m.status.Groups[0].Leader}, m.status.Groups[0].Members) {
		reports = m.appendIfNew(reports, name)
	}
	for _, node := range m.cluster.Origin.Nodes {
		reports = m.appendIfNew(reports, node.Name)
	}
	if len(reports) == 0 {
		return
	}
	views := map[string][]*report.Table{}
	for _, origin := range reports {
		for _, table := range origin.Tables {
			views[table.Name] = append(views[table.Name], table)
		}
	}
	for _, table := range reports[0].Tables {
		described := tableStatus(views[table.Name])
		described.Expiry = m.expiryStatus(views[table.Name])
		m.status.Tables = append(m.status.Tables, described)
		m.warnOfGuards(views[table.Name])
	}
	for _, other := range reports[1:] {
		m.warnOfPrecisions(reports[0], other)
	}
}

// appendIfNew leaves out a node that is down, or whose software reports no tables.
func (m *merger) appendIfNew(reports []*report.ReportResponse, name string) []*report.ReportResponse {
	if origin := m.origins[name]; len(origin.GetTables()) > 0 && !slices.Contains(reports, origin) {
		return append(reports, origin)
	}
	return reports
}

// tableStatus takes the grid from the first node's view of a table, and the errors from the samples of all.
func tableStatus(views []*report.Table) *freshetv1.TableStatus {
	table := &freshetv1.TableStatus{Name: views[0].Name, Precision: views[0].Precision}
	rounding := views[0].Rounding
	if rounding == nil {
		return table
	}
	table.Step, table.FinerShare, table.HeldAtLimit = proto.Float64(rounding.Step), rounding.FinerShare, rounding.HeldAtLimit
	if !rounding.EverRounded {
		table.RoundingError, table.LookupRoundingError = proto.Float64(0), proto.Float64(0)
		return table
	}
	var stored, lookedUp precision.ErrorSums
	for _, view := range views {
		stored.Merge(sumsOf(view.Rounding.GetStored()))
		lookedUp.Merge(sumsOf(view.Rounding.GetLookedUp()))
	}
	if share, known := stored.Over(stored); known {
		table.RoundingError = &share
	}
	if share, known := lookedUp.Over(stored); known {
		table.LookupRoundingError = &share
	}
	return table
}

// warnOfPrecisions names the first setting in which a node's file differs from the one in force.
// Such a node would change the rounding by taking the lead of group 0.
func (m *merger) warnOfPrecisions(inForce, other *report.ReportResponse) {
	differs := func(setting string, has, wanted any) {
		m.warn(precisionsDiffer, other.Sender.GetName(), "has %s %v, but %s has %v: give every origin node the same configuration, or a change of leader will change the rounding",
			setting, has, inForce.Sender.GetName(), wanted)
	}
	byName := map[string]*report.Table{}
	for _, table := range other.Tables {
		byName[table.Name] = table
	}
	for _, wanted := range inForce.Tables {
		switch has := byName[wanted.Name]; {
		case has == nil: // the node itself reports a table that its file lacks
		case has.Precision != wanted.Precision:
			differs(wanted.Name+" at precision", has.Precision, wanted.Precision)
			return
		case has.MaxStep != wanted.MaxStep:
			differs(wanted.Name+" at max_step", stepOr(has.MaxStep, "none"), stepOr(wanted.MaxStep, "none"))
			return
		}
	}
	if other.WaitingWeight != inForce.WaitingWeight {
		differs("feeds.waiting_weight", other.WaitingWeight, inForce.WaitingWeight)
	}
}

func stepOr(step float64, none string) string {
	if step == 0 {
		return none
	}
	return config.FormatStep(step)
}

// PrintTables writes how each table is rounded.
func PrintTables(w io.Writer, tables []*freshetv1.TableStatus) {
	if len(tables) == 0 {
		return
	}
	printTable(w, "TABLE\tPRECISION\tSTEP\tROUNDING ERROR\tIN LOOKUPS", tables, func(t *freshetv1.TableStatus) string {
		step := "unknown"
		if t.Step != nil {
			step = GridText(grid.Grid{Step: t.GetStep(), FinerShare: t.FinerShare})
		}
		return fmt.Sprintf("%s\t%s\t%s\t%s\t%s", t.Name, t.Precision, step, optionalErrorText(t.RoundingError), optionalErrorText(t.LookupRoundingError))
	})
	for _, table := range tables {
		if table.HeldAtLimit {
			fmt.Fprintf(w, "Auto holds %s at its coarsest step, and rows still wait. For fresher rows, raise the budget or the table's max_step.\n", table.Name)
		}
	}
	printExpiry(w, tables)
}

// GridText writes a grid for people.
func GridText(g grid.Grid) string {
	if g.FinerShare == 0 {
		return stepOr(g.Step, "none")
	}
	return fmt.Sprintf("%s (%s for %.0f%% of rows)", config.FormatStep(g.Step), config.FormatStep(g.Step/2), 100*g.FinerShare)
}

// ErrorText writes an error in millionths, as the lab and the documents do, so that two can be compared at a glance.
func ErrorText(share float64) string {
	switch millionths := share * 1e6; {
	case millionths < 0.005:
		return "0"
	case millionths < 1:
		return fmt.Sprintf("%.2fe-6", millionths)
	case millionths < 100:
		return fmt.Sprintf("%.1fe-6", millionths)
	default:
		return fmt.Sprintf("%.0fe-6", millionths)
	}
}

func optionalErrorText(share *float64) string {
	if share == nil {
		return "-"
	}
	return ErrorText(*share)
}

var (
	precisionMetric     = metric("table_precision", "1 for the table's precision in this node's file.", "table", "precision")
	stepMetric          = metric("table_step", "The step that publishers round to; 0 if they do not round.", "table")
	finerShareMetric    = metric("table_finer_share", "The share of rows that get half of the step.", "table")
	roundingErrorMetric = metric("table_rounding_error", "The mean square that rounding has added to the stored rows, on whatever grid each lies, over the table's own.", "table")
	lookupErrorMetric   = metric("table_lookup_rounding_error", "The same over the rows that are looked up, in the groups that this node leads.", "table")
	heldAtLimitMetric   = metric("table_held_at_limit", "1 on the leader of group 0 if auto is at its coarsest step, and rows still wait.", "table")
)

// TableCollector shows Prometheus how an origin node's tables are rounded.
type TableCollector struct{ Tables func() []*report.Table }

// Describe is part of [prometheus.Collector].
func (TableCollector) Describe(out chan<- *prometheus.Desc) {
	for _, description := range []*prometheus.Desc{precisionMetric, stepMetric, finerShareMetric, roundingErrorMetric, lookupErrorMetric, heldAtLimitMetric, guardRefusalsMetric, scaleChangedMetric, expiredRowsMetric, heldRowsMetric} {
		out <- description
	}
}

// Collect is part of [prometheus.Collector]. What the node does not know has no series.
func (c TableCollector) Collect(out chan<- prometheus.Metric) {
	for _, view := range c.Tables() {
		collectGuards(out, view)
		collectExpiry(out, view)
		table := tableStatus([]*report.Table{view})
		out <- prometheus.MustNewConstMetric(precisionMetric, prometheus.GaugeValue, 1, table.Name, table.Precision)
		if table.Step == nil {
			continue
		}
		for description, value := range map[*prometheus.Desc]*float64{
			stepMetric: table.Step, finerShareMetric: &table.FinerShare, heldAtLimitMetric: proto.Float64(oneIf(table.HeldAtLimit)),
			roundingErrorMetric: table.RoundingError, lookupErrorMetric: table.LookupRoundingError,
		} {
			if value != nil {
				out <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, *value, table.Name)
			}
		}
	}
}
