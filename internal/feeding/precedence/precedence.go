// Package precedence has the one rule for dividing bandwidth between those who serve and those who catch up:
// keeping a serving receiver within its target comes first. A receiver that is loading, or is past the bound,
// gets what that leaves, with a floor so that it ends.
//
// What comes first is the need, and not the appetite. On a full link a serving receiver would take every byte
// to be fresher, and nobody would ever catch up. While nobody catches up, the rule changes nothing.
//
// A floor does not end a catch-up whose rows change faster than that. So for a region that has stalled under a shared egress,
// the others give up half of the time between their target and their bound.
//
// Package budget applies it to a node's connections, package mux to a connection's models, and package share to the origin's nodes.
// See journal/serving-comes-before-catching-up.md.
package precedence

const (
	// headroom is how many times its need a serving receiver is given. A need is what just meets the deadlines.
	headroom = 1.25
	// leastKept is how much of its equal part a receiver keeps if it is wholly out of service.
	leastKept = 1.0 / 8
)

// Claim is what some feeds ask of a budget that they share with others. The zero value asks for nothing.
type Claim struct {
	// Weight is about the number of the feeds that have a backlog. Of that, CatchingUp is for receivers that do not serve.
	Weight, CatchingUp float64
	// Need is the bytes a second that keep the serving receivers within their target. It may be +Inf.
	Need float64
	// LeanNeed keeps them half way from there to the bound. Stalled says that a catch-up will not end on what it gets.
	LeanNeed float64
	Stalled  bool
	// Feeds counts the feeds, with a backlog or without, and Behind those whose receivers are catching up.
	Feeds, Behind int
}

// Plus returns two claims together.
func (c Claim) Plus(other Claim) Claim {
	return Claim{
		Weight: c.Weight + other.Weight, CatchingUp: c.CatchingUp + other.CatchingUp, Need: c.Need + other.Need,
		LeanNeed: c.LeanNeed + other.LeanNeed, Stalled: c.Stalled || other.Stalled,
		Feeds: c.Feeds + other.Feeds, Behind: c.Behind + other.Behind,
	}
}

// Left returns the part of a rate that may go to catching up, beside a need. It is at least the floor.
func Left(rate, need, floor float64) float64 {
	if need <= 0 {
		return 1
	}
	return max(1-headroom*need/rate, floor)
}

// Discount returns what the weight of catching up must be multiplied by, so that it gets no more than the part that is left.
// c is the sum of all claims on one budget. Weights only order those who wait, so what the serving leave unused is never lost.
func (c Claim) Discount(left float64) float64 {
	serving := c.Weight - c.CatchingUp
	if serving <= 0 || c.CatchingUp <= left*c.Weight {
		return 1
	}
	return serving * left / ((1 - left) * c.CatchingUp)
}

// Discounted returns the claim's weight under a [Claim.Discount].
func (c Claim) Discounted(discount float64) float64 { return c.Weight - (1-discount)*c.CatchingUp }

// EqualPart is the floor inside one region, of whose feeds c is the sum. Those that are behind keep what they would have
// if all were served alike. With less, a partition that once passed the bound on a full link would stay there, and its region would never serve again.
func (c Claim) EqualPart() float64 { return float64(c.Behind) / float64(max(c.Feeds, 1)) }

// Floor is the floor of one region, of whose feeds c is the sum, in a budget that so many feeds share with other regions.
// It shrinks from the equal part as more of the region is out of service.
func (c Claim) Floor(allFeeds int) float64 {
	return float64(c.Behind) / float64(max(allFeeds, 1)) * max(1-c.EqualPart(), leastKept)
}
