package route

import (
	"math"
	"slices"

	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/seating"
)

// loads counts the partitions that a plan has put on each link.
//
// The cost of a plan is the sum of load²/budget, which is least when loads are
// in proportion to budgets. The sum is over shares of links, not whole links,
// because a group's leader has only its groups' part of a link from the
// origin, and a shard's relays only their own parts of a link between regions.
type loads struct {
	Topology
	// bundleOf says which groups have the same leader; see seating.Bundles.
	bundleOf []int
	egress   link
	direct   []link   // by region
	onward   [][]link // by sending region, then receiving; with no price if there is none
}

// link is the load on each way of dividing one budget.
type link struct {
	price     int64 // in inverse proportion to the budget
	divisions []division
}

// division is one way of dividing a budget.
type division struct {
	loads []int64 // the partitions on each share
	// discount divides its cost. It is 1 unless the shares are not binding.
	discount int64
}

const (
	// unitPrice is that of the widest link. A price is capped so that costs cannot overflow.
	unitPrice = 1 << 10
	maxPrice  = 1 << 30
	// pooledDiscount is for the shares of a shard's relays. They sublease most of what they can spare
	// to each other, so evening them out is worth little, and not worth a second copy out of the origin.
	pooledDiscount = 8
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
			l.divisions = append(l.divisions, division{loads: make([]int64, count), discount: 1})
		}
		return l
	}
	l := &loads{Topology: t, bundleOf: seating.Bundles(t.Groups, t.Nodes), egress: newLink(t.Egress, t.Groups, t.Nodes)}
	for _, from := range t.Regions {
		l.direct = append(l.direct, newLink(from.Inbound[t.Origin], t.Groups, t.Nodes))
		var onward []link
		for _, to := range t.Regions {
			k := newLink(to.Inbound[from.Name], from.Relays, 1)
			if from.Shards > 1 {
				k = newLink(to.Inbound[from.Name], from.Relays, 1, from.Shards)
				k.divisions[0].discount = pooledDiscount
			}
			onward = append(onward, k)
		}
		l.onward = append(l.onward, onward)
	}
	return l
}

// shares says which share p uses in each of a link's divisions. From the
// origin those are its group and the node that usually leads that. From a
// region they are its preferred relay, the whole link for when that is down, and its shard if there are several.
func (l *loads) shares(p partition.ID, source int) [3]int {
	if source == fromOrigin {
		return [3]int{p.Group(l.Groups), l.bundleOf[p.Group(l.Groups)]}
	}
	region, shard := l.Regions[source], 0
	if region.ShardOf != nil {
		shard = region.ShardOf[p]
	}
	if region.Preferred != nil {
		return [3]int{region.Preferred[p], 0, shard}
	}
	return [3]int{p.Relays(l.Groups, region.Relays)[0], 0, shard}
}

// rise is what one more partition would add to the cost.
func (k link) rise(shares [3]int) (cost int64) {
	for i, division := range k.divisions {
		cost += k.price * int64(len(division.loads)) * (2*division.loads[shares[i]] + 1) / division.discount
	}
	return cost
}

func (k link) add(shares [3]int, count int64) {
	for i, division := range k.divisions {
		division.loads[shares[i]] += count
	}
}

// uses visits each budget that a partition on a path draws on.
func (l *loads) uses(p partition.ID, on path, visit func(k link, shares [3]int)) {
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
	l.uses(p, on, func(k link, shares [3]int) { k.add(shares, count) })
}

// cost is what putting a partition on a path would add.
func (l *loads) cost(p partition.ID, on path) (cost int64) {
	l.uses(p, on, func(k link, shares [3]int) { cost += k.rise(shares) })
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
