// Package plan estimates, before anything runs, how fresh a region can be kept.
//
// It is a fluid model. A row that is written at rate w, and sent when it has
// waited a, crosses the link once in a+1/w. Adding that up over the rows gives
// the budget that any choice of waits needs. Grids and errors are left to
// package tradeoff, which is the model that steers `precision: auto`.
package plan

import (
	"errors"
	"math"
	"time"

	"github.com/larkfeed/freshet/internal/model/grid"
	"github.com/larkfeed/freshet/internal/model/row"
)

// Model describes a model and how it is trained.
type Model struct {
	Bytes     float64
	Format    row.Format
	Dimension int
	// Churn is the share of rows that change in the time Per.
	Churn float64
	Per   time.Duration
	// The row of rank x, from 0 to 1, is written and read in proportion to (x+Head)^-Skew.
	Skew, Head float64
	// Drift is how far a row moves in an hour, over its length. All rows are taken
	// to drift alike, as Adagrad makes them. Zero means that rows travel raw.
	Drift float64
	// Grid is what the rows are rounded to. RMS, the root mean square of the weights, matters only beside one.
	Grid grid.Grid
	RMS  float64
	// MayRound says that the precision is auto, which may take a coarser grid later.
	MayRound bool
}

// Validate says what is wrong with a model.
func (m Model) Validate() error {
	switch {
	case m.Dimension < 1 || m.Dimension > row.MaxDimension:
		return errors.New("dimension: use a number from 1 to 65535")
	case !(m.Bytes >= float64(m.Format.Bytes(m.Dimension))):
		return errors.New("size: the model must hold at least one row")
	case !(m.Churn > 0 && m.Churn < 1):
		return errors.New("churn: use a share above 0% and below 100%")
	case m.Per <= 0:
		return errors.New("per: use a time above zero, such as 1m")
	case !(m.Skew >= 0 && m.Skew <= 3):
		return errors.New("skew: use a number from 0, for none, to 3")
	case !(m.Head >= 1e-9 && m.Head <= 1):
		return errors.New("head: use a share from 0.0000001% to 100%")
	case !(m.Drift >= 0 && m.Drift <= 100):
		return errors.New("drift: use a share from 0%, for raw rows, to 10000%")
	}
	return nil
}

// Estimate is what to expect of one region. Budgets are in bits a second.
type Estimate struct {
	// ForTarget and ForBound are the least budgets that hold each.
	ForTarget, ForBound float64
	// Worst is the least that the stalest row can be held to, and Mean the
	// staleness of an average read. Both are at most a year.
	Worst, Mean time.Duration
	// Fill is the time that it takes to send every row once, raw.
	Fill time.Duration
}

const (
	// payload is the share of a budget that is left for rows.
	payload = 0.945
	// Rows must leave this far into the target or the bound, to be served in time.
	targetMargin, boundMargin = 0.97, 0.94
	// keptForHotRows is the share of a link that the oldest rows leave when the target is out of reach.
	keptForHotRows = 1.0 / 8
	// latency is the seconds from a publish to a host on an idle link.
	latency = 0.1
	year    = 365 * 24 * 3600.0
)

// Estimate takes a valid model, and the budget of all links into a region together.
func (m Model) Estimate(budget float64, target, bound time.Duration) Estimate {
	rows := m.bands()
	allWait := func(seconds float64) float64 { return m.budget(rows, func(band) float64 { return seconds }) }
	leastWait := func(budget float64) float64 {
		return solve(1e-3, year, func(seconds float64) bool { return allWait(seconds) <= budget })
	}
	worst := leastWait(budget)

	// Hot rows get what the deadline leaves. A row goes when its age index,
	// with reads in proportion to writes, reaches the price that fills the link.
	deadline := targetMargin * target.Seconds()
	if worst > deadline {
		deadline = max(worst, min(leastWait((1-keptForHotRows)*budget), boundMargin*bound.Seconds()))
	}
	waitAt := func(price float64) func(band) float64 {
		return func(b band) float64 { return min(deadline, 2*price/(1+math.Sqrt(1+2*price*b.rate))) }
	}
	price := solve(1e-3, year*year, func(price float64) bool { return m.budget(rows, waitAt(price)) <= budget })

	// Even where there is room, a row takes a while to arrive, and waits for those published with it.
	least := latency + min(allWait(0)/budget, 1)/2
	wait := func(b band) float64 { return max(waitAt(price)(b), least) }

	return Estimate{
		ForTarget: allWait(targetMargin * target.Seconds()),
		ForBound:  allWait(boundMargin * bound.Seconds()),
		Worst:     duration(worst),
		Mean:      duration(meanStaleness(rows, wait)),
		Fill:      duration(m.rows() * m.rawBits() / payload / budget),
	}
}

func (m Model) rows() float64 { return m.Bytes / m.rowBytes() }

func (m Model) rowBytes() float64 { return float64(m.Format.Bytes(m.Dimension)) }

// budget returns the bits a second that it takes to send each row after its wait.
func (m Model) budget(rows []band, wait func(band) float64) (bits float64) {
	rowBits, pause := m.bits, func(b band) float64 { return 1 / b.rate }
	if !m.Grid.Exact() {
		// Rounded rows hardly wait, so it matters that the writes of one second are published as one.
		rowBits, pause = m.roundedBits(), func(b band) float64 { return 1 / b.publishes() }
	}
	for _, b := range rows {
		cycle := max(wait(b)+pause(b), 1) // a trainer publishes about once a second
		bits += b.share * rowBits(cycle) / cycle
	}
	return bits * m.rows() / payload
}

func meanStaleness(rows []band, wait func(band) float64) float64 {
	var reads, stale float64
	for _, b := range rows {
		a := wait(b)
		reads += b.share * b.rate
		stale += b.share * b.rate * a * a / 2 / max(a+1/b.rate, 1)
	}
	return stale / reads
}

// solve returns the least value from low to high that is enough, or high.
func solve(low, high float64, enough func(float64) bool) float64 {
	for range 50 {
		if middle := math.Sqrt(low * high); enough(middle) {
			high = middle
		} else {
			low = middle
		}
	}
	return high
}

func duration(seconds float64) time.Duration {
	return time.Duration(min(seconds, year) * float64(time.Second))
}
