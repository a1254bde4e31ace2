package timeline

import (
	"math"
	"slices"
	"time"
)

// phase is something that each machine of some roles finishes once.
type phase struct {
	name  string
	roles []string
	// from is zero if the run never came to the phase.
	from time.Time
	// finished is zero for a machine that never did.
	finished func(*machine) time.Time
}

const ageColumn = "frontier_age_seconds"

var (
	origins, trainers, regional = []string{"origin"}, []string{Trainer}, []string{"relay", "host"}
	always                      = span{time.Time{}, time.UnixMilli(math.MaxInt64 / int64(time.Millisecond))}
)

// times returns when the lives that came to an event did so, in order.
func (all lives) times(event Event) (times []time.Time) {
	for _, l := range all {
		if at, happened := l.events[event]; happened {
			times = append(times, at)
		}
	}
	slices.SortFunc(times, time.Time.Compare)
	return times
}

func first(times []time.Time) time.Time {
	if len(times) == 0 {
		return time.Time{}
	}
	return slices.MinFunc(times, time.Time.Compare)
}

func last(times []time.Time) time.Time {
	if len(times) == 0 {
		return time.Time{}
	}
	return slices.MaxFunc(times, time.Time.Compare)
}

// passed finishes when all the slices of a machine have come to an event.
func passed(event Event) func(*machine) time.Time {
	return func(m *machine) time.Time {
		if times := m.parts.times(event); len(times) == len(m.parts) {
			return last(times)
		}
		return time.Time{}
	}
}

// holdsAllOf finishes when a node's frontiers first prove that it has all that was published before a time.
func holdsAllOf(published time.Time) func(*machine) time.Time {
	return func(m *machine) time.Time {
		for _, age := range m.parts.readings(ageColumn, span{published, always.to}) {
			if age.value <= float64(age.at.Sub(published).Milliseconds()) {
				return age.at
			}
		}
		return time.Time{}
	}
}

// lastWrite finishes with the last row that a machine's slices had acknowledged, if they all played to the end.
func lastWrite(m *machine) (at time.Time) {
	if passed(Played)(m).IsZero() {
		return at
	}
	for _, l := range m.parts {
		line := len(l.at) - 1
		for line > 0 && l.value("acknowledged_rows", line) == l.value("acknowledged_rows", line-1) {
			line--
		}
		at = last([]time.Time{at, l.at[line], l.events[Played]})
	}
	return at
}

// recovered finishes when a gauge is back within twice its median of the calm, after its worst reading while the fault lasted.
// A machine that the fault did not disturb has finished at once.
func recovered(column string, calm, fault span) func(*machine) time.Time {
	return func(m *machine) (at time.Time) {
		if gap, wasDown := m.absence(calm.from); wasDown {
			return holdsAllOf(gap.to)(m)
		}
		for _, l := range m.parts {
			usual := 2 * rank(valuesOf(lives{l}.readings(column, calm)), 0.5)
			after := lives{l}.readings(column, span{fault.from, always.to})
			during := valuesOf(lives{l}.readings(column, fault))
			if len(during) == 0 {
				return time.Time{}
			}
			worst := slices.Max(during)
			if at = last([]time.Time{at, fault.from}); worst <= usual {
				continue
			}
			after = after[slices.Index(during, worst):]
			// A slice reads zero in a second in which no call has ended.
			back := slices.IndexFunc(after, func(r reading) bool { return r.value <= usual && r.value > 0 })
			if back < 0 {
				return time.Time{}
			}
			at = last([]time.Time{at, after[back].at})
		}
		return at
	}
}

// spans returns the time from the warm-up to the first node that was lost and started again, and that node's absence. Either may be zero.
func (f fleet) spans() (calm, fault span) {
	all := f.parts()
	start := first(all.times(Started))
	if start.IsZero() {
		return calm, fault
	}
	for _, m := range f {
		if gap, found := m.absence(start); found && (fault.from.IsZero() || gap.from.Before(fault.from)) {
			fault = gap
		}
	}
	calm = span{start, first(all.times(Played))}
	if !fault.from.IsZero() && (calm.to.IsZero() || fault.from.Before(calm.to)) {
		calm.to = fault.from
	} else if calm.to.IsZero() {
		calm.to = all.end()
	}
	if warm := first(all.times(Warm)); !warm.IsZero() && warm.Before(calm.to) {
		calm.from = warm
	}
	return calm, fault
}

func (all lives) end() (end time.Time) {
	for _, l := range all {
		end = last([]time.Time{end, l.end()})
	}
	return end
}

// phases returns those before the calm, and those after it.
func (f fleet) phases(calm, fault span) (before, after []phase) {
	slices := f.of(Trainer).parts()
	began, published := first(f.parts().times(Began)), last(slices.times(Published))
	var written time.Time
	for _, m := range f.of(Trainer) {
		written = last([]time.Time{written, lastWrite(m)})
	}
	before = []phase{
		{"Start-up, until the groups have leaders", origins, began, holdsAllOf(began)},
		{"Start-up, until connected to all", trainers, began, passed(Connected)},
		{"Publishing the model", trainers, first(slices.times(Connected)), passed(Published)},
		{"From then until the model is held", regional, published, holdsAllOf(published)},
		{"From then until it has been read back", trainers, published, passed(Loaded)},
	}
	after = []phase{
		{"After the fault, until publishes are as quick", trainers, fault.from, recovered("slowest_call", calm, fault)},
		{"After the fault, until as fresh", append(origins, regional...), fault.from, recovered(ageColumn, calm, fault)},
		{"After the last step, until all is acknowledged", trainers, first(slices.times(Played)), lastWrite},
		{"From then until all is held", regional, written, holdsAllOf(written)},
		{"From then until all has been read back", trainers, written, passed(Done)},
	}
	return before, after
}
