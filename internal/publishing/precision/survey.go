package precision

import (
	"math"

	"github.com/larkfeed/freshet/internal/model/row"
)

const (
	// SurveyRows is how many of a table's stored rows to add in each period.
	SurveyRows = 256
	// A survey covers the last surveyMemory rows, and the first surveyBytes of each.
	surveyMemory = 8 * SurveyRows
	surveyBytes  = 4 << 10
)

// Survey estimates the size of a table's weights, from rows drawn at random. The zero value is ready.
type Survey struct {
	rows  []float64 // their mean squares
	added int
}

// Add takes in a stored row.
func (s *Survey) Add(table row.Table, value []byte) {
	switch {
	case table.Format() != row.Int8:
		value = value[:min(len(value), surveyBytes)]
	case table.Dense():
		return // it would have to be read whole, and is never rounded
	}
	found := meanSquare(table.Format(), nil, value)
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
	for _, square := range s.rows {
		sum += square
	}
	return math.Sqrt(sum / float64(max(len(s.rows), 1)))
}
