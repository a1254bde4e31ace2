package precision

import (
	"slices"
	"time"

	"github.com/larkfeed/freshet/internal/model/row"
)

// Spans of time, in staleness targets. They count only the time in which a trainer was at work.
const (
	// window is what a decision is based on, and memory what a period is compared with.
	window, memory = 0.5, 3.0
	// A period with surgeFactor times the bytes of any before it is taken for a load that
	// nobody marked as bulk. If the surge lasts for longestSurge, or comes again, it is training.
	surgeFactor, longestSurge = 3, 0.2
	// New rows count up to this many times their usual number, so a flood of them is ignored for longer.
	mostCreations = 2
)

// stretch is a period in which something was published.
type stretch struct {
	// silence is the time without any publish that came before it.
	silence, length time.Duration
	tables          map[row.Table]traffic
	surge           bool
}

func (s stretch) bytes() (sum float64) {
	for _, t := range s.tables {
		sum += t.bytes
	}
	return sum
}

// recentWrites is the recent past. It stands still while no trainer is at work, so a pause does not move the grids.
type recentWrites struct {
	target time.Duration
	// training begins when some row is rewritten for the second time. A first load,
	// or one pass over all rows, never gets that far.
	training bool
	// stretches are in order of time.
	stretches []stretch
	// silence is the time since the last of them.
	silence time.Duration
}

func (h *recentWrites) targets(count float64) time.Duration {
	return time.Duration(count * float64(h.target))
}

func (h *recentWrites) add(length time.Duration, tables map[row.Table]traffic) {
	if len(tables) == 0 {
		h.silence = min(h.silence+length, h.target)
		return
	}
	next := stretch{silence: h.silence, length: length, tables: tables}
	h.silence = 0
	if !h.training {
		// This period is left out, because training began at some time within it.
		h.training = showsTraining(tables)
		return
	}
	next.surge = h.isSurge(next)
	h.stretches = append(h.stretches, next)
	h.forget()
}

func showsTraining(tables map[row.Table]traffic) bool {
	for _, t := range tables {
		if slices.ContainsFunc(t.rewritten, func(w write) bool { return w.WritesPerSecond > 0 }) {
			return true
		}
	}
	return false
}

func (h *recentWrites) isSurge(next stretch) bool {
	var age time.Duration
	var peak float64
	for _, earlier := range slices.Backward(h.stretches) {
		// A surge that is under way is no precedent for itself, until it has lasted.
		age += earlier.length
		underWay := earlier.surge && age < h.targets(longestSurge)
		if !underWay {
			peak = max(peak, earlier.bytes())
		}
		age += earlier.silence
	}
	return peak > 0 && next.bytes() > surgeFactor*peak
}

// forget drops what is older than memory, and the samples of what no window can reach.
func (h *recentWrites) forget() {
	var age time.Duration
	for i, s := range slices.Backward(h.stretches) {
		age += s.length
		if age > h.targets(memory) {
			h.stretches = slices.Delete(h.stretches, 0, i)
			return
		}
		if age > h.targets(window+2*longestSurge) {
			for id, t := range s.tables {
				t.rewritten, t.created = nil, nil
				s.tables[id] = t
			}
		}
	}
}

// recent returns the stretches that a decision is based on, without surges and pauses.
//
// A trainer may publish in bursts. So a silence is part of its rhythm if another was about as long,
// and only otherwise a pause. The window then covers several of those silences.
func (h *recentWrites) recent() []stretch {
	rhythm := h.longestUsualSilence()
	const silencesInWindow = 4
	wanted := max(h.targets(window), silencesInWindow*rhythm)
	var recent []stretch
	var covered, active time.Duration
	for _, s := range slices.Backward(h.stretches) {
		if covered >= wanted || active >= h.targets(memory/2) {
			break
		}
		if s.surge {
			continue
		}
		if s.silence > rhythm {
			s.silence = 0
		}
		recent = append(recent, s)
		covered += s.silence + s.length
		active += s.length
	}
	slices.Reverse(recent)
	return recent
}

func (h *recentWrites) longestUsualSilence() time.Duration {
	var silences []time.Duration
	for _, s := range h.stretches {
		silences = append(silences, s.silence)
	}
	slices.Sort(silences)
	switch last := len(silences) - 1; {
	case last < 0:
		return 0
	case last < 2 || silences[last] <= 2*silences[last-1]:
		// With next to no past, a silence is trusted. Too fine a grid is corrected, while too coarse a one leaves rows behind.
		return silences[last]
	default:
		return silences[last-1]
	}
}

// creationLimit returns how many of a table's new rows count in one stretch.
func (h *recentWrites) creationLimit(table row.Table) float64 {
	var counts []float64
	for _, s := range h.stretches {
		counts = append(counts, s.tables[table].creations)
	}
	slices.Sort(counts)
	return mostCreations * counts[(len(counts)-1)/2]
}
