package mux

import (
	"math"
	"slices"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/precedence"
	"github.com/larkfeed/freshet/internal/feeding/priority"
)

// SetCatchingUp says whether the stream's receiver, in another site, is loading or past the bound.
func (s *Stream) SetCatchingUp(catchingUp bool) {
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	s.catchingUp = catchingUp
}

// Claim returns the connection's claim on budgets that it shares. It weighs one for each partition that is waiting
// to send. A late one may count for more; see SetLateness.
// A model that shares the links with others weighs just its share, however late it is.
func (c *Conn) Claim() precedence.Claim {
	c.mu.Lock()
	defer c.mu.Unlock()
	var sum precedence.Claim
	for _, k := range c.classes {
		sum = sum.Plus(c.claimOfModel(k))
	}
	c.weight = max(math.Ceil(sum.Weight), float64(c.padding))
	if sum.CatchingUp > 0 && c.padding == 0 {
		sum.CatchingUp = c.weight * (sum.CatchingUp / sum.Weight)
	}
	sum.Weight, sum.Feeds = c.weight, len(c.streams)
	for _, stream := range c.streams {
		if stream.catchingUp {
			sum.Behind++
		}
	}
	sum.Stalled = c.hasStalled()
	return sum
}

// claimOfModel returns a model's weight and need. The connection's lock is held.
func (c *Conn) claimOfModel(k *class) (claim precedence.Claim) {
	var rows, all, catchingUp float64
	for lane, queue := range k.queues {
		for _, stream := range queue {
			if Lane(lane) == LayerLane && stream.waiting[RowLane] {
				continue // it has been counted
			}
			weight := stream.weight()
			all += weight
			if Lane(lane) == RowLane {
				rows += weight
			}
			if stream.catchingUp {
				catchingUp += weight
			} else {
				claim.Need += stream.need(c.framedAt)
				claim.LeanNeed += stream.rateFor(c.framedAt, stream.demand[RowLane].Halfway, stream.demand[LayerLane].Halfway)
			}
		}
	}
	if all == 0 {
		return claim
	}
	claim.Weight = c.claimOf(k)
	if c.shareOf(k.model) == 1 {
		claim.Weight = max(rows, float64(len(k.queues[LayerLane])), float64(c.padding)) + float64(c.layerWeight(k))
	}
	claim.CatchingUp = claim.Weight * (catchingUp / all)
	return claim
}

// weight is what the stream counts for while it waits. The connection's lock is held.
func (s *Stream) weight() float64 {
	if !s.claimsMore {
		return 1
	}
	return float64(int(1) << (s.late / 2)) // gently, or the pings of other connections would wait too long
}

// need returns the bytes a second that the stream's waiting changes need to meet the target. The connection's lock is held.
func (s *Stream) need(now time.Duration) float64 {
	return s.rateFor(now, s.demand[RowLane].Target, s.demand[LayerLane].Target)
}

// rateFor returns the bytes a second that meet a deadline in each lane that is waiting. The connection's lock is held.
func (s *Stream) rateFor(now time.Duration, rows, layers priority.Due) (need float64) {
	if s.waiting[LayerLane] {
		need += layers.Rate(now, math.Inf(1))
	}
	if k := s.class; s.waiting[RowLane] && k.hasBudget() {
		// Rows are left until their deadline, so some partition's always need everything for a moment.
		// One that stays short doubles its need with each frame.
		need += rows.Rate(now, 2*k.rate/float64(max(len(k.queues[RowLane]), 1)))
	}
	return need
}

// applyPrecedence lowers the weights of the models that are catching up, as far as the others' targets need.
//
// A model's share is promised to it, so it yields only while its backlog shrinks even so. The connection's lock is held.
func (c *Conn) applyPrecedence() {
	if !slices.ContainsFunc(c.streams, func(s *Stream) bool { return s.catchingUp }) {
		for _, k := range c.classes {
			k.catchUp = catchUpRecord{}
		}
		return
	}
	var all precedence.Claim
	var yielding []*class
	floor := 0.0
	for _, k := range c.classes {
		claim := precedence.Claim{Feeds: k.streams}
		if k.hasWork() {
			claim.Weight = k.weight
		}
		if c.gainsInCatchingUp(k) {
			claim.CatchingUp, claim.Behind = claim.Weight, claim.Feeds
			floor += claim.Floor(len(c.streams))
			yielding = append(yielding, k)
		} else {
			claim.Need = c.claimOfModel(k).Need
		}
		all = all.Plus(claim)
	}
	discount := all.Discount(precedence.Left(c.rate, all.Need, floor))
	for _, k := range yielding {
		k.weight *= discount
	}
}
