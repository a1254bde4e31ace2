package priority

import (
	"math"
	"time"
)

// WriteRate returns how many times a second a row has been rewritten lately.
// Under a policy that does not count writes, the first call starts the count.
func (p *Planner) WriteRate(now time.Duration, ref Ref) float64 {
	p.counting = true
	return float64(p.writes.rate(p.tick(now), p.writes.get(ref))) / p.target.Seconds()
}

// Shares returns the shares of the receiver's lookups that go to a row and to its table,
// as of its last report. It reports false if there have been none.
func (h *ReadRates) Shares(ref Ref) (ofRow, ofTable float64, known bool) {
	if !h.heard() {
		return 0, 0, false
	}
	// Just after a report a hot row would seem hotter than it is, so look from about half way to the next.
	listened := h.listened(h.lastRead) + ticksInTarget/80
	all, table := h.total.at(listened)/h.totalSpan(listened), 0.0
	if int(ref.Table) < len(h.totals) {
		table = h.totals[ref.Table].at(listened) / h.totalSpan(listened)
	}
	if all == 0 {
		return 0, 0, false
	}
	return min(float64(h.reads.rate(listened, h.reads.get(ref))), table) / all, table / all, true
}

// totalMemory is how many targets it takes for a table's lookups to fade.
const totalMemory = 0.5

// total is a fading count of a table's lookups.
type total struct {
	count float64
	asOf  tick
}

func (t total) at(now tick) float64 {
	return t.count * math.Exp(-float64((now-t.asOf).targets())/totalMemory)
}

// totalSpan returns how many targets' worth of lookups a total holds.
func (h *ReadRates) totalSpan(listened tick) float64 {
	return totalMemory * -math.Expm1(-float64(h.reads.coverage(listened))/totalMemory)
}

func (h *ReadRates) addToTotal(listened tick, table uint32, count float64) {
	for int(table) >= len(h.totals) {
		h.totals = append(h.totals, total{asOf: listened})
	}
	h.totals[table].add(listened, count)
	h.total.add(listened, count)
}

func (t *total) add(now tick, count float64) {
	if t.count > 0 && now != t.asOf {
		t.count = t.at(now)
	}
	t.count += count
	t.asOf = now
}
