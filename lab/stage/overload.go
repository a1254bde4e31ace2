package stage

import (
	"maps"
	"slices"
	"strings"
	"time"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/lab/report"
	"github.com/larkfeed/freshet/lab/scenario"
	"github.com/larkfeed/freshet/lab/tally"
)

// All times in this file are real, but for those of events.
const (
	// promptPublish is a latency that counts as usual, however quick the writes were before.
	promptPublish = 250 * time.Millisecond
	// steadyFor is how long a load must have been well, before the next fault or the end, to count as recovered.
	steadyFor = 3 * time.Second
)

// reviewOverload says what became of the load that was searched, in each burst and after each fault.
// A fault with a name has figures of its own, and those without a name are the worst over all faults.
func (r *review) reviewOverload() {
	if r.Search == nil || r.searched.Sustained == 0 || len(r.events) == 0 {
		return
	}
	flow, limit, highest := load{r.stage}.flowIn(r.result), load{r.stage}.search().Limit, r.searched.Sustained
	calm := flow.Between(r.Real(r.from), r.Real(r.events[0].began)-limit-tally.Tick)
	r.set("sustained_per_second", highest)
	if r.searched.Unsustained > 0 {
		r.set("search_gap", r.searched.Unsustained/highest-1)
	}
	r.set("usual_per_second", calm.OfferedRate())
	r.set("usual_late_share", float64(calm.Late(limit))/float64(calm.Offered))
	if r.Search.UsualBusy > 0 {
		r.set("usual_busy", r.searched.usualBusy)
	}
	r.set("leader_changes", float64(leaderChanges(r.snapshotsBetween(r.from, r.to))))
	r.reviewAlarms()

	var all, bursts []report.Figures
	for i, e := range r.events {
		until := r.Real(r.to)
		if i+1 < len(r.events) {
			until = r.Real(r.events[i+1].began)
		}
		until -= limit + tally.Tick // later requests may have met the next fault
		var figures report.Figures
		if r.Search.Load == scenario.Writes {
			figures = writesRecovery(flow, calm, r.Real(e.ended), until)
		} else {
			figures = lookupsRecovery(flow, limit, r.Real(e.ended), until)
		}
		all = append(all, figures)
		if e.fault.Do == scenario.Burst {
			during := flow.Between(r.Real(e.began), r.Real(e.ended))
			figures["goodput_share"], figures["offered_share"] = during.ServedRate()/highest, during.OfferedRate()/highest
			bursts = append(bursts, figures)
		}
		r.setOfFault(e.fault, figures)
	}
	r.setWorst("", bursts, "goodput_share", slices.Min)
	r.setWorst("", bursts, "offered_share", slices.Min)
	r.setWorst("", all, "drained_after_real_s", slices.Max)
	r.setWorst("", all, "recovered_after_real_s", slices.Max)
}

// lookupsRecovery finds when the last lookup was due that was not answered in time.
func lookupsRecovery(flow *tally.Flow, deadline, ended, until time.Duration) report.Figures {
	figures := report.Figures{}
	if since, well := wellSince(flow, ended, until, tally.Tick, func(span tally.Span) bool { return span.Late(deadline) == 0 }); well {
		figures["recovered_after_real_s"] = (since - ended).Seconds()
	}
	return figures
}

// writesRecovery finds when the trainers' queues were empty after a fault, and how much later the writes were as quick again as in the calm.
func writesRecovery(flow *tally.Flow, calm tally.Span, ended, until time.Duration) report.Figures {
	figures := report.Figures{}
	drained, found := flow.ClearAfter(ended, publishLimit)
	if !found || drained > until {
		return figures // If the queues emptied at all, that was because the writes had stopped.
	}
	figures["drained_after_real_s"] = (drained - ended).Seconds()
	usual, _ := calm.Percentile(99)
	isUsual := func(span tally.Span) bool { return span.Late(max(2*usual, promptPublish)) <= span.Offered/100 }
	if since, well := wellSince(flow, drained, until, time.Second, isUsual); well {
		figures["recovered_after_real_s"] = (since - drained).Seconds()
	}
	return figures
}

// wellSince cuts a stretch of a flow into steps, and returns the time from which all of them were well.
// It reports false unless they have then been so for steadyFor.
func wellSince(flow *tally.Flow, from, until, step time.Duration, isWell func(tally.Span) bool) (time.Duration, bool) {
	since := from
	for at := from; at < until; at += step {
		if !isWell(flow.Between(at, min(at+step, until))) {
			since = at + step
		}
	}
	return since, since+steadyFor <= until
}

// reviewAlarms counts the kinds of critical warning that status gave while the run was measured.
func (r *review) reviewAlarms() {
	codes := map[string]bool{}
	for _, s := range r.snapshotsBetween(r.from, r.to) {
		for _, warning := range s.status.GetWarnings() {
			if warning.Severity == freshetv1.Severity_SEVERITY_CRITICAL {
				codes[warning.Code] = true
			}
		}
	}
	r.set("critical_warnings", float64(len(codes)))
	if len(codes) > 0 {
		r.note("status gave the critical warnings %s", strings.Join(slices.Sorted(maps.Keys(codes)), ", "))
	}
}
