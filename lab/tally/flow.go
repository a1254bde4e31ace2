package tally

import (
	"maps"
	"math/bits"
	"slices"
	"time"
)

// Tick is the grain of time in a Flow.
const Tick = 100 * time.Millisecond

// Flow follows requests from when each was due until it was done. A request is one write of
// a row, or one lookup. Unlike the rest of this package, its times are real.
type Flow struct {
	Slots []Slot `json:"slots"`
}

// Slot describes a Tick of a flow, or several.
type Slot struct {
	// Offered counts the requests that were due in the slot.
	Offered int64 `json:"offered,omitempty"`
	// Latencies counts those of them that have been done, by how long they took, rounded up by under 1%.
	Latencies map[time.Duration]int64 `json:"latencies,omitempty"`
	// LastDone is when the last of those was done.
	LastDone time.Duration `json:"last_done,omitempty"`
	// Served counts what the system finished in the slot, whenever that was due. For writes it is less than
	// the requests that were done: a write that a newer one replaced is done with it, but was never served.
	Served int64 `json:"served,omitempty"`
	// ServedByGroup divides the served writes among the origin's Raft groups.
	ServedByGroup []int64 `json:"served_by_group,omitempty"`
}

func (f *Flow) at(moment time.Duration) *Slot {
	i := int(max(moment, 0) / Tick)
	if missing := i + 1 - len(f.Slots); missing > 0 {
		f.Slots = append(f.Slots, make([]Slot, missing)...)
	}
	return &f.Slots[i]
}

// Offer counts requests that are due.
func (f *Flow) Offer(due time.Duration, count int64) { f.at(due).Offered += count }

// Finish counts requests that have been done.
func (f *Flow) Finish(due, done time.Duration, count int64) {
	slot := f.at(due)
	slot.took(roundUp(done-due), count)
	slot.LastDone = max(slot.LastDone, done)
}

// Serve counts work that the system has finished. byGroup may be nil.
func (f *Flow) Serve(done time.Duration, count int64, byGroup []int64) {
	f.at(done).merge(&Slot{Served: count, ServedByGroup: byGroup})
}

// roundUp keeps eight significant bits.
func roundUp(latency time.Duration) time.Duration {
	latency = max(latency, time.Microsecond)
	dropped := bits.Len64(uint64(latency)) - 8
	return ((latency-1)>>dropped + 1) << dropped
}

func (f *Flow) merge(other *Flow) {
	for i := range other.Slots {
		f.at(time.Duration(i) * Tick).merge(&other.Slots[i])
	}
}

// Between sums the slots that start at or after from, and before to.
func (f *Flow) Between(from, to time.Duration) Span {
	first, end := ticksBefore(from), ticksBefore(to)
	sum := Span{Length: time.Duration(end-first) * Tick}
	for i := first; i < min(end, len(f.Slots)); i++ {
		sum.merge(&f.Slots[i])
	}
	return sum
}

// ClearAfter returns the first moment, from a given one on, at which no request had been waiting for longer than a limit.
// It reports false if some request before that has never been done.
func (f *Flow) ClearAfter(from, limit time.Duration) (time.Duration, bool) {
	clear := from
	for i := 0; i < len(f.Slots) && time.Duration(i)*Tick < clear-limit; i++ {
		if (Span{Slot: f.Slots[i]}).Late(Forever) > 0 {
			return 0, false
		}
		clear = max(clear, f.Slots[i].LastDone)
	}
	return clear, true
}

func ticksBefore(moment time.Duration) int { return int((max(moment, 0) + Tick - 1) / Tick) }

func (s *Slot) took(latency time.Duration, count int64) {
	if s.Latencies == nil {
		s.Latencies = map[time.Duration]int64{}
	}
	s.Latencies[latency] += count
}

func (s *Slot) merge(other *Slot) {
	s.Offered += other.Offered
	s.Served += other.Served
	s.LastDone = max(s.LastDone, other.LastDone)
	for latency, count := range other.Latencies {
		s.took(latency, count)
	}
	if missing := len(other.ServedByGroup) - len(s.ServedByGroup); missing > 0 {
		s.ServedByGroup = append(s.ServedByGroup, make([]int64, missing)...)
	}
	for group, count := range other.ServedByGroup {
		s.ServedByGroup[group] += count
	}
}

// Span is the sum of some consecutive slots.
type Span struct {
	Slot
	Length time.Duration
}

// OfferedRate returns the requests that were due in a second.
func (s Span) OfferedRate() float64 { return float64(s.Offered) / s.Length.Seconds() }

// ServedRate returns what the system finished in a second.
func (s Span) ServedRate() float64 { return float64(s.Served) / s.Length.Seconds() }

// Late counts the requests that took longer than a limit, or have not been done.
func (s Span) Late(limit time.Duration) int64 {
	late := s.Offered
	for latency, count := range s.Latencies {
		if latency <= limit {
			late -= count
		}
	}
	return late
}

// Percentile returns the time within which that share of the requests were done.
// It reports false if too few have been done, or none was due.
func (s Span) Percentile(percent int64) (time.Duration, bool) {
	needed := s.Offered - s.Offered*(100-percent)/100
	for _, latency := range slices.Sorted(maps.Keys(s.Latencies)) {
		needed -= s.Latencies[latency]
		if needed <= 0 {
			return latency, true
		}
	}
	return 0, false
}
