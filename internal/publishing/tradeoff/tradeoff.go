// Package tradeoff predicts what a choice of grids does to the error that readers see,
// and finds the choice with the least.
//
// A coarser grid adds error of its own, a twelfth of the step squared. It also makes each
// row cheaper to send, so fewer rows wait for the link. Given how tables are written and
// read, the package works out both sides:
//
//   - bits.go: the bytes that a change takes on a grid;
//   - curve.go: for one table on one grid, the bytes and the error of waiting at each price for a byte;
//   - model.go: the price at which all tables together fit the link, and the error there;
//   - best.go: the search.
//
// Errors are mean squared distances over lookups, as shares of a table's mean square weight.
// The package is arithmetic only. Package precision feeds it with measurements.
package tradeoff

import (
	"time"

	"github.com/larkfeed/freshet/internal/model/row"
)

// Link is what all tables share.
type Link struct {
	// BytesPerSecond is what the tightest region can take in, after packet headers and other overheads.
	BytesPerSecond float64
	// KeepUpBytesPerSecond is what pings and short frames take of that while no row waits. On a full link they ride along with rows.
	KeepUpBytesPerSecond float64
	// Senders is the number of origin nodes that divide the link.
	Senders int
	// Target is the longest that a row may wait.
	Target time.Duration
	// WaitingWeight is how many times more the error of waiting counts than that of rounding.
	WaitingWeight float64
	// Arrivals is how the writes were spread over time. If it is empty, they come evenly.
	Arrivals []Arrival
}

// Arrival is a stretch of time, and the writes that came in it. Only the ratios of Amounts matter.
type Arrival struct {
	Length time.Duration
	Amount float64
}

// Table is how one table is written and read.
type Table struct {
	ID row.Table
	// Weight is the table's share of all lookups, times its weight in the configuration.
	Weight float64
	// MeanSquare is the mean square of the table's weights.
	MeanSquare float64
	// Writes are the table's writes, sorted into classes.
	Writes []Class
	// KeyBytes is what a row costs besides its weights: its key, its version and its part of a block's header.
	KeyBytes float64
	// CoderFactor is the real coder's bytes over the ideal ones. Zero stands for 1.
	CoderFactor float64
	// OtherBytesPerSecond depend on no grid: deletes and dense layers.
	OtherBytesPerSecond float64
}

// Class is writes that are alike.
type Class struct {
	// PerSecond is how many there are.
	PerSecond float64
	// New says that they create their rows. Those have no base, and never wait.
	New bool
	// RowWrites is how many times a second one of these rows is written.
	RowWrites float64
	// RowReads is one of these rows' share of all lookups, times the table's weight in the configuration.
	RowReads float64
	// Change is the mean square by which a write moves a weight, before rounding.
	Change float64
	// RowRMS is the root mean square of one of these rows' weights.
	RowRMS float64
}

// Outcome is what to expect of some grids.
type Outcome struct {
	// Load is the share of the link that it would take to send every write at once. Above 1, rows wait.
	Load float64
	// Rounding and Waiting are the two parts of the error, once every row has been written on these grids.
	Rounding, Waiting float64
	// MissesTarget says that the link is too thin even if every row waits for the whole target.
	MissesTarget bool
	// Cost is what Best minimises: Rounding plus the weighted error of waiting,
	// where the second is averaged over the ways in which the load may differ from the prediction.
	Cost float64
}
