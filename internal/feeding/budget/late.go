package budget

import (
	"slices"
	"time"
)

// What a node has handed to its kernel may reach the wire, or reach it again, after the node's share has passed to
// another. The node may be paused by then, so it can neither stop those late bytes nor report them. Two rules pay for them:
//
//   - a node has no more in flight than it earns in maxFlight;
//   - whoever gains a rate forgoes maxFlight of it for each recent holder, and does so twice: at once, and just before a Window has passed.
//
// A window that starts before the gain and holds any of the gainer's bytes holds all of the first gap. One that starts after
// the gain and before the second gap holds all of that. By then, 8 s or more on, the kernel has delivered the bytes or given up.
// So each window that can hold the late bytes has room for them once, and the nodes need not talk about it.

const (
	// maxFlight is also the longest round trip at which a node can fill its share.
	maxFlight = 500 * time.Millisecond

	// spread is how many times longer, and shallower, the second gap is, so that a node at work is slowed and not silenced.
	spread = 2

	// flightPart is how many times the unused allowance one flow may have in flight. So
	// a flow whose packets are lost takes four fifths of it at most, and the others go on.
	flightPart = 4
)

// gain is a rise in an account's rate that may have come from another node.
type gain struct {
	at   time.Duration
	rate float64
	gap  time.Duration
}

// raise puts the next rate in force.
func (a *account) raise() {
	a.gains = slices.DeleteFunc(a.gains, func(lim gain) bool { return a.now >= lim.at+Window })
	if gained := a.next - max(a.rate, a.own); gained > 0 {
		a.gains = append(a.gains, gain{at: a.now, rate: gained, gap: maxFlight * time.Duration(a.formerHolders)})
	}
	a.rate = a.next
}

// earning is the rate less what is being left for the late bytes of other nodes.
func (a *account) earning() float64 {
	rate := a.rate
	for _, lim := range a.gains {
		switch age := a.now - lim.at; {
		case age < lim.gap:
			rate -= lim.rate
		case age >= Window-spread*lim.gap && age < Window:
			rate -= lim.rate / spread
		}
	}
	return max(rate, min(a.rate, a.own))
}

// settled is the rate less the gains that are still in their first gap.
func (a *account) settled() float64 {
	rate := a.rate
	for _, gained := range a.gains {
		if a.now-gained.at < gained.gap {
			rate -= gained.rate
		}
	}
	return max(rate, a.own)
}

// mayFly reports whether the flow's accounts allow it more bytes in flight.
func (f *Flow) mayFly() bool {
	if f.inFlight >= f.link.mostInFlight() {
		return false
	}
	egress := f.limiter.egress
	if egress == nil {
		return true
	}
	most := egress.mostInFlight()
	if f.link.flows == len(f.limiter.flows) || f.link.inFlight < most {
		return f.inFlight < most
	}
	// Under the egress a link's flows count as one, or a slow link with many would leave the others nothing.
	// Each counts for no more than this one has, so that those which are stalled do not stop a sound one beside them.
	together := 0.0
	for _, other := range f.limiter.flows {
		if other.link == f.link {
			together += min(other.inFlight, f.inFlight)
		}
	}
	return together < most
}

// mostInFlight is what one flow may have in flight, beside what all have now.
func (l *limit) mostInFlight() float64 {
	return flightPart * (min(l.rate, l.unborrowed)*maxFlight.Seconds() - l.inFlight)
}

// lifeline is the payload that a flow may have in flight whatever the others have, so that their lost packets do
// not silence it. All lifelines together are a round of the part of the rate that passes to no other node.
func (f *Flow) lifeline() int {
	rate := f.link.own / float64(f.link.flows)
	if egress := f.limiter.egress; egress != nil {
		rate = min(rate, egress.own/float64(len(f.limiter.flows)))
	}
	return max(int(rate*round.Seconds()), tinyTurn)
}

// flightTurn is nextTurn within the bound on bytes in flight. It reports false if the flow must wait for acknowledgements.
func (f *Flow) flightTurn() (turn Turn, cost float64, ok bool) {
	turn, cost = f.nextTurn()
	if f.mayFly() {
		return turn, cost, true
	}
	left := f.lifeline() - int(f.inFlight)
	if left < tinyTurn {
		return turn, cost, false
	}
	turn, cost = f.turnOf(min(turn.Bytes, left))
	return turn, cost, true
}
