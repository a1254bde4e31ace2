package tally

import (
	"math"
	"slices"
	"time"
)

const (
	// Resolution is the grain of time in a Track.
	Resolution = 5 * time.Second
	// FailedStaleness is what a refused or failed row counts as.
	FailedStaleness = 900 * time.Second
	// Late is the staleness above which a row counts in the late share.
	Late = 10 * time.Minute
)

// Track has a cell for each Resolution of the run.
type Track struct {
	Cells []Cell `json:"cells"`
}

// Cell sums up the rows asked for in a stretch of time.
type Cell struct {
	Rows   int64 `json:"rows,omitempty"`
	Failed int64 `json:"failed,omitempty"`
	Late   int64 `json:"late,omitempty"`
	// Staleness, in seconds, is summed over all rows, and Errors over those served.
	Staleness float64       `json:"staleness,omitempty"`
	Errors    Errors        `json:"errors,omitzero"`
	Worst     time.Duration `json:"worst,omitempty"`
	// Undelivered is the longest for which a row was served although a newer value had been acknowledged.
	Undelivered time.Duration `json:"undelivered,omitempty"`
	// Stale is a histogram of the served rows that were not current. Bin b holds
	// a staleness of up to firstBin·binRatio^b seconds.
	Stale []int64 `json:"stale,omitempty"`
}

const firstBin, binRatio = 0.1, 1.01

var logBinRatio = math.Log(binRatio)

func (t *Track) at(moment time.Duration) *Cell {
	i := int(max(moment, 0) / Resolution)
	if missing := i + 1 - len(t.Cells); missing > 0 {
		t.Cells = append(t.Cells, make([]Cell, missing)...)
	}
	return &t.Cells[i]
}

func (t *Track) merge(other *Track) {
	for i := range other.Cells {
		t.at(time.Duration(i) * Resolution).merge(&other.Cells[i])
	}
}

// between sums the cells that start at or after from, and before to.
func (t *Track) between(from, to time.Duration) Cell {
	var sum Cell
	for i := int(max(from, 0) / Resolution); i < len(t.Cells) && time.Duration(i)*Resolution < to; i++ {
		if time.Duration(i)*Resolution >= from {
			sum.merge(&t.Cells[i])
		}
	}
	return sum
}

func (c *Cell) add(o Observation) {
	rows := 1 + o.Unjudged
	c.Rows += rows
	if o.Failed {
		c.Failed += rows
		c.Late += rows
		c.Staleness += float64(rows) * FailedStaleness.Seconds()
		return
	}
	c.Errors.add(o.Errors, float64(rows))
	if o.Staleness > Late {
		c.Late += rows
	}
	if seconds := o.Staleness.Seconds(); seconds > 0 {
		c.Staleness += float64(rows) * seconds
		c.count(int(math.Ceil(math.Log(max(seconds/firstBin, 1))/logBinRatio)), rows)
	}
}

func (c *Cell) count(bin int, rows int64) {
	if missing := bin + 1 - len(c.Stale); missing > 0 {
		c.Stale = append(c.Stale, make([]int64, missing)...)
	}
	c.Stale[bin] += rows
}

func (c *Cell) merge(other *Cell) {
	c.Rows += other.Rows
	c.Failed += other.Failed
	c.Late += other.Late
	c.Staleness += other.Staleness
	c.Errors.add(other.Errors, 1)
	c.Worst = max(c.Worst, other.Worst)
	c.Undelivered = max(c.Undelivered, other.Undelivered)
	for bin, rows := range slices.Backward(other.Stale) {
		c.count(bin, rows)
	}
}

// p99 returns the 99th percentile of staleness in seconds, rounded up to its bin's edge.
func (c *Cell) p99() float64 {
	// The percentile is the staleness of the row that has this many above it.
	above := c.Rows / 100
	served := func(above int64) float64 {
		for bin, rows := range slices.Backward(c.Stale) {
			above -= rows
			if above < 0 {
				return min(firstBin*math.Pow(binRatio, float64(bin)), c.Worst.Seconds())
			}
		}
		return 0
	}
	// Failed rows may rank below it, at it, or above it.
	if among := served(above); among >= FailedStaleness.Seconds() {
		return among
	}
	if c.Failed > above {
		return FailedStaleness.Seconds()
	}
	return min(served(above-c.Failed), FailedStaleness.Seconds())
}
