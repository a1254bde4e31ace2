package stage

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/larkfeed/freshet/lab/network"
	"github.com/larkfeed/freshet/lab/report"
	"github.com/larkfeed/freshet/lab/scenario"
	"github.com/larkfeed/freshet/lab/tally"
	"github.com/larkfeed/freshet/lab/window"
)

// review works out a finished run's figures. lab/scenario/README.md defines each.
type review struct {
	*stage
	result   *tally.Result
	figures  report.Figures
	from, to time.Duration // the measured model time
}

func (s *stage) report(result *tally.Result) *report.Report {
	r := review{stage: s, result: result, figures: report.Figures{}, from: s.WarmUp.Model(s.Setting), to: s.Length()}
	numbers := r.result.Numbers(r.from, r.to)
	r.reviewPerformance()
	maps.Copy(r.figures, s.tombstones)
	r.reviewPublishes()
	r.reviewPopulations()
	r.reviewSteps()
	r.reviewImport()
	r.reviewRollbacks()
	r.reviewSecondTraffic()
	r.reviewSharing()
	r.reviewRawFeeds()
	if s.shaped {
		r.reviewLinks()
	}
	if len(s.events) > 0 {
		r.reviewFaults()
		r.reviewSettling()
		r.reviewRecovered()
	}
	r.reviewSickness()
	r.reviewSlowCPU()
	r.reviewOverload()
	for _, violation := range s.violations {
		r.result.Violate(violation.Promise, violation.At, violation.Text)
	}
	r.set("rows_checked", float64(r.result.RowsChecked))
	r.set("violations", float64(r.result.ViolationCount()))
	r.set("lab_lag_real_s", max(r.result.TrainerLag, r.result.ReaderLag).Seconds())
	if s.coresBusy > 0 {
		r.set("cores_busy", s.coresBusy)
	}

	outcome := &report.Report{
		Scenario: s.Name, About: s.About, Setting: s.Setting, Notes: s.notes,
		Figures: r.figures, Regions: map[string]report.Figures{}, Minutes: r.minutes(), Charts: r.charts(),
		Violations: []report.Violation{}, ViolationsByKind: map[string]int64{}, LastLine: s.LastLine,
	}
	for name, figures := range numbers.Regions {
		outcome.Regions[name] = stalenessFigures(figures)
	}
	for _, e := range s.events {
		outcome.Faults = append(outcome.Faults, report.Fault{What: e.what, Began: e.began.Seconds(), Ended: e.ended.Seconds()})
	}
	for _, violation := range r.result.Violations {
		outcome.Violations = append(outcome.Violations, report.Violation{Kind: string(violation.Promise), At: violation.At.Seconds(), Text: violation.Text})
	}
	for promise, count := range r.result.Breaches {
		outcome.ViolationsByKind[string(promise)] = count
	}
	outcome.Expectations, outcome.Targets = outcome.Judge(s.Expect), outcome.Judge(s.Targets)
	outcome.VoidReasons = voidReasons(result, r.figures["cores_busy"], outcome.Passed())
	return outcome
}

// reviewPerformance sets the figures that can be given for any stretch of a run.
func (r *review) reviewPerformance() {
	numbers := r.result.Numbers(r.from, r.to)
	maps.Copy(r.figures, stalenessFigures(numbers.Figures))
	r.set("mean_staleness_real_s", numbers.MeanStaleness/r.Speed)
	r.set("worst_delivery_real_s", numbers.WorstDelivery/r.Speed)
	r.reviewUsage()
	r.reviewMachines()
	r.reviewRate()
}

// reviewCalm repeats those figures for the time before the first fault, under names that start with calm_.
func (r *review) reviewCalm(firstFault time.Duration) {
	calm := review{stage: r.stage, result: r.result, figures: report.Figures{}, from: r.from, to: firstFault}
	calm.reviewPerformance()
	for name, value := range calm.figures {
		r.set("calm_"+name, value)
	}
}

func stalenessFigures(f tally.Figures) report.Figures {
	return report.Figures{
		"mean_staleness_s": f.MeanStaleness, "p99_staleness_s": f.P99Staleness, "worst_staleness_s": f.WorstStaleness,
		"late_share": f.LateShare, "served_error": f.ServedError, "rows_failed": float64(f.RowsFailed),
		"total_error": f.TotalError, "rounding_error": f.RoundingError, "weighted_error": f.WeightedError,
	}
}

// set records a figure, unless there was nothing to work it out from.
func (r *review) set(name string, value float64) {
	if !math.IsNaN(value) && !math.IsInf(value, 0) {
		r.figures[name] = value
	}
}

// count returns how many servers of a role were watched.
func (r *review) count(role scenario.Role) int {
	if len(r.snapshots) == 0 {
		return 0
	}
	return len(r.snapshots[0].usage[role])
}

