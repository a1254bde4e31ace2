package report

import (
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"
)

// Minute describes the minute of model time that starts At some seconds into the run.
type Minute struct {
	At             float64 `json:"at_s"`
	MeanStaleness  float64 `json:"mean_staleness_s"`
	WorstStaleness float64 `json:"worst_staleness_s"`
	TotalError     float64 `json:"total_error"`
	WeightedError  float64 `json:"weighted_error"`
	// LinkUse is nil if the links were not measured.
	LinkUse *float64 `json:"link_use"`
	// Steps has the mean step of each table that is not exact.
	Steps map[string]float64 `json:"steps,omitempty"`
}

// minutesShown is the most lines that a terminal gets. The JSON has every minute.
const minutesShown = 30

// writeMinutes writes evenly spaced minutes, in columns that are separated by tabs.
func (r *Report) writeMinutes(w io.Writer) {
	if len(r.Minutes) == 0 {
		return
	}
	fmt.Fprintln(w, "  minute\tmean s\tworst s\ttotal error\tweighted\tlink use\tstep")
	stride := (len(r.Minutes) + minutesShown - 1) / minutesShown
	for i := 0; i < len(r.Minutes); i += stride {
		m, linkUse := r.Minutes[i], "-"
		if m.LinkUse != nil {
			linkUse = fmt.Sprintf("%.0f%%", 100**m.LinkUse)
		}
		fmt.Fprintf(w, "  %.0f\t%.2f\t%.0f\t%.2fe-6\t%.2fe-6\t%s\t%s\n",
			m.At/60, m.MeanStaleness, m.WorstStaleness, 1e6*m.TotalError, 1e6*m.WeightedError, linkUse, m.showSteps())
	}
	fmt.Fprintln(w)
}

func (m Minute) showSteps() string {
	var words []string
	for _, table := range slices.Sorted(maps.Keys(m.Steps)) {
		if step := m.Steps[table]; step > 0 {
			words = append(words, fmt.Sprintf("%s 2^%.2f", table, math.Log2(step)))
		}
	}
	if len(words) == 0 {
		return "exact"
	}
	return strings.Join(words, ", ")
}
