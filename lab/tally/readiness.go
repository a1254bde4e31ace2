package tally

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

// Readiness is what probes found out about one host.
type Readiness struct {
	Region string `json:"region"`
	// Outages are in order and disjoint. The last ends at Forever while it lasts.
	Outages []Outage `json:"outages"`
	// Answered counts the probes that the host served.
	Answered int64 `json:"answered"`
}

// Outage lasts from the sending of a probe that failed to the next answer.
type Outage struct {
	From time.Duration `json:"from_ns"`
	To   time.Duration `json:"to_ns"`
	// Reason is why the first probe failed.
	Reason string `json:"reason"`
}

// Probed notes the outcome of a probe. A host's probes must not overlap.
func (r *Result) Probed(region, host string, sent, received time.Duration, failure error) {
	h := entry(r.Readiness, host)
	h.Region = region
	if failure == nil {
		h.Answered++
		h.endOutage(received)
	} else if h.ReadyAt(Forever - 1) {
		h.Outages = append(h.Outages, Outage{From: sent, To: Forever, Reason: failure.Error()})
	}
}

func (h *Readiness) endOutage(at time.Duration) {
	if last := len(h.Outages) - 1; last >= 0 {
		h.Outages[last].To = min(h.Outages[last].To, at)
	}
}

// ReadyAt reports whether a moment is outside all outages.
func (h *Readiness) ReadyAt(moment time.Duration) bool {
	return !slices.ContainsFunc(h.Outages, func(o Outage) bool { return o.From <= moment && moment < o.To })
}

// merge counts a host as out whenever either side found it so.
func (h *Readiness) merge(other *Readiness) {
	h.Region = other.Region
	h.Answered += other.Answered
	all := slices.Concat(h.Outages, other.Outages)
	slices.SortFunc(all, func(a, b Outage) int { return cmp.Compare(a.From, b.From) })
	h.Outages = nil
	for _, outage := range all {
		if last := len(h.Outages) - 1; last >= 0 && outage.From <= h.Outages[last].To {
			h.Outages[last].To = max(h.Outages[last].To, outage.To)
		} else {
			h.Outages = append(h.Outages, outage)
		}
	}
}

// ReadyAfter returns how long after from the named hosts, or all if none is
// named, were ready and stayed so. It reports false if one never was.
func (r *Result) ReadyAfter(from time.Duration, hosts ...string) (time.Duration, bool) {
	if len(hosts) == 0 {
		hosts = slices.Collect(maps.Keys(r.Readiness))
	}
	ready := from
	for _, name := range hosts {
		h := r.Readiness[name]
		if h == nil {
			return 0, false
		}
		if last := len(h.Outages) - 1; last >= 0 {
			ready = max(ready, h.Outages[last].To)
		}
	}
	if ready == Forever || len(hosts) == 0 {
		return 0, false
	}
	return ready - from, true
}
