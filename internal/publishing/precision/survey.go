package precision

import (
	"math"

	"github.com/larkfeed/freshet/internal/model/grid"
	"github.com/larkfeed/freshet/internal/model/row"
)

const (
	// SurveyRows is how many of a table's stored rows to add in each period.
	SurveyRows = 256
	// A survey covers the last surveyMemory rows, and the first surveyBytes of each.
	surveyMemory = 8 * SurveyRows
	surveyBytes  = 4 << 10
)

// Survey estimates what a table's stored rows are like, from rows drawn at random. The zero value is ready.
type Survey struct {
	rows  []surveyed
	added int
}

type surveyed struct{ meanSquare, step float64 }

// Add takes in a stored row.
func (s *Survey) Add(table row.Table, value []byte) {
	switch {
	case table.Format() != row.Int8:
		value = value[:min(len(value), surveyBytes)]
	case table.Dense():
		return // it would have to be read whole, and is never rounded
	}
	found := surveyed{meanSquare: meanSquare(table.Format(), nil, value), step: grid.StepOf(table.Format(), value)}
	if len(s.rows) < surveyMemory {
		s.rows = append(s.rows, found)
	} else {
		s.rows[s.added%surveyMemory] = found
	}
	s.added++
}

// RMS returns the root mean square of the table's weights, or zero if no row has been seen.
func (s *Survey) RMS() float64 {
	var sum float64
	for _, r := range s.rows {
		sum += r.meanSquare
	}
	return math.Sqrt(sum / float64(max(len(s.rows), 1)))
}

// RoundingError returns the mean square that rounding has added to the stored weights, as a share
// of their own. Each row counts once, on the grid that its bytes lie on, which may be an older one.
// Bytes can lie on a grid by chance, so none counts as coarser than the table has ever been.
func (s *Survey) RoundingError(coarsest float64) float64 {
	var added, whole float64
	for _, r := range s.rows {
		step := min(r.step, coarsest)
		added += step * step / 12
		whole += r.meanSquare
	}
	if whole == 0 {
		return 0
	}
	return added / whole
}
