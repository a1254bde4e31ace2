package priority

import "time"

// margin decides how long before their deadline the oldest rows leave, so that the receiver can outlast a cut.
//
// A region that is cut off serves until its oldest missing change reaches the bound. With a bound of
// 15 minutes, cold rows that wait for 9.7 leave it under 5. To outlast 8, they must leave after about 5.
//
// Those rows would be sent anyway, so the margin costs only the changes that would have been merged meanwhile.
// That is little on a link with room, and much on one without. So the scheduler adds up what the early rows
// lose, in the index's unit, and gives up as much of the margin as keeps that a small part of the readers' staleness.
type margin struct {
	// givenUp is the part of the wanted margin that the link cannot afford.
	givenUp tick
	// staleness is what readers have lately suffered, and loss what early rows have added to it.
	staleness, loss float64
}

const (
	// affordableLoss is the most that the margin may cost, over the staleness. See journal/a-margin-for-a-cut.md.
	affordableLoss = 0.12
	// marginStep is how far the margin moves at each update.
	marginStep = updateEvery / 4
	// marginKeep is how much of the sums an update keeps.
	marginKeep = 0.85
	// leastResumption is how long dialling and comparing take after a cut, however short the bound is.
	leastResumption = 6 * time.Second
)

// SetCut says how long a cut of its link a receiver should be able to outlast. The default is none.
// Queues keep as much of that as their links can afford.
func (p *Planner) SetCut(cut time.Duration) { p.cut = cut }

// wantedMargin returns by how much rows must beat their deadline for the receiver to outlast the cut.
func (p *Planner) wantedMargin() tick {
	bound := p.tick(p.bound)
	if bound == 0 || p.cut == 0 {
		return 0
	}
	// After the cut no row leaves until the connections are back, and each session has made its comparison.
	resumption := max(bound/12, p.tick(leastResumption))
	longestWait := max(lastCall(bound)-p.tick(p.cut)-resumption, ticksInTarget/10)
	return max(0, deadline(bound)-longestWait)
}

// addStaleness takes in a row that leaves at an age, and is read so often.
func (m *margin) addStaleness(reads, age float32) { m.staleness += float64(reads * age * age / 2) }

// addLoss takes in a row that leaves because it is the oldest, though its index may not have reached the price.
func (m *margin) addLoss(x index, bytes uint32, age, price, deadline float32) {
	// A row that waits for a is sent once in a + gap. So waiting until best would save this part of its sends.
	if best := min(x.reaches(price), deadline); best > age {
		saved := (best - age) / (best + x.gap)
		worth := x.at((age+best)/2) + x.scale*x.drift
		m.loss += float64(saved * float32(bytes) * max(0, price-worth))
	}
}

// adjust moves the margin by a step, and returns it.
func (m *margin) adjust(wanted tick) tick {
	if m.loss > affordableLoss*m.staleness {
		m.givenUp += marginStep
	} else {
		m.givenUp -= marginStep / 2
	}
	m.givenUp = min(max(m.givenUp, 0), wanted)
	m.staleness *= marginKeep
	m.loss *= marginKeep
	return wanted - m.givenUp
}
