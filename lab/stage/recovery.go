package stage

import (
	"math"
	"slices"
	"time"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/lab/cluster"
	"github.com/larkfeed/freshet/lab/network"
	"github.com/larkfeed/freshet/lab/scenario"
	"github.com/larkfeed/freshet/lab/tally"
)

// calmBefore is how much model time before the first fault shows what is usual.
const calmBefore = 10 * time.Minute

// probeSlack is the real time by which the probe that meets a fault may be sent before it, or after it.
const probeSlack = 3 * time.Second

// reviewFaults measures what the faults cost, from the beginning of the first to
// the recovery from the last.
func (r *review) reviewFaults() {
	began, ended := r.events[0].began, time.Duration(0)
	for _, e := range r.events {
		ended = max(ended, e.ended)
	}
	r.set("faults", float64(len(r.events)))
	recovered := r.to
	if after, ready := r.result.ReadyAfter(ended); ready {
		recovered = ended + after
		r.set("ready_after_s", after.Seconds())
		r.set("ready_after_real_s", r.Real(after).Seconds())
	}
	if began-r.from >= scenario.Bound {
		r.reviewCalm(began)
	}
	r.reviewOutages(began)
	r.reviewRise(began)
	concerned, others := r.splitRegions()
	if r.shaped && len(concerned) > 0 && recovered < r.to {
		inbound := func(link network.Link) bool { return slices.Contains(concerned, link.To) }
		r.set("recovery_bytes", r.meter.bytes(r.Real(ended), r.Real(recovered), inbound)/float64(len(concerned)))
	}
	if len(concerned) > 0 && len(others) > 0 {
		usual := r.meanStaleness(others, began-calmBefore, began)
		worst := max(r.meanStaleness(others, began, recovered), r.meanStaleness(others, ended, max(recovered, ended+calmBefore)))
		r.set("others_rise", worst/usual-1)
		r.set("others_rise_s", worst-usual)
		r.set("others_rise_real_s", (worst-usual)/r.Speed)
		r.set("others_worst_staleness_s", r.worstStaleness(others, began, r.to))
		if r.shaped {
			r.set("extra_bytes_share", (r.meanInflow(concerned, began)-r.meanInflow(others, began))/float64(r.Size))
		}
	}
	if r.cluster != nil {
		r.reviewOrigin(began)
		r.reviewGrowth(began)
		r.reviewWarnings(concerned, began)
	}
}

// splitRegions tells the regions with a host that the faults concern from the others.
func (r *review) splitRegions() (concerned, others []string) {
	for _, region := range r.RegionNames() {
		if slices.ContainsFunc(r.Nodes(), func(n scenario.Node) bool { return n.Site == region && r.Concerned.MatchNode(n) }) {
			concerned = append(concerned, region)
		} else {
			others = append(others, region)
		}
	}
	return concerned, others
}

func (r *review) reviewOutages(began time.Duration) {
	var dropouts, bystanders, early int
	for name, host := range r.result.Readiness {
		dropouts = max(dropouts, len(host.Outages))
		node := r.node(name)
		unexcused := slices.IndexFunc(host.Outages, func(outage tally.Outage) bool { return !r.excused(node, outage) })
		if unexcused >= 0 {
			bystanders++
			if bystanders <= 3 {
				first := host.Outages[unexcused]
				r.note("%s, a bystander, failed a probe at %v: %s", name, first.From.Round(time.Second), first.Reason)
			}
		}
		if len(host.Outages) > 0 && host.Outages[0].From < began-time.Minute {
			early++
		}
	}
	r.set("dropouts", float64(dropouts))
	r.set("bystanders_not_ready", float64(bystanders))
	r.set("not_ready_before_faults", float64(early))
}

// node finds a node by its name. A peer's servers have nothing but that.
func (r *review) node(name string) scenario.Node {
	nodes := slices.Concat(r.Nodes(), scenario.Joining(r.timeline))
	if i := slices.IndexFunc(nodes, func(node scenario.Node) bool { return node.Name == name }); i >= 0 {
		return nodes[i]
	}
	return scenario.Node{Name: name}
}

