package budget

import (
	"fmt"
	"math"
	"slices"
	"time"
)

// A connection that brings nothing for a few seconds is closed, and the next one costs a handshake. Where a share
// is a few segments a second, that feeds itself: handshakes silence the node's other connections, which close in turn.
// Three rules keep every connection alive on a thin budget, and none of them binds on a wide one:
//
//   - turns shrink until all of a node's connections can have one within a round;
//   - a connection that keeps sending small segments rests between them, since the far end must acknowledge each;
//   - every sender has a floor that pays for a few connections, whatever else it has lost.
//
// [Tunnel.Check] refuses a budget that is too thin even so.

const (
	// round is how long it may take for all of a node's connections to have a turn.
	round = time.Second
	// tinyTurn is the payload of the smallest turn, which has room for a ping.
	tinyTurn = 200

	// smallSegmentsPart is how much of the narrower direction of a link the headers of small segments may take.
	smallSegmentsPart = 0.125
	// smallSegmentsBurst is how many a connection may send at once, after it has been quiet.
	smallSegmentsBurst = 3

	// starvedReading is how many times slower a node reads while one of its connections has waited for a round.
	starvedReading = 3

	// leastFloor is in bytes a second. A sender has it as its floor, unless an equal share is less.
	leastFloor = 3072
	// leastFloorBack is a relay's on the link to the origin. The vote that would renew its lease comes behind rows, and it can read those
	// only as fast as it may acknowledge them. With leastFloor, a relay that had lost its lease read each vote too late, for minutes.
	leastFloorBack = 2 * leastFloor
	// connectionRate is the bytes a second that one connection needs for its pings, its reports and its acknowledgements.
	connectionRate = 300
)

// Check returns an error if a budget, in bits a second, cannot keep so many connections alive for each of
// so many senders. Of those connections, callers are dialled by the far end. It names a budget that can.
func (t Tunnel) Check(budget float64, senders, connections, callers int) error {
	suffices := func(budget float64) bool {
		floor, equal := Share{Senders: senders, tunnel: t}, Share{Senders: senders, Kept: 1 / float64(senders), tunnel: t}
		return equal.of(budget) >= t.bare(connectionRate)*float64(connections) && floor.of(budget)*mostUnanswered >= t.bare(unansweredRate)*float64(callers)
	}
	if suffices(budget) {
		return nil
	}
	const step = 100e3
	enough := math.Ceil(budget/step) * step
	for !suffices(enough) {
		enough += step
	}
	return fmt.Errorf("too little to keep %d connections alive for each of %d senders: allow at least %.0fkbps, or list fewer nodes", connections, senders, enough/1e3)
}

// SetReverseBudgets sets the bits a second of the link back from each site. One that is left out is taken to equal the link out.
func (lim *Limiter) SetReverseBudgets(bySite map[string]float64) {
	lim.reverse = bySite
}

// roundTurn is the largest turn that lets all flows under the same budgets have one within a round.
func (f *Flow) roundTurn() int {
	rate := f.link.earning() / float64(f.link.flows)
	if egress := f.limiter.egress; egress != nil {
		rate = min(rate, egress.earning()/float64(len(f.limiter.flows)))
	}
	if f.isStarved() { // acknowledgements are taking much of the rate
		rate /= 2
	}
	return max(int(rate*round.Seconds()), tinyTurn)
}

// restIfSmall follows a turn. One that was only partly used has ended with a small segment.
func (f *Flow) restIfSmall() {
	if written := f.meter.written(); written <= f.writtenBefore || written >= f.writtenBefore+uint64(f.turnBytes) {
		return
	}
	narrower := f.link.budget
	if reverse, known := f.limiter.reverse[f.site]; known {
		narrower = min(narrower, reverse)
	}
	if narrower <= 0 {
		return
	}
	// The site's other senders have about as many connections as this one.
	headers := f.link.flows * f.limiter.share.Senders * f.meter.header()
	rest := time.Duration(float64(headers) / (narrower / 8 * smallSegmentsPart) * float64(time.Second))
	f.restUntil = max(f.restUntil, f.limiter.now-max(smallSegmentsBurst*rest, burst)) + rest
}

// spareRate is what one of so many flows can expect of a rate, while the others have only pings to send.
func spareRate(rate float64, flows int) float64 {
	return max(rate-connectionRate*float64(flows-1), rate/float64(flows))
}

// starves reports whether some flow of the link has waited for a round.
func (f *Flow) starves() bool {
	return slices.ContainsFunc(f.limiter.flows, func(other *Flow) bool { return other.link == f.link && other.isStarved() })
}

// waited returns how long the flow has been in line for a turn, once rested.
func (f *Flow) waited() time.Duration { return f.limiter.now - max(f.askedAt, f.restUntil) }

func (f *Flow) isStarved() bool { return f.waiting && f.waited() > round }
