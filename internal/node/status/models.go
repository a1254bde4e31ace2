package status

import (
	"fmt"
	"io"
	"slices"

	"github.com/dustin/go-humanize"
	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/protobuf/proto"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/model/catalog"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/node/config"
	"github.com/larkfeed/freshet/internal/node/status/report"
)

// A report's ages and backlogs are the base model's. Each further model has its own nested in it.
// To describe one of those, its figures are moved to the top, and the reports are merged in the usual way.

func copiesOf(model partition.Model, all []replica.CopyStatus) []replica.CopyStatus {
	return slices.DeleteFunc(slices.Clone(all), func(held replica.CopyStatus) bool { return held.ID.Model != model })
}

// modelsAmong lists the base model, and then any other that has one of the copies.
func modelsAmong(copies []replica.CopyStatus) []partition.Model {
	models := []partition.Model{partition.BaseModel}
	for _, held := range copies {
		if !slices.Contains(models, held.ID.Model) {
			models = append(models, held.ID.Model)
		}
	}
	return models
}

// unreadyModels is empty on a node with one model, whose own readiness says it all.
func unreadyModels(all []replica.CopyStatus) (unready []string) {
	models := modelsAmong(all)
	if len(models) == 1 {
		return nil
	}
	for _, model := range models {
		if !allReady(copiesOf(model, all)) {
			unready = append(unready, model.String())
		}
	}
	return unready
}

func allReady(copies []replica.CopyStatus) bool {
	return len(copies) > 0 && !slices.ContainsFunc(copies, func(held replica.CopyStatus) bool { return held.NotReady != nil })
}

// soundModelNames limits what a host can have its relay pass on to every client.
func soundModelNames(names []string) []string {
	return slices.DeleteFunc(names[:min(len(names), partition.MaxModels)], func(name string) bool { return len(name) > partition.MaxModelName })
}

// serves reports whether a host answers lookups of a model.
func serves(host *report.Host, model partition.Model) bool {
	return host.Refusal == "" && !slices.Contains(host.UnreadyModels, model.String())
}

// reportsOf returns the reports as they would be if a model were the only one.
func reportsOf(model partition.Model, reports []*report.ReportResponse) []*report.ReportResponse {
	if model == partition.BaseModel {
		return reports
	}
	narrowed := make([]*report.ReportResponse, len(reports))
	for i, origin := range reports {
		narrowed[i] = proto.CloneOf(origin)
		narrowSender(model, narrowed[i].Sender)
		for _, relay := range slices.Concat(narrowed[i].Relays, narrowed[i].SilentRelays) {
			own := relay.Models[model.String()]
			relay.Partitions, relay.Ages, relay.Rows = own.GetPartitions(), own.GetAges(), own.GetRows()
			relay.Served, relay.ServedAges, relay.Ready, relay.Stopped = own.GetServed(), own.GetServedAges(), own.GetReady(), own.GetStopped()
			narrowSender(model, relay.Sender)
		}
	}
	return narrowed
}

func narrowSender(model partition.Model, sender *report.Sender) {
	for i, link := range sender.GetLinks() {
		own := link.Models[model.String()]
		if own == nil {
			own = &report.Link{}
		}
		own.To, own.BudgetBitsPerSecond, own.UsedBitsPerSecond = link.To, link.BudgetBitsPerSecond, link.UsedBitsPerSecond
		sender.Links[i] = own
	}
	for _, unheard := range sender.GetUnheard() {
		narrowSender(model, unheard)
	}
}

// withStalenessOf returns the configuration as it would be if a model were the only one.
func withStalenessOf(model config.Model, cluster *config.Config) *config.Config {
	narrowed := *cluster
	narrowed.Staleness = model.Staleness
	return &narrowed
}

// addModels completes the base model's status, if the cluster has others.
func addModels(status *freshetv1.StatusResponse, cluster *config.Config, recorded *catalog.Catalog, reports []*report.ReportResponse) {
	if len(recorded.ModelNames()) == 1 {
		return
	}
	status.Warnings = slices.DeleteFunc(status.Warnings, concernsOneModel)
	for _, name := range recorded.ModelNames() {
		model := cluster.RecordedModel(recorded, name)
		m := newMerger(withStalenessOf(model, cluster), reportsOf(name, reports))
		for _, region := range cluster.Regions {
			m.addRegion(region)
		}
		status.Models = append(status.Models, &freshetv1.ModelStatus{
			Name: name.String(), Share: model.Share, Target: m.status.Target, Bound: m.status.Bound, Regions: m.status.Regions,
		})
		for _, warning := range m.status.Warnings {
			if concernsOneModel(warning) {
				warning.Model = name.String()
				status.Warnings = append(status.Warnings, warning)
			}
		}
	}
	sortWarnings(status.Warnings)
}