// excused reports whether the scenario allows an outage: the host is concerned, or is excused for all that time, or it was joining,
// or it is a relay and the outage began while a fault was on that very relay.
func (r *review) excused(node scenario.Node, outage tally.Outage) bool {
	if r.Concerned.MatchNode(node) {
		return true
	}
	if excuse := r.Excuse; excuse.Nodes.MatchNode(node) {
		began := r.events[0].began
		if began+excuse.From.Model(r.Setting) <= outage.From && outage.To <= began+excuse.Until.Model(r.Setting) {
			return true
		}
	}
	slack := r.Model(probeSlack)
	if r.cluster == nil {
		slack = r.Model(faultTolerance)
	}
	return slices.ContainsFunc(r.events, func(e *event) bool {
		meanwhile := e.began-slack <= outage.From && outage.From <= e.ended+slack
		if e.fault.Do.Changes() {
			return meanwhile && slices.Contains(e.fault.Joining, node)
		}
		return meanwhile && node.Role == scenario.Relay && e.strikes(node) && e.fault.MayStopServing(node, r.Setting)
	})
}

// reviewRise finds how far a minute's mean staleness rose above what was usual, and for
// how many minutes it was raised: by more than a tenth, and more than a second.
func (r *review) reviewRise(began time.Duration) {
	usual := r.result.Numbers(max(began-calmBefore, 0), began).MeanStaleness
	var rise float64
	var raised time.Duration
	for at := began; at+time.Minute <= r.to; at += time.Minute {
		above := r.result.Numbers(at, at+time.Minute).MeanStaleness - usual
		rise = max(rise, above)
		if above > max(usual/10, 1) {
			raised += time.Minute
		}
	}
	r.set("staleness_rise_s", rise)
	r.set("staleness_raised_for_s", raised.Seconds())
}

func (r *review) meanStaleness(regions []string, from, to time.Duration) (mean float64) {
	numbers := r.result.Numbers(max(from, 0), to)
	for _, region := range regions {
		mean += numbers.Regions[region].MeanStaleness / float64(len(regions))
	}
	return mean
}

func (r *review) worstStaleness(regions []string, from, to time.Duration) (worst float64) {
	numbers := r.result.Numbers(from, to)
	for _, region := range regions {
		worst = max(worst, numbers.Regions[region].WorstStaleness)
	}
	return worst
}

// meanInflow returns the bytes that came into a region from some model time on.
func (r *review) meanInflow(regions []string, from time.Duration) float64 {
	inbound := func(link network.Link) bool { return slices.Contains(regions, link.To) }
	return r.meter.bytes(r.Real(from), tally.Forever, inbound) / float64(len(regions))
}

func (r *review) reviewOrigin(began time.Duration) {
	r.set("operator_resumes", float64(r.resumes))
	var before, growth int64
	var mostBehind float64
	for _, s := range r.snapshots {
		if s.at < began {
			before = s.largest(scenario.Origin)
		} else if before > 0 {
			growth = max(growth, s.largest(scenario.Origin)-before)
			r.set("origin_memory_growth", float64(growth)/float64(r.Size))
		}
		if s.status != nil {
			r.set("origin_members_missing", float64(cluster.MembersMissing(s.status)))
			behind := float64(cluster.GroupsBehind(s.status))
			mostBehind = max(mostBehind, behind)
			r.set("groups_behind", behind)
			r.set("most_groups_behind", mostBehind)
		}
	}
}

// reviewWarnings finds whether the status warned of each concerned region, without
// a break, before its first host dropped out, and whether it estimated their return.
func (r *review) reviewWarnings(concerned []string, began time.Duration) {
	lead, estimates := math.Inf(1), 0
	for _, region := range concerned {
		if dropout := r.firstDropout(region); dropout != tally.Forever {
			lead = min(lead, (dropout - r.warnedSince(region, began, dropout)).Seconds())
		}
		for _, s := range r.snapshotsBetween(began, r.to) {
			if slices.ContainsFunc(s.status.GetRegions(), func(status *freshetv1.RegionStatus) bool {
				return status.Name == region && status.GetCatchUp().GetRemaining() != nil
			}) {
				estimates++
			}
		}
	}
	r.set("warning_lead_s", lead)
	r.set("estimates_shown", float64(estimates))
}

func (r *review) firstDropout(region string) time.Duration {
	first := tally.Forever
	for _, host := range r.result.Readiness {
		if host.Region == region && len(host.Outages) > 0 {
			first = min(first, host.Outages[0].From)
		}
	}
	return first
}

func (r *review) warnedSince(region string, from, to time.Duration) time.Duration {
	since := to
	for _, s := range slices.Backward(r.snapshotsBetween(from, to)) {
		if slices.ContainsFunc(s.status.GetWarnings(), func(w *freshetv1.Warning) bool { return w.Subject == region }) {
			since = s.at
		} else if s.status != nil {
			break
		}
	}
	return since
}
