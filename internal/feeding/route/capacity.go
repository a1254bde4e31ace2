package route

import "math"

// Capacity returns how many bits a second of changes the plan can bring to every region, if they are spread
// evenly over the partitions. The budget that is the first to fill decides it. With no region it is zero.
func (plan *Plan) Capacity() float64 {
	t := plan.topology
	capacity := math.Inf(1)
	holdTo := func(budget float64, partitions int) {
		capacity = min(capacity, budget*float64(t.Partitions)/float64(partitions))
	}
	var leavingOrigin int
	for to, region := range t.Regions {
		bySource := map[string]int{}
		for _, path := range plan.paths {
			if path[to] == fromOrigin {
				bySource[t.Origin]++
				leavingOrigin++
			} else {
				bySource[t.Regions[path[to]].Name]++
			}
		}
		for source, partitions := range bySource {
			holdTo(region.Inbound[source], partitions)
		}
	}
	if leavingOrigin == 0 {
		return 0
	}
	if t.Egress > 0 {
		holdTo(t.Egress, leavingOrigin)
	}
	return capacity
}
