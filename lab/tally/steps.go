package tally

import (
	"math"
	"time"
)

// Steps follows the step to which a table's rows were rounded. It has a cell for each Resolution of the run.
type Steps struct {
	Cells []StepCell `json:"cells"`
}

// StepCell sums up the rows that were rounded in a stretch of time.
type StepCell struct {
	Rows int64 `json:"rows,omitempty"`
	// Sum adds up their steps.
	Sum float64 `json:"sum,omitempty"`
}

// Rounded counts rows of a table that were rounded to a step, which is zero for exact.
func (r *Result) Rounded(table string, at time.Duration, rows int, step float64) {
	entry(r.Steps, table).add(int(max(at, 0)/Resolution), StepCell{Rows: int64(rows), Sum: float64(rows) * step})
}

func (s *Steps) add(i int, cell StepCell) {
	if missing := i + 1 - len(s.Cells); missing > 0 {
		s.Cells = append(s.Cells, make([]StepCell, missing)...)
	}
	s.Cells[i].Rows += cell.Rows
	s.Cells[i].Sum += cell.Sum
}

func (s *Steps) merge(other *Steps) {
	for i, cell := range other.Cells {
		s.add(i, cell)
	}
}

// Mean returns the mean step of the rows rounded in an interval, or NaN if there were none.
func (s *Steps) Mean(from, to time.Duration) float64 {
	var sum StepCell
	for i, cell := range s.Cells {
		if at := time.Duration(i) * Resolution; at >= from && at < to {
			sum.Rows += cell.Rows
			sum.Sum += cell.Sum
		}
	}
	if sum.Rows == 0 {
		return math.NaN()
	}
	return sum.Sum / float64(sum.Rows)
}
