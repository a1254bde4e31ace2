package tradeoff

import (
	"cmp"
	"math"
)

const (
	// The first price is zero, and the last infinite. Those between double from lowestPrice,
	// and say how much error a whole link's worth of bytes is worth.
	priceCount  = 44
	lowestPrice = 1e-10
	// A row goes at once, or waits for the longest time, or for that halved some number of times.
	waitCount = 14
	// longestWait, as a share of the target, leaves the rest for the way to the hosts.
	longestWait = 0.97
	// newKeyBytes is what a new row's key costs more, because it is sent in full.
	newKeyBytes = 6
)

// curve is what a table on a grid puts on the link and suffers, as the price of a byte rises.
// Curves add up over tables, and mix in proportion over the two steps of a grid.
type curve struct {
	// load, a share of the link, falls with the price, and waiting rises.
	load, waiting [priceCount]float64
	rounding      float64
}

func (c *curve) add(other *curve, times float64) {
	for price := range priceCount {
		c.load[price] += times * other.load[price]
		c.waiting[price] += times * other.waiting[price]
	}
	c.rounding += times * other.rounding
}

// newCurve gives each class of writes the wait that is best for it at each price, as a feed does.
func newCurve(link Link, table Table, step float64) *curve {
	c := &curve{}
	var writes, squaredSteps float64
	for _, class := range table.Writes {
		choices := waitsFor(link, table, class, step)
		for price := range priceCount {
			best := cheapest(choices, price)
			c.load[price] += best.load
			c.waiting[price] += best.waiting
		}
		own := rowStep(class.RowRMS, step)
		writes += class.PerSecond
		squaredSteps += class.PerSecond * own * own
	}
	for price := range priceCount {
		c.load[price] += table.OtherBytesPerSecond / link.BytesPerSecond
	}
	meanSquaredStep := step * step
	if writes > 0 {
		meanSquaredStep = squaredSteps / writes
	}
	c.rounding = table.Weight * table.relative(meanSquaredStep/12)
	return c
}

// relative turns a mean square into a share of the table's.
func (t Table) relative(meanSquare float64) float64 {
	if t.MeanSquare == 0 {
		return 0
	}
	return meanSquare / t.MeanSquare
}

// choice is what follows if all rows of a class wait equally long.
type choice struct{ load, waiting float64 }

// waitsFor lists a class's choices, from no wait to the longest.
//
// A row that is written w times a second, and sent a seconds after its first change, takes 1+wa
// writes across at once. Those are independent steps, so their squares add up. The first of them
// waits for a, and the others for half of that, and each is an error in the reads of that time.
func waitsFor(link Link, table Table, class Class, step float64) []choice {
	lattice := NewLattice(table.ID, class.RowRMS, step)
	coderFactor, width := cmp.Or(table.CoderFactor, 1), float64(table.ID.Width())
	if class.New {
		bytes, _ := lattice.Bytes(class.RowRMS * class.RowRMS)
		return []choice{{load: class.PerSecond * (min(bytes, width) + table.KeyBytes + newKeyBytes) / link.BytesPerSecond}}
	}
	choices := make([]choice, waitCount)
	for i := range choices {
		wait := 0.0
		if i > 0 {
			wait = math.Ldexp(longestWait*link.Target.Seconds(), i+1-waitCount)
		}
		merged := 1 + class.RowWrites*wait
		bytes, changed := lattice.Bytes(class.Change * merged)
		bytes = min(coderFactor*bytes, width) + changed*table.KeyBytes
		meanWait := (wait + (merged-1)*wait/2) / merged
		choices[i] = choice{
			load:    class.PerSecond / merged * bytes / link.BytesPerSecond,
			waiting: table.errorPerSecondOfWait(class) * meanWait,
		}
	}
	return choices
}

func (t Table) errorPerSecondOfWait(class Class) float64 {
	return class.PerSecond * class.RowReads * t.relative(class.Change)
}

func cheapest(choices []choice, price int) choice {
	if price == 0 {
		return choices[0]
	}
	loadWorth, waitingWorth := math.Ldexp(lowestPrice, price-1), 1.0
	if price == priceCount-1 {
		waitingWorth = 0
	}
	best, least := choices[0], math.Inf(1)
	for _, c := range choices {
		if cost := loadWorth*c.load + waitingWorth*c.waiting; cost < least {
			best, least = c, cost
		}
	}
	return best
}

// fit finds the lowest price at which the load is at most room, and the error of waiting there.
// If there is none, excess is the load that is left over at the highest.
func (c *curve) fit(room float64) (price int, waiting, excess float64) {
	if c.load[0] <= room {
		return 0, 0, 0
	}
	for price = 1; price < priceCount; price++ {
		if c.load[price] <= room {
			fraction := (c.load[price-1] - room) / (c.load[price-1] - c.load[price])
			return price, between(c.waiting[price-1], c.waiting[price], fraction), 0
		}
	}
	const highest = priceCount - 1
	return highest, c.waiting[highest], c.load[highest] - room
}
