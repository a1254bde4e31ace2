package failover

import "time"

// sickBidderWait outlasts the time that a healthy relay takes to stand in.
const sickBidderWait = 3 * Handover

// Bid is a relay's request to be fed a partition.
type Bid struct {
	Relay string
	// Displace is the relay's [Action.Displace].
	Displace bool
	// Sick: the sender has found the relay sick, and can reach a sibling that is not.
	Sick bool
	// Covered: such a sibling says that it imports the partition. In a mesh it may do so from another sender.
	Covered bool
}

// Needless reports whether feeding the bidder would bring rows into its region a second time, for a relay that cannot pass them on.
func (c Bid) Needless() bool { return c.Sick && c.Covered }

// Arbiter is a sender's choice between the relays of one region that bid for one
// partition. A row crosses a link once, so it feeds only one. The zero value is ready to use.
type Arbiter struct {
	// A sick relay has been turned away since turnedAway, though nobody else was being fed.
	turningAway bool
	turnedAway  time.Duration
}

// Admits reports whether to feed a bidder. If so, end the session of the holder, which is nil if there is none.
func (a *Arbiter) Admits(now time.Duration, bid Bid, holder *Bid) bool {
	if bid.Needless() {
		a.turningAway = false
		return false
	}
	if holder == nil && bid.Sick {
		// The healthy relay's session may have ended only for a moment, as in an election. If the sick
		// one won that race, with a copy that may be minutes old, the sender would drop its bases.
		if !a.turningAway {
			a.turningAway, a.turnedAway = true, now
		}
		return now-a.turnedAway >= sickBidderWait
	}
	a.turningAway = false
	switch {
	case holder == nil || holder.Relay == bid.Relay:
		return true
	case holder.Sick != bid.Sick:
		return holder.Sick
	}
	// While their files differ both may ask to displace the other, and would do so for ever.
	return bid.Displace && !holder.Displace
}
