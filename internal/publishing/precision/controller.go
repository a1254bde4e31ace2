package precision

import (
	"cmp"
	"math"
	"time"

	"github.com/larkfeed/freshet/internal/model/grid"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/publishing/tradeoff"
)

// Record is what must outlast a leader, for one table.
type Record struct {
	Table row.Table
	// Grid is the one in force.
	Grid grid.Grid
	// Coarsest is the largest step that has ever been in force. Rows that nobody has written since still lie on it.
	Coarsest float64
}

// With returns r with another grid in force.
func (r Record) With(g grid.Grid) Record {
	return Record{Table: r.Table, Grid: g, Coarsest: max(r.Coarsest, g.Step)}
}

// Table is a table as the controller is told of it.
type Table struct {
	Record
	// Auto says that the controller chooses the grid. Other tables count only as load.
	Auto bool
	// MaxStep is the coarsest step that it may choose. Zero stands for an eighth of RMS.
	MaxStep float64
	// Weight says how much the table's error counts, and RMS is the root mean square of its weights.
	Weight, RMS float64
}

// Settings are the parts of the configuration that may change while the controller runs.
type Settings struct {
	// BitsPerSecond is the rate at which the budgets let changes reach every region.
	BitsPerSecond float64
	// Senders is the number of origin nodes that divide those budgets.
	Senders int
	// WaitingWeight is how many times more the error of waiting counts than that of rounding.
	WaitingWeight float64
	// Raw says that rows cross uncoded, so that rounding would save nothing.
	Raw bool
	// HeldBack is the share of the origin's nodes that publish less than they are offered. While any does, no grid gets finer:
	// the room on the links will not last, and finer rows cost more CPU, which would hold the trainers back further. See also held_back.go.
	HeldBack float64
}

const (
	// payload is what packet headers, frames and the budget's margin leave of a link.
	payload = 0.945
	// keepUpBytes is what a partition's pings and progress take each second. It matters only on thin links.
	keepUpBytes = 150
	// defaultLimit is the coarsest step by default, as a share of a table's root mean square.
	defaultLimit = 1.0 / 8
	// A table counts as having this share of an even part of the lookups, at least. One that nobody reads yet may be read tomorrow.
	leastReads = 0.05
	// The grids move only to gain a share of the cost. That is larger on the way to a coarser grid,
	// which leaves cold rows behind on it, and while there are few periods to go by.
	finerGain, coarserGain, earlyGain = 0.03, 0.08, 0.5
	// A backlog grows by the second, so grids go coarser at once. They go finer only after so many periods of agreement.
	periodsBeforeFiner = 5
	// negligibleError is about what fp16 adds by itself.
	negligibleError = 3e-8
	// Rows that wait for this share of the target lose nothing worth counting, and fill their blocks.
	briefWait = 1.0 / 600
	// shortestPeriod is longer than a follower lets publishes gather before it applies them.
	shortestPeriod = 500 * time.Millisecond
)

// Controller chooses grids. It is not safe for concurrent use.
type Controller struct {
	shape  partition.Shape
	writes recentWrites
	// wantedFiner counts the decisions in a row that found more bytes to be worth spending.
	wantedFiner int
	lastSearch  search
	heldBack    heldBack
	// period is from SetPeriodLength.
	period time.Duration
}

// NewController returns the controller of a cluster with the given staleness target.
func NewController(shape partition.Shape, target time.Duration) *Controller {
	return &Controller{shape: shape, writes: recentWrites{target: target}}
}

// PeriodLength returns how often to call Observe, and then Decide.
func (c *Controller) PeriodLength() time.Duration {
	return cmp.Or(c.period, max(c.writes.target/tradeoff.ArrivalsPerTarget, shortestPeriod))
}

// SetPeriodLength is for a controller that shares its periods with another. Zero stands for the usual length.
func (c *Controller) SetPeriodLength(length time.Duration) { c.period = length }

// Observe takes in a period of the given length.
func (c *Controller) Observe(length time.Duration, period Period, tables []Table) {
	// If a period is far too long, the node was paused and has yet to apply what was published meanwhile.
	if period.Groups == 0 || length > 3*c.PeriodLength() {
		return
	}
	scale := float64(c.shape.Groups) / float64(period.Groups)
	measured := map[row.Table]traffic{}
	for _, table := range tables {
		if tally, found := period.Tables[table.Table]; found {
			perPartition := scale * float64(tally.Writes) / length.Seconds() / float64(c.shape.Partitions)
			blockRows := int(math.Ceil(perPartition * briefWait * c.writes.target.Seconds()))
			measured[table.Table] = measure(table.Record, tally, scale, blockRows)
		}
	}
	c.writes.add(length, measured)
}

// Decision is the controller's answer.
type Decision struct {
	// Grids has the grid that each table should have from now on.
	Grids []grid.Grid
	// Expected is what the model makes of them. It is zero while no training has been seen.
	Expected tradeoff.Outcome
}

