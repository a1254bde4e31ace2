package priority

import "math"

// driftWorth trades the two things that a reader suffers: 1% less served error
// is worth 0.7% more staleness. See journal/priority-index.md for the curve.
const driftWorth = 0.7

// importanceWorth is the same for a trainer's importance, which is a statement and not a guess.
// Of two equal sets of rows, the one with all the drift goes at most 1 + worth times as often.
const importanceWorth = 2

// newRowHeadStart, in targets, sends a new row at once though nobody has read
// it yet. It is finite, so that a flood of new rows does not shut out hot ones.
const newRowHeadStart = 8

// measure is what a row's drift is counted in.
type measure uint8

const (
	byDistance   measure = iota
	byImportance         // the trainer's own, once it has given any
	absent               // the receiver lacks the row altogether
	undoing              // a rollback has restored it
	measures
)

// move takes in a write.
func (row *waiting) move(item *Item) {
	const most = 1e12
	switch {
	case item.Importance == Undoing || row.measure == undoing:
		row.measure, row.drift = undoing, 0
	case item.New:
		row.measure, row.drift = absent, 0
	case item.Importance > 0:
		if row.measure != byImportance {
			row.measure, row.drift = byImportance, 0
		}
		row.drift += within(item.Importance, 0, most)
	case row.measure != byDistance:
	case item.HasBase:
		row.drift = within(item.Distance, 0, most)
	default:
		row.drift += within(item.Distance, 0, most) // the squares of independent steps add up
	}
}

// norm is what is usual for one table and measure. Drift is only ever compared
// with it, so neither the size of a table's weights nor a trainer's units matter.
type norm struct {
	// logStep is the mean log2 of a first write's drift.
	logStep float32
	steps   float32
	// staleness and drift are sums over recent reads. Their ratio is the rate of exchange.
	staleness, drift float64
}

type norms [][measures]norm // by table

func (n *norms) of(row *waiting) *norm {
	for int(row.table) >= len(*n) {
		*n = append(*n, [measures]norm{})
	}
	return &(*n)[row.table][row.measure]
}

func (n norms) fade(keep float64) {
	for table := range n {
		for measure := range n[table] {
			n[table][measure].drift *= keep
			n[table][measure].staleness *= keep
		}
	}
}

// observe takes in a row as it is sent, and what its readers suffered while it waited.
func (n *norm) observe(drift, age float32, r rates) {
	if drift > 0 {
		n.staleness += float64(r.reads * age * age / 2)
		n.drift += float64(r.reads * drift * (age - driftDelay(age, 1/r.writes)))
	}
}

// headStart returns the staleness, in targets, that a row's drift is as bad as.
func (n *norm) headStart(row *waiting) float32 {
	worth := float32(driftWorth)
	switch row.measure {
	case absent:
		return newRowHeadStart
	case byImportance:
		worth = importanceWorth
	}
	if n.drift > 0 {
		return worth * float32(float64(row.drift)/n.drift*n.staleness)
	}
	return 0
}

// stepClass says how a first write compares with the usual, from 0 to stepClasses-1.
func (n *norm) stepClass(drift float32) uint8 {
	const usual, octavesInClass, remembered = stepClasses / 2, 1.4, 1024
	if drift == 0 {
		return usual
	}
	n.steps = min(n.steps+1, remembered)
	n.logStep += (log2(drift) - n.logStep) / n.steps
	return uint8(within(usual+(log2(drift)-n.logStep)/octavesInClass, 0, stepClasses-1))
}

// log2 is exact at powers of two, and linear between them.
func log2(x float32) float32 { return float32(math.Float32bits(x))/(1<<23) - 127 }
