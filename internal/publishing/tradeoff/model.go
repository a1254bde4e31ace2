package tradeoff

import (
	"cmp"
	"math"
	"slices"

	"github.com/larkfeed/freshet/internal/model/grid"
)

// Model predicts for one set of measurements. It is not safe for concurrent use.
type Model struct {
	link   Link
	tables []Table
	// curves are worked out when first needed, by table and step.
	curves []map[float64]*curve
	// errorPerSecondOfWait is the error if every write waited for one second.
	errorPerSecondOfWait float64
	// errorOfTurns is what a link that is full adds, whichever rows it puts first.
	errorOfTurns float64
	// doubt is how uncertain the link's room is, and rooms is what that room may be.
	doubt float64
	rooms []room
}

// New returns the model of some tables on a link, whose BytesPerSecond must be above zero.
func New(link Link, tables []Table) *Model {
	m := &Model{link: link, tables: tables, doubt: doubtAmong(link.Senders)}
	m.rooms = possibleRooms(m.doubt)
	for _, table := range tables {
		m.curves = append(m.curves, map[float64]*curve{})
		for _, class := range table.Writes {
			m.errorPerSecondOfWait += table.errorPerSecondOfWait(class)
		}
		// Rows that are much read and seldom written can hold most of this error, and samples of
		// writes mostly miss them. So what is read is taken to drift as fast as what is written.
		m.errorOfTurns += turnWait * link.Target.Seconds() * table.Weight * table.usualDrift()
	}
	return m
}

// usualDrift returns how fast a written row's error grows while it waits. It is the median
// over writes, because a cold row that was written twice by chance would swamp a mean.
func (t Table) usualDrift() float64 {
	drift := func(class Class) float64 { return class.RowWrites * class.Change }
	var writes float64
	var classes []Class
	for _, class := range t.Writes {
		if drift(class) > 0 {
			classes = append(classes, class)
			writes += class.PerSecond
		}
	}
	slices.SortFunc(classes, func(a, b Class) int { return cmp.Compare(drift(a), drift(b)) })
	var below float64
	for _, class := range classes {
		below += class.PerSecond
		if below >= writes/2 {
			return t.relative(drift(class))
		}
	}
	return 0
}

// turnWait, as a share of the target, is how long even the most urgent row waits on a full
// link, because partitions take turns. The curves would let such a row go at once.
const turnWait = 1.0 / 1000

// chanceOfFull returns the chance that a link is full at a load.
func (m *Model) chanceOfFull(load float64) float64 {
	excess := math.Log(load+m.link.KeepUpBytesPerSecond/m.link.BytesPerSecond) / m.doubt
	if excess > 0 {
		return 1 - math.Exp(-excess)/2
	}
	if excess < -doubtReach {
		return 0
	}
	return math.Exp(excess) / 2
}

// Predict takes a grid for each table.
func (m *Model) Predict(grids []grid.Grid) Outcome {
	total := m.total(grids)
	price, waiting, excess := total.fit(1)
	if price > 0 {
		waiting += m.errorOfTurns
	}
	return Outcome{
		Load: total.load[0], Rounding: total.rounding, Waiting: waiting + m.errorOfBursts(total.load[0]),
		MissesTarget: excess > 0, Cost: m.cost(total),
	}
}

func (m *Model) total(grids []grid.Grid) *curve {
	total := &curve{}
	for table, g := range grids {
		total.add(m.curve(table, g.Step), 1-g.FinerShare)
		if g.FinerShare > 0 {
			total.add(m.curve(table, g.Step/2), g.FinerShare)
		}
	}
	return total
}

func (m *Model) curve(table int, step float64) *curve {
	if m.curves[table][step] == nil {
		m.curves[table][step] = newCurve(m.link, m.tables[table], step)
	}
	return m.curves[table][step]
}

// The room on a link is never known exactly: the measurements are samples, leaders' shares are
// uneven, training varies, and every failover leaves a backlog. So the cost is a mean over rooms
// whose logarithm has a Laplace distribution of the scale leastDoubt, or more. That is where slack comes from. Where
// rounding is cheap, even a small chance of waiting outweighs it. Where it is dear, rows wait anyway.
// It is cut off at doubtReach times the scale, so that a link with room to spare gets exact rows.
const leastDoubt, doubtReach = 0.04, 7

// doubtAmong grows with the number of origin nodes. One node's measurements stand for them all, each sends within
// its own share, and among many some share is always stranded on a node that is slow or is handing a group over.
// The cube root is no law: it joins what a few nodes need to the 72% of a link that 128 could use. See journal/slack-among-many-senders.md.
func doubtAmong(senders int) float64 {
	const few = 6
	return leastDoubt * math.Cbrt(max(1, float64(senders)/few))
}

type room struct{ share, chance float64 }

func possibleRooms(doubt float64) (rooms []room) {
	const stride = 0.25
	var sum float64
	for x := -float64(doubtReach); x <= doubtReach; x += stride {
		rooms = append(rooms, room{share: math.Exp(doubt * x), chance: math.Exp(-math.Abs(x))})
		sum += math.Exp(-math.Abs(x))
	}
	for i := range rooms {
		rooms[i].chance /= sum
	}
	return rooms
}

func (m *Model) cost(total *curve) float64 {
	load := total.load[0]
	cost := total.rounding + m.link.WaitingWeight*(m.errorOfBursts(load)+m.chanceOfFull(load)*m.errorOfTurns)
	for _, room := range m.rooms {
		// Load that no wait can fit ends in hosts that refuse, and a row that is refused is all error.
		_, waiting, excess := total.fit(room.share)
		cost += room.chance * (m.link.WaitingWeight*waiting + excess)
	}
	return cost
}

// errorOfBursts is what uneven arrivals add. A trainer that publishes once
// a minute makes rows wait even on a link that is idle for half of the time.
func (m *Model) errorOfBursts(load float64) float64 {
	var seconds, amount float64
	for _, arrival := range m.link.Arrivals {
		seconds += arrival.Length.Seconds()
		amount += arrival.Amount
	}
	if amount == 0 || load == 0 {
		return 0
	}
	// Work and backlog are in seconds of the link. What is over a load of 1 is the curve's to account for.
	work := min(load, 1) * seconds
	var backlog, waited float64
	for _, arrival := range m.link.Arrivals {
		length := arrival.Length.Seconds()
		before, growth := backlog, work*arrival.Amount/amount-length
		backlog = max(0, before+growth)
		if backlog == 0 && before > 0 {
			length *= before / -growth // it ran out part way
		}
		// Up to one stretch of backlog may be only the way in which publishes fell between measurements.
		unsure := m.link.Target.Seconds() / ArrivalsPerTarget
		waited += length * (max(0, before-unsure) + max(0, backlog-unsure)) / 2
	}
	// A feed sends the rows that matter first, so they wait less than the mean.
	const servedFirst = 0.5
	return servedFirst * m.errorPerSecondOfWait * waited / work
}

// ArrivalsPerTarget is how finely arrivals are to be measured.
const ArrivalsPerTarget = 60
