package priority

import "time"

// Due is bytes that must have left by some time. The zero value is none.
type Due struct {
	Bytes int64
	By    time.Duration
}

// Rate returns the bytes a second that they need from now on, or most if that is less.
func (d Due) Rate(now time.Duration, most float64) float64 {
	switch {
	case d.Bytes == 0:
		return 0
	case d.By <= now:
		return most
	}
	return min(float64(d.Bytes)/(d.By-now).Seconds(), most)
}

// Demand is what some waiting changes need of a link, so that a connection can choose between them and others.
type Demand struct {
	// Target and Bound are the bytes that are most pressing if each change is to meet the staleness target, and the bound.
	Target, Bound Due
	// Halfway is the same for an age between the two, at which a receiver is late but still has time for a fault.
	Halfway Due
	// Lost is when the oldest change passes the bound. Its receiver refuses from then on, however soon it comes.
	Lost time.Duration
}

// Demand returns the demand of so many bytes, which a receiver has lacked since born.
func (p *Planner) Demand(born time.Duration, bytes int64) Demand {
	bound := p.tick(p.bound)
	if bound == 0 {
		bound = standInBound
	}
	return Demand{
		Target:  Due{bytes, born + p.time(deadline(bound))},
		Bound:   Due{bytes, born + p.time(lastCall(bound))},
		Halfway: Due{bytes, born + p.time((deadline(bound)+lastCall(bound))/2)},
		Lost:    born + p.time(bound),
	}
}

// standInBound takes the place of a bound that is switched off.
const standInBound = ticksInTarget * 3 / 2

func (p *Planner) time(at tick) time.Duration { return time.Duration(at) * p.tickLength }

// Demand is part of Pacer. Like the reservation for the oldest rows, it is worked out again only every few ticks.
func (q *scheduler) Demand(now time.Duration) Demand {
	q.advance(now)
	if q.count == 0 {
		return Demand{}
	}
	if q.now-q.demandedAt < planEvery {
		return q.demand
	}
	q.demandedAt = q.now
	_, oldest, found := q.oldest()
	if !found || q.heatBuckets.count > 0 {
		q.demand = q.planner.Demand(q.planner.time(q.now-q.deadlines.bound), 1) // they are overdue, whatever their size
		return q.demand
	}
	q.demand = q.planner.Demand(q.planner.time(oldest), 0)
	for _, due := range []*Due{&q.demand.Target, &q.demand.Halfway, &q.demand.Bound} {
		bytes, by := q.deadlines.mostPressing(q.now, oldest, q.planner.tick(due.By)-oldest)
		*due = Due{bytes, q.planner.time(by)}
	}
	return q.demand
}
