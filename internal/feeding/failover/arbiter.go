package failover

import "time"

// sickClaimantWait outlasts the time that a healthy relay takes to stand in.
const sickClaimantWait = 3 * Handover

// Claim is a relay's request to be fed a partition.
type Claim struct {
	Relay string
	// Displace is the relay's [Action.Displace].
	Displace bool
	// Sick: the sender has found the relay sick, and can reach a sibling that is not.
	Sick bool
	// Covered: such a sibling says that it imports the partition. In a mesh it may do so from another sender.
	Covered bool
}

// Needless reports whether feeding the claimant would bring rows into its region a second time, for a relay that cannot pass them on.
func (c Claim) Needless() bool { return c.Sick && c.Covered }

// Arbiter is a sender's choice between the relays of one region that claim one
// partition. A row crosses a link once, so it feeds only one. The zero value is ready to use.
type Arbiter struct {
	// A sick relay has been turned away since turnedAway, though nobody else was being fed.
	turningAway bool
	turnedAway  time.Duration
}

// Admits reports whether to feed a claimant. If so, end the session of the holder, which is nil if there is none.
func (a *Arbiter) Admits(now time.Duration, claim Claim, holder *Claim) bool {
	if claim.Needless() {
		a.turningAway = false
		return false
	}
	if holder == nil && claim.Sick {
		// The healthy relay's session may have ended only for a moment, as in an election. If the sick
		// one won that race, with a copy that may be minutes old, the sender would drop its bases.
		if !a.turningAway {
			a.turningAway, a.turnedAway = true, now
		}
		return now-a.turnedAway >= sickClaimantWait
	}
	a.turningAway = false
	switch {
	case holder == nil || holder.Relay == claim.Relay:
		return true
	case holder.Sick != claim.Sick:
		return holder.Sick
	}
	// While their files differ both may ask to displace the other, and would do so for ever.
	return claim.Displace && !holder.Displace
}
