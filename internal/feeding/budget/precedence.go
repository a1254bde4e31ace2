package budget

import "github.com/larkfeed/freshet/internal/feeding/precedence"

// applyPrecedence works out, for each link and for the egress, how far catching up must give way to the flows that serve.
func (lim *Limiter) applyPrecedence() {
	for _, link := range lim.links {
		link.claims = precedence.Claim{}
	}
	for _, flow := range lim.flows {
		claim := flow.claim
		if !flow.waiting && flow.turn == 0 { // it has sent what it asked for
			claim = precedence.Claim{Feeds: claim.Feeds, Behind: claim.Behind, Stalled: claim.Stalled}
		}
		flow.link.claims = flow.link.claims.Plus(claim)
	}
	var all precedence.Claim
	for _, link := range lim.links {
		link.claims.Need = min(link.claims.Need, link.rate) // more of the egress would be of no use
		link.claims.LeanNeed = min(link.claims.LeanNeed, link.rate)
		link.discount = link.claims.Discount(precedence.Left(link.rate, link.claims.Need, link.claims.EqualPart()))
		all = all.Plus(link.claims)
	}
	if lim.egress != nil {
		lim.egress.discount = all.Discount(lim.leftOfEgress(all))
	}
}

// leftOfEgress returns the part of the egress that may go to catching up, given the sum of all claims.
func (lim *Limiter) leftOfEgress(all precedence.Claim) float64 {
	floor := 0.0
	for _, link := range lim.links {
		if link.claims.Feeds == all.Feeds { // no other region is being fed
			return precedence.Left(lim.egress.rate, all.Need, all.EqualPart())
		}
		floor += link.claims.Floor(all.Feeds)
	}
	need := all.Need
	if all.Stalled {
		need = all.LeanNeed
	}
	// A region that catches up has a backlog in every model. That is no reason to outweigh one that has a backlog in a few.
	return min(precedence.Left(lim.egress.rate, need, floor), all.EqualPart())
}

// weight is the flow's claim, less what its catching up must yield under either of its budgets.
func (f *Flow) weight() float64 {
	discount := f.link.discount
	if egress := f.limiter.egress; egress != nil {
		discount = min(discount, egress.discount)
	}
	return f.claim.Discounted(discount)
}