// Decide returns the grids in force, unless others are clearly better or a limit has fallen below them.
func (c *Controller) Decide(settings Settings, tables []Table) Decision {
	present := make([]grid.Grid, len(tables))
	for i, table := range tables {
		present[i] = table.Grid
		if limit := table.limit(); table.Auto && limit > 0 && table.Grid.Step > limit {
			present[i] = grid.Grid{Step: limit}
		}
		if table.Auto && settings.Raw {
			present[i] = grid.Grid{}
		}
	}
	settings.BitsPerSecond /= c.heldBack.offeredOverSeen(settings.HeldBack, tables)
	recent := c.writes.recent()
	if len(recent) == 0 || settings.Raw || settings.BitsPerSecond <= 0 {
		return Decision{Grids: present}
	}
	described := c.describe(recent, tables)
	limits := make([]tradeoff.Limit, len(tables))
	for i, table := range tables {
		limits[i].Fixed = present[i]
		// Nothing is known of a table that has not been written lately, so it keeps its grid.
		if table.Auto && len(described[i].Writes) > 0 {
			limits[i].MaxStep = table.limit()
		}
	}
	model := tradeoff.New(c.link(settings, recent), described)
	staying := model.Predict(present)
	if c.lastSearch.stillHolds(settings, staying) {
		return Decision{Grids: present, Expected: staying}
	}
	best := model.Best(limits)
	moving := model.Predict(best)
	switch {
	case !isWorthAMove(staying, moving, len(recent)):
		c.wantedFiner = 0
		c.lastSearch = fruitlessSearch(settings, staying, limits)
		return Decision{Grids: present, Expected: staying}
	case moving.Load > staying.Load && settings.HeldBack > 0:
		c.wantedFiner = 0
		return Decision{Grids: present, Expected: staying}
	case moving.Load > staying.Load && c.wantedFiner < periodsBeforeFiner:
		c.wantedFiner++
		return Decision{Grids: present, Expected: staying}
	default:
		c.wantedFiner = 0
		return Decision{Grids: best, Expected: moving}
	}
}

// isWorthAMove is the hysteresis. Every move has a price, since rows on a coarser grid cost more bytes when they leave it.
func isWorthAMove(staying, moving tradeoff.Outcome, periods int) bool {
	gain := staying.Cost - moving.Cost
	if staying.MissesTarget {
		// The cost is then nearly all refusals, and a real gain may be a small share of it.
		if gain > 0 && moving.Load < staying.Load {
			return true
		}
	}
	leastGain := finerGain
	if moving.Rounding > staying.Rounding {
		leastGain = coarserGain
	}
	needed := staying.Cost * (leastGain + earlyGain/math.Pow(float64(periods), 1.5))
	if moving.Rounding == 0 {
		return gain > needed // exact rows are worth having, however small the gain
	}
	return gain > needed+negligibleError
}

// limit returns the coarsest step that the table may have, or zero if that is not known.
func (t Table) limit() float64 {
	if t.MaxStep > 0 {
		return t.MaxStep
	}
	if t.RMS == 0 {
		return 0
	}
	// The RMS is an estimate. A step needs a margin to be taken, and less to be kept, so that a table
	// near a power of two neither passes its limit nor goes to and fro.
	const toTake, toKeep = 0.9, 0.97
	limit := grid.PowerOfTwoAtMost(toTake * defaultLimit * t.RMS)
	if t.Grid.Step <= toKeep*defaultLimit*t.RMS {
		limit = max(limit, t.Grid.Step)
	}
	return min(max(limit, grid.Finest(t.Table.Format())), grid.Coarsest(t.Table.Format()))
}

func (c *Controller) link(settings Settings, recent []stretch) tradeoff.Link {
	link := tradeoff.Link{
		BytesPerSecond:       payload * settings.BitsPerSecond / 8,
		KeepUpBytesPerSecond: keepUpBytes * float64(c.shape.Partitions),
		Senders:              settings.Senders,
		Target:               c.writes.target,
		WaitingWeight:        settings.WaitingWeight,
	}
	for _, s := range recent {
		if s.silence > 0 {
			link.Arrivals = append(link.Arrivals, tradeoff.Arrival{Length: s.silence})
		}
		var rewritten float64
		for _, t := range s.tables {
			rewritten += t.bytes * t.rewrites / max(t.rewrites+t.creations, 1)
		}
		link.Arrivals = append(link.Arrivals, tradeoff.Arrival{Length: s.length, Amount: rewritten})
	}
	return link
}

// describe returns what the model needs to know of each table.
func (c *Controller) describe(recent []stretch, tables []Table) []tradeoff.Table {
	var seconds, allWrites float64
	for _, s := range recent {
		seconds += (s.silence + s.length).Seconds()
	}
	demands := make([]demand, len(tables))
	for i, table := range tables {
		demands[i] = sumUp(recent, table.Table, c.writes.creationLimit(table.Table))
		allWrites += (demands[i].rewrites + demands[i].creations) / seconds
	}
	// Only the ratios of the tables' weights matter.
	var heaviest float64
	for _, table := range tables {
		heaviest = max(heaviest, table.Weight)
	}
	described := make([]tradeoff.Table, len(tables))
	for i, table := range tables {
		var reads float64
		if demands[i].sampled() {
			reads = max(demands[i].fillInReads(seconds, allWrites), leastReads/float64(len(tables)))
		}
		weight := table.Weight / heaviest
		described[i] = demands[i].table(table.Table, seconds, weight)
		described[i].Weight, described[i].MeanSquare = weight*reads, table.RMS*table.RMS
	}
	return described
}