// copies returns how many times the watched servers of a role hold the model between them.
func (r *review) copies(role scenario.Role) float64 {
	const originCopies, relayCopies = 3, 2
	servers := float64(r.count(role))
	switch {
	case r.System != scenario.Freshet:
		return servers
	case role == scenario.Origin:
		return originCopies * servers / float64(r.Origins)
	case role == scenario.Relay && r.DedicatedRelays:
		return relayCopies * servers / float64(r.Relays)
	}
	return servers / float64(r.Shards)
}

func (r *review) snapshotsBetween(from, to time.Duration) []snapshot {
	return slices.DeleteFunc(slices.Clone(r.snapshots), func(s snapshot) bool { return s.at < from || s.at > to })
}

func (r *review) reviewUsage() {
	snapshots := r.snapshotsBetween(r.from, r.to)
	if len(snapshots) < 2 {
		return
	}
	var hosts, relays, origin, origins int64
	for _, s := range snapshots {
		hosts = max(hosts, s.total(scenario.Host).Resident)
		relays = max(relays, s.total(scenario.Relay).Resident)
		origin = max(origin, s.largest(scenario.Origin))
		origins = max(origins, s.total(scenario.Origin).Resident)
	}
	if hosts+relays == 0 {
		return // there is no /proc
	}
	modelBytes := r.laws.ServedBytes(int64(r.Size))
	r.set("host_memory_ratio", float64(hosts)/(r.copies(scenario.Host)*modelBytes))
	r.set("relay_memory_ratio", float64(relays)/(r.copies(scenario.Relay)*modelBytes))
	if r.count(scenario.Host) == 0 { // the relays are the only hosts
		r.set("host_memory_ratio", r.figures["relay_memory_ratio"])
	}
	r.set("origin_memory_ratio", float64(origin)/modelBytes)
	r.set("origin_total_memory_ratio", float64(origins)/modelBytes)

	first, last := snapshots[0], snapshots[len(snapshots)-1]
	for _, role := range []scenario.Role{scenario.Origin, scenario.Relay, scenario.Host} {
		used := last.total(role).CPU - first.total(role).CPU
		r.set(string(role)+"_cores", used.Seconds()/r.Real(last.at-first.at).Seconds()/float64(r.count(role)))
		written := float64(last.total(role).Written - first.total(role).Written)
		days := (last.at - first.at).Hours() / 24
		r.set(string(role)+"_disk_bytes", written)
		r.set(string(role)+"_disk_writes_per_day", written/days/(r.copies(role)*modelBytes))
	}
	r.reviewCostOfRow(first, last)
}

// reviewCostOfRow divides CPU time by the rows published: that of the whole origin, and that of the mean relay and host.
func (r *review) reviewCostOfRow(first, last snapshot) {
	rows := float64(r.rowsPublished(first.at, last.at))
	perRow := func(role scenario.Role) float64 {
		return float64((last.total(role).CPU - first.total(role).CPU).Microseconds()) / rows
	}
	r.set("origin_cpu_us_per_row", perRow(scenario.Origin))
	r.set("relay_cpu_us_per_row", perRow(scenario.Relay)/float64(r.count(scenario.Relay)))
	r.set("host_cpu_us_per_row", perRow(scenario.Host)/float64(r.count(scenario.Host)))
	if last.labCPU > 0 {
		r.set("lab_cpu_us_per_row", float64((last.labCPU-first.labCPU).Microseconds())/rows)
	}
}

// rowsPublished counts the rows that were acknowledged from one model time to another.
func (r *review) rowsPublished(from, to time.Duration) (rows int) {
	for _, c := range r.calls.Since(r.start) {
		if at := r.Model(c.Ended.Sub(r.start)); at >= from && at < to {
			rows += c.Acknowledged
		}
	}
	return rows
}

func (r *review) reviewRate() {
	rate := float64(r.rowsPublished(r.from, r.to)) / r.Real(r.to-r.from).Seconds()
	r.set("rows_per_second", rate)
	if r.PublishEvery.Length > 0 {
		r.reviewCrowd(rate)
		return
	}
	offered := float64(r.result.RowsHandedOver) / r.Real(r.Length()).Seconds()
	r.set("published_share", rate/offered)
	measured := r.calls.Since(r.start.Add(r.Real(r.from)))
	if r.to < r.Length() {
		end := r.start.Add(r.Real(r.to))
		measured = slices.DeleteFunc(measured, func(c Call) bool { return !c.due().Before(end) })
	}
	if p99, known := p99Latency(measured); known {
		r.set("publish_p99_ms", 1000*p99.Seconds())
	}
}

// reviewCrowd follows each write by itself, where the publishes of a lone trainer are followed batch by batch.
func (r *review) reviewCrowd(acknowledgedRate float64) {
	writes := r.result.Writes.Between(r.Real(r.from), r.Real(r.to))
	r.set("offered_rows_per_second", writes.OfferedRate())
	r.set("published_share", acknowledgedRate/writes.OfferedRate())
	for name, percent := range map[string]int64{"publish_p50_ms": 50, "publish_p99_ms": 99, "publish_worst_ms": 100} {
		if latency, known := writes.Percentile(percent); known {
			r.set(name, 1000*latency.Seconds())
		}
	}
}

