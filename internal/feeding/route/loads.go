package route

import (
	"math"
	"slices"

	"github.com/larkfeed/freshet/internal/model/partition"
)

// loads counts the partitions that a plan has put on each link.
//
// The cost of a plan is the sum of load²/budget, which is least when loads are
// in proportion to budgets. The sum is over shares of links, not whole links,
// because a share cannot be lent: a group's leader has only its groups' part of
// a link from the origin, and a relay only its own part of a link between regions.
type loads struct {
	Topology
	egress link
	direct []link   // by region
	onward [][]link // by sending region, then receiving; with no price if there is none
}

// link is the load on each way of dividing one budget.
type link struct {
	price     int64     // in inverse proportion to the budget
	divisions [][]int64 // the partitions on each share
}

const (
	// unitPrice is that of the widest link. A price is capped so that costs cannot overflow.
	unitPrice = 1 << 10
	maxPrice  = 1 << 30
)

func newLoads(t Topology) *loads {
	var widest float64
	for _, region := range t.Regions {
		for _, budget := range region.Inbound {
			widest = max(widest, budget)
		}
	}
	newLink := func(budget float64, shares ...int) (l link) {
		if budget > 0 {
			l.price = int64(min(math.Round(widest/budget*unitPrice), maxPrice))
		}
		for _, count := range shares {
			l.divisions = append(l.divisions, make([]int64, count))
		}
		return l
	}
	l := &loads{Topology: t, egress: newLink(t.Egress, t.Groups, t.Nodes)}
	for _, from := range t.Regions {
		l.direct = append(l.direct, newLink(from.Inbound[t.Origin], t.Groups, t.Nodes))
		var onward []link
		for _, to := range t.Regions {
			onward = append(onward, newLink(to.Inbound[from.Name], from.Relays, 1))
		}
		l.onward = append(l.onward, onward)
	}
	return l
}

// shares says which share p uses in each of a link's two divisions. From the
// origin those are its group and the node that usually leads that. From a
// region they are its preferred relay and, for when that is down, the whole link.
func (l *loads) shares(p partition.ID, source int) [2]int {
	if source == fromOrigin {
		return [2]int{p.Group(l.Groups), p.Group(l.Groups) % l.Nodes}
	}
	if preferred := l.Regions[source].Preferred; preferred != nil {
		return [2]int{preferred[p], 0}
	}
	return [2]int{p.Relays(l.Groups, l.Regions[source].Relays)[0], 0}
}

// rise is what one more partition would add to the cost.
func (k link) rise(shares [2]int) (cost int64) {
	for i, division := range k.divisions {
		cost += k.price * int64(len(division)) * (2*division[shares[i]] + 1)
	}
	return cost
}

func (k link) add(shares [2]int, count int64) {
	for i, division := range k.divisions {
		division[shares[i]] += count
	}
}

// uses visits each budget that a partition on a path draws on.
func (l *loads) uses(p partition.ID, on path, visit func(k link, shares [2]int)) {
	for region, source := range on {
		switch source {
		case nowhere:
		case fromOrigin:
			visit(l.direct[region], l.shares(p, source))
			visit(l.egress, l.shares(p, source))
		default:
			visit(l.onward[source][region], l.shares(p, source))
		}
	}
}

// add puts a partition on a path, or with a count of -1 takes it off.
func (l *loads) add(p partition.ID, on path, count int64) {
	l.uses(p, on, func(k link, shares [2]int) { k.add(shares, count) })
}

// cost is what putting a partition on a path would add.
func (l *loads) cost(p partition.ID, on path) (cost int64) {
	l.uses(p, on, func(k link, shares [2]int) { cost += k.rise(shares) })
	return cost
}

// through returns the cheapest path that enters at the given regions, and at any that none of those can reach.
func (l *loads) through(p partition.ID, entries []int) path {
	through := make(path, len(l.Regions))
	for region := range through {
		through[region] = fromOrigin
		if slices.Contains(entries, region) {
			continue
		}
		least := int64(math.MaxInt64)
		for _, entry := range entries {
			k := l.onward[entry][region]
			if cost := k.rise(l.shares(p, entry)); k.price > 0 && cost < least {
				through[region], least = entry, cost
			}
		}
	}
	return through
}

// cheapest finds a good path: the best single entry, and then each further entry that lowers the cost.
func (l *loads) cheapest(p partition.ID) (best path, least int64) {
	least = math.MaxInt64
	for entries := []int{}; ; {
		added := -1
		for region := range l.Regions {
			through := l.through(p, append(entries, region))
			if cost := l.cost(p, through); cost < least {
				best, least, added = through, cost, region
			}
		}
		if added < 0 {
			return best, least
		}
		entries = append(entries, added)
	}
}
