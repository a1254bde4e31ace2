package budget

import "time"

// A peer that has no connection dials again and again. The kernel answers each SYN, and if the peer
// cannot hear that, no connection comes of it, and no socket counts the answers. So a node charges
// itself for every peer that should have called and has not. While the node is dead or paused, its floor pays.

const (
	// unansweredRate bounds the bytes a second that answer one such peer. An attempt that times out gets
	// four SYN-ACKs, and the next comes after 3 s at the soonest. One that is refused gets a reset, at most twice a second.
	unansweredRate = 140
	// mostUnanswered is the part of a share that this charge may take, so that a caller can always be greeted.
	mostUnanswered = 0.75

	// callersFloor pays for the 48 relays of the documented region. A sender has it, if that is at most callersFloorPart of an equal share.
	callersFloor     = 48 * unansweredRate / mostUnanswered
	callersFloorPart = 1.0 / 12
)

// SetCallers says how many nodes of each other site keep this one dialled.
func (lim *Limiter) SetCallers(now time.Duration, bySite map[string]int) {
	lim.advance(now)
	lim.callers = bySite
	lim.countUnanswered()
}

// countUnanswered follows each change to the callers, the links or the accepted flows.
func (lim *Limiter) countUnanswered() {
	total := 0.0
	for site, link := range lim.links {
		link.unanswered = lim.tunnel.bare(unansweredRate) * float64(max(0, lim.callers[site]-link.accepted))
		total += link.unanswered
	}
	if lim.egress != nil {
		lim.egress.unanswered = total
	}
}

// Accept is Connect for a connection that the far end has dialled.
func (f *Flow) Accept(now time.Duration) {
	f.Connect(now, 0)
	f.accepted = true
	f.link.accepted++
	f.limiter.countUnanswered()
}