func (r *review) reviewPublishes() {
	measured := r.calls.Since(r.start.Add(r.Real(r.from)))
	if stall, resumed := longestStall(measured); resumed {
		r.set("publish_stall_real_s", stall.Seconds())
	}
	failed := slices.DeleteFunc(slices.Clone(measured), func(c Call) bool { return c.Failure == "" })
	r.set("publishes_failed", float64(len(failed)))
	if len(failed) > 0 {
		r.note("the first publish to fail ended at %v: %s", r.Model(failed[0].Ended.Sub(r.start)).Round(time.Second), failed[0].Failure)
	}
	origins, unlisted := r.originsEver()
	for _, c := range acknowledgedAlone(r.calls.Since(r.start), slices.Concat(r.absences, unlisted), origins) {
		r.result.Violate(tally.Durable, r.Model(c.Ended.Sub(r.start)), fmt.Sprintf("%d rows were acknowledged with fewer than two origin nodes up", c.Acknowledged))
	}
}

// reviewPopulations describes the parts of a model that has several, up to the first fault.
func (r *review) reviewPopulations() {
	to := r.to
	if len(r.events) > 0 {
		to = r.events[0].began
	}
	populations := r.result.Numbers(r.from, to).Populations
	if len(populations) < 2 || to-r.from < scenario.Bound {
		return
	}
	third := (to - r.from) / 3
	early, late := r.result.Numbers(r.from, r.from+third).Populations, r.result.Numbers(to-third, to).Populations
	for name, figures := range populations {
		if figures.RowsLookedUp > 0 {
			r.set(name+"_worst_staleness_s", figures.WorstStaleness)
			r.set(name+"_error_growth", late[name].ServedError/early[name].ServedError-1)
			r.set(name+"_total_error_growth", late[name].TotalError/early[name].TotalError-1)
		}
	}
}

// reviewLinks checks the budget over the whole run, its warm-up and last checks included.
func (r *review) reviewLinks() {
	var peak, atMost float64
	var gap time.Duration
	for _, link := range r.meter.links() {
		busiest := window.Check(r.meter.samples[link], r.meter.budgets[link])
		peak, atMost, gap = max(peak, busiest.Peak), max(atMost, busiest.AtMost), max(gap, busiest.LongestGap)
		if err := busiest.Err(); err != nil && r.System == scenario.Freshet {
			r.result.Violate(tally.Budget, r.Model(busiest.At), fmt.Sprintf("on %s, %v", link, err))
		}
	}
	r.set("budget_peak", peak)
	r.set("budget_peak_at_most", atMost)
	r.set("sample_gap_real_s", gap.Seconds())
	r.set("shaper_drops", float64(r.meter.dropped))
	r.set("wire_bytes", r.meter.bytes(r.Real(r.from), r.Real(r.to), func(network.Link) bool { return true }))
	intoRegions := r.meter.bytes(r.Real(r.from), r.Real(r.to), func(link network.Link) bool { return link.To != scenario.TrainingSite })
	r.set("wire_bytes_per_row", intoRegions/float64(r.Regions)/float64(r.rowsPublished(r.from, r.to)))
	r.set("link_use", r.linkUse(r.from, r.to))
	use := math.Inf(1)
	for _, region := range r.RegionNames() {
		if share, known := r.budgetUse(region); known {
			use = min(use, share)
		}
	}
	r.set("budget_use", use)
}

// linkTo returns the link whose budget limits what the training site sends to a region.
func (r *review) linkTo(region string) network.Link {
	if r.Topology == scenario.SharedEgress {
		return egress
	}
	return network.Link{From: scenario.TrainingSite, To: region}
}

// linkUse returns the mean load on the links from the training site, whether or not rows were waiting.
// It goes minute by minute, because a fault may change the budget.
func (r *review) linkUse(from, to time.Duration) (mean float64) {
	for at := from; at < to; at += time.Minute {
		end := min(at+time.Minute, to)
		weight := float64(end-at) / float64(to-from) / float64(r.Regions)
		for _, region := range r.RegionNames() {
			mean += weight * r.meter.load(r.linkTo(region), r.Real(at), r.Real(end))
		}
	}
	return mean
}

// budgetUse returns the load on a region's link from the training site, over the
// minutes without a fault in which it certainly had a backlog: it served a row
// that was two minutes stale, or was refusing.
func (r *review) budgetUse(region string) (float64, bool) {
	link := r.linkTo(region)
	var sum, minutes float64
	for at := r.from; at+time.Minute <= r.to; at += time.Minute {
		seen := r.result.Numbers(at, at+time.Minute).Regions[region]
		behind := seen.WorstStaleness > 120 || seen.RowsFailed > seen.RowsLookedUp/2
		if behind && !slices.ContainsFunc(r.events, func(e *event) bool { return e.began < at+time.Minute && e.ended > at }) {
			sum += r.meter.load(link, r.Real(at), r.Real(at+time.Minute))
			minutes++
		}
	}
	return sum / minutes, minutes > 0
}
