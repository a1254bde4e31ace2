package route

import (
	"maps"
	"math"
	"slices"
)

// Capacity returns how many bits a second of changes the plan can bring to every region, if they are spread
// evenly over the partitions. The budget that is the first to fill decides it. With no region it is zero.
func (plan *Plan) Capacity() float64 {
	t := plan.topology
	if len(t.Regions) == 0 {
		return 0
	}
	capacity, leavingOrigin := math.Inf(1), 0
	for to, region := range t.Regions {
		bySource := plan.partitionsInto(to)
		for source, partitions := range bySource {
			capacity = min(capacity, t.fillsAt(region.Inbound[source], partitions))
		}
		leavingOrigin += bySource[t.Origin]
	}
	if t.Egress > 0 {
		capacity = min(capacity, t.fillsAt(t.Egress, leavingOrigin))
	}
	return capacity
}

// partitionsInto counts a region's partitions by the site that they come from.
func (plan *Plan) partitionsInto(region int) map[string]int {
	bySource := map[string]int{}
	for _, path := range plan.paths {
		if path[region] == fromOrigin {
			bySource[plan.topology.Origin]++
		} else {
			bySource[plan.topology.Regions[path[region]].Name]++
		}
	}
	return bySource
}

// fillsAt returns the bits a second of changes at which so many of the partitions fill a budget.
func (t Topology) fillsAt(budget float64, partitions int) float64 {
	return budget * float64(t.Partitions) / float64(partitions)
}

// The cheapest plan loads a region's links by their budgets only if each neighbour can pass on any partition at no further cost.
// Where links are missing, it would rather overfill one thin link than bring a partition into one more region.
// That link's region then falls behind, and refuses after a fault, while its other links have room.
//
// So such a plan is made again, as if its fullest links were narrower. See journal/bugs/261-healthy-hosts-of-a-mesh-refuse.md.
const (
	// In each of so many tries, the fullest links count as this part of what they did.
	rebalanceTries = 8
	narrowing      = 0.8
	// leastGain is how many times the capacity another plan must have. It sends more bytes in all, and divides them less evenly among senders.
	leastGain = 1.15
)

// rebalanced returns a plan with clearly more capacity, or else the same one. Neither has ranks yet.
func (plan *Plan) rebalanced() *Plan {
	t := plan.topology
	best, toBeat := plan, plan.Capacity()*leastGain
	narrowed := t
	narrowed.Regions = slices.Clone(t.Regions)
	for i := range narrowed.Regions {
		narrowed.Regions[i].Inbound = maps.Clone(t.Regions[i].Inbound)
	}
	for try := 0; try < rebalanceTries && toBeat < t.mostCapacity(); try++ {
		plan.narrowFullest(narrowed)
		plan = &Plan{topology: t, paths: cheapestPaths(narrowed)}
		if capacity := plan.Capacity(); capacity > toBeat {
			best, toBeat = plan, capacity
		}
	}
	return best
}

// narrowFullest narrows, in another topology, the links that decide this plan's capacity.
func (plan *Plan) narrowFullest(narrowed Topology) {
	capacity := plan.Capacity()
	for to, region := range plan.topology.Regions {
		for source, partitions := range plan.partitionsInto(to) {
			if plan.topology.fillsAt(region.Inbound[source], partitions) == capacity {
				narrowed.Regions[to].Inbound[source] *= narrowing
			}
		}
	}
}

// mostCapacity is what no plan can pass: the egress, and the sum of the links into any one region.
func (t Topology) mostCapacity() float64 {
	most := t.Egress
	for _, region := range t.Regions {
		inbound := region.Inbound[t.Origin]
		for _, neighbour := range t.Regions {
			inbound += region.Inbound[neighbour.Name]
		}
		if most == 0 || inbound < most {
			most = inbound
		}
	}
	return most
}
