package mux

import (
	"math"
	"slices"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/precedence"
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
func (s *Stream) need(now time.Duration) (need float64) {
	if s.waiting[LayerLane] {
		need += s.demand[LayerLane].Target.Rate(now, math.Inf(1))
	}
	if k := s.class; s.waiting[RowLane] && k.hasBudget() {
		// Rows are left until their deadline, so some partition's always need everything for a moment.
		// One that stays short doubles its need with each frame.
		need += s.demand[RowLane].Target.Rate(now, 2*k.rate/float64(max(len(k.queues[RowLane]), 1)))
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

// catchUpRecord is the least that a model has had to catch up on. Only a new least is a gain, so ground that is lost
// by yielding must be made up before the model yields again.
type catchUpRecord struct {
	// streams is the most that have had rows to catch up on. Each that joins them brings a backlog, which is no loss.
	streams    int
	least      int64
	gainsUntil time.Duration
}

// gainsInCatchingUp reports whether a model has rows to catch up on, and they have lately got fewer. The connection's lock is held.
func (c *Conn) gainsInCatchingUp(k *class) bool {
	streams, backlog := 0, int64(0)
	for _, stream := range c.streams {
		if stream.class == k && stream.catchingUp && stream.rowBacklog > 0 {
			streams, backlog = streams+1, backlog+stream.rowBacklog
		}
	}
	switch record := &k.catchUp; {
	case streams == 0 || streams > record.streams:
		*record = catchUpRecord{streams: streams, least: backlog}
	case backlog < record.least:
		record.least, record.gainsUntil = backlog, c.framedAt+gainsWithin
	}
	return c.framedAt < k.catchUp.gainsUntil
}
