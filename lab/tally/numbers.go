package tally

import (
	"math"
	"time"
)

// Forever is later than the end of any run.
const Forever = time.Duration(math.MaxInt64)

// waitingWeight is how many times the error that waiting adds counts in the weighted error.
// It is part of that figure's definition, whatever Freshet's own setting is.
const waitingWeight = 10

// Figures describe the rows asked for in an interval. Times are in model seconds.
type Figures struct {
	MeanStaleness  float64 `json:"mean_staleness_s"`
	P99Staleness   float64 `json:"p99_staleness_s"`
	WorstStaleness float64 `json:"worst_staleness_s"`
	WorstDelivery  float64 `json:"worst_delivery_s"`
	LateShare      float64 `json:"late_share"`
	// The errors leave out refused and failed rows: they have no value, and
	// counting them as exact would reward refusing.
	ServedError   float64 `json:"served_error"`
	TotalError    float64 `json:"total_error"`
	RoundingError float64 `json:"rounding_error"`
	WeightedError float64 `json:"weighted_error"`
	RowsLookedUp  int64   `json:"rows_looked_up"`
	RowsFailed    int64   `json:"rows_failed"`
}

func (c *Cell) figures() Figures {
	served := float64(max(c.Rows-c.Failed, 1))
	total, rounding := c.Errors.Total/served, c.Errors.Rounding/served
	return Figures{
		MeanStaleness:  c.Staleness / float64(max(c.Rows, 1)),
		P99Staleness:   c.p99(),
		WorstStaleness: c.Worst.Seconds(),
		WorstDelivery:  c.Undelivered.Seconds(),
		LateShare:      float64(c.Late) / float64(max(c.Rows, 1)),
		ServedError:    c.Errors.Served / served,
		TotalError:     total,
		RoundingError:  rounding,
		WeightedError:  rounding + waitingWeight*(total-rounding),
		RowsLookedUp:   c.Rows,
		RowsFailed:     c.Failed,
	}
}

// Numbers are the figures of a whole cluster. Its mean and p99 are each those
// of the worst region; the other figures are over all regions.
type Numbers struct {
	Figures
	Regions map[string]Figures `json:"regions"`
	// Populations are sampled uniformly, so they show the rows that nobody reads.
	Populations map[string]Figures `json:"populations"`
}

// Numbers describes an interval, whose ends are rounded up to the Resolution.
func (r *Result) Numbers(from, to time.Duration) Numbers {
	n := Numbers{Regions: map[string]Figures{}, Populations: map[string]Figures{}}
	var all Cell
	var mean, p99 float64
	for name, track := range r.Regions {
		cell := track.between(from, to)
		all.merge(&cell)
		n.Regions[name] = cell.figures()
		mean, p99 = max(mean, n.Regions[name].MeanStaleness), max(p99, n.Regions[name].P99Staleness)
	}
	n.Figures = all.figures()
	n.MeanStaleness, n.P99Staleness = mean, p99
	for name, track := range r.Populations {
		cell := track.between(from, to)
		n.Populations[name] = cell.figures()
	}
	return n
}

// Point is the numbers of the interval that starts at At.
type Point struct {
	At time.Duration `json:"at_ns"`
	Numbers
}

// Series cuts the run into steps, each rounded up to a multiple of the Resolution.
func (r *Result) Series(step time.Duration) []Point {
	step = max(1, (step+Resolution-1)/Resolution) * Resolution
	var end time.Duration
	for _, track := range r.Regions {
		end = max(end, time.Duration(len(track.Cells))*Resolution)
	}
	var points []Point
	for at := time.Duration(0); at < end; at += step {
		points = append(points, Point{At: at, Numbers: r.Numbers(at, at+step)})
	}
	return points
}