func concernsOneModel(w *freshetv1.Warning) bool {
	return slices.Contains([]string{regionSilent.code, ageUnknown.code, targetMissed.code, boundAhead.code, boundNear.code, boundPassed.code, rowsUnserved.code}, w.Code)
}

// subjectText names what a warning is about, as in "europe, model ads".
func subjectText(w *freshetv1.Warning) string {
	if w.Model == "" {
		return w.Subject
	}
	return w.Subject + ", model " + w.Model
}

// PrintModels writes how fresh each model is in each region. With one model there is nothing to write.
func PrintModels(w io.Writer, models []*freshetv1.ModelStatus) {
	var lines []string
	for _, model := range models {
		for _, r := range model.Regions {
			lines = append(lines, fmt.Sprintf("%s\t%.0f%%\t%s\t%s\t%s\t%s\t%s\t%s\t%s", model.Name, 100*model.Share, Age(model.Target), boundText(model.Bound),
				r.Name, Age(r.FrontierAge), humanize.Comma(int64(r.Rows)), humanize.Comma(int64(r.BacklogRows)), catchUpText(r.CatchUp)))
		}
	}
	if len(lines) > 0 {
		printTable(w, "MODEL\tSHARE\tTARGET\tBOUND\tREGION\tFRONTIER AGE\tROWS\tBACKLOG\tCATCH-UP", lines, func(line string) string { return line })
	}
}

var (
	modelAgeMetric     = metric("model_frontier_age_seconds", "The age of the model's oldest frontier on the node; +Inf while one has no proof.", "model")
	modelTargetMetric  = metric("model_staleness_target_seconds", "The model's rows are scheduled to arrive within this.", "model")
	modelBoundMetric   = metric("model_staleness_bound_seconds", "Hosts refuse rather than serve older rows of the model; 0 if they never do.", "model")
	modelReadyMetric   = metric("model_ready", "1 if a relay or host can vouch for all of its rows of the model.", "model")
	modelRowsMetric    = metric("model_rows", "Live rows held of the model, in all its releases.", "model")
	modelBacklogMetric = metric("model_backlog_bytes", "About how many bytes of the model this node has yet to send to a site.", "model", "to")
	releaseLiveMetric  = metric("release_live", "1 if a release is live in the node's region, and 0 if it is only held. On an origin node: in any region.", "model", "release")

	modelMetrics = []*prometheus.Desc{modelAgeMetric, modelTargetMetric, modelBoundMetric, modelReadyMetric, modelRowsMetric, modelBacklogMetric, releaseLiveMetric}
)

type gaugeWriter func(description *prometheus.Desc, value float64, labels ...string)

func (c Collector) collectModels(all []replica.CopyStatus, gauge gaugeWriter) {
	self, known := c.Replica.Options().Self, c.Replica.Catalog()
	for _, name := range known.ReleaseNames() {
		live := slices.Contains(known.LiveIn(name), self.Site) || self.Role == replica.Origin && known.IsLive(name)
		if !known.Releases[name].State.Ended() {
			gauge(releaseLiveMetric, oneIf(live), known.ModelOfRelease(name).String(), name)
		}
	}
	for _, model := range c.Replica.Models() {
		copies, name := copiesOf(model, all), model.String()
		var age, rows float64
		for _, held := range copies {
			age = max(age, seconds(held.Age))
			rows += float64(held.Rows)
		}
		gauge(modelAgeMetric, age, name)
		gauge(modelRowsMetric, rows, name)
		gauge(modelTargetMetric, c.Replica.Target(model).Seconds(), name)
		gauge(modelBoundMetric, c.Replica.Bound(model).Seconds(), name)
		if self.Role != replica.Origin {
			gauge(modelReadyMetric, oneIf(allReady(copies)), name)
		}
		for site, backlog := range backlogs(copies) {
			gauge(modelBacklogMetric, float64(backlog.BacklogBytes), name, site)
		}
	}
}
