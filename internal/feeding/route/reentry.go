package route

import "slices"

// While a region is away, its neighbours stand in for it: they take its partitions from the origin. If it caught up on those from the
// origin too, they would leave twice, and a full egress has no room for that. It would get what the serving regions leave, and never catch up.
//
// Its neighbours' links may be too narrow for all partitions at once, and yet carry those few. It then *re-enters* in two stages.
// The stand-ins first send it only its own partitions. Those go back to the origin as they catch up, and leave the links to the rest.

// findReentries works out which regions need that, and can do it, at any load that the plan can carry.
func (plan *Plan) findReentries() {
	t, capacity := plan.topology, plan.Capacity()
	leavingOrigin := 0
	for r := range t.Regions {
		leavingOrigin += plan.partitionsInto(r)[t.Origin]
	}
	plan.reenters = make([]bool, len(t.Regions))
	for r := range t.Regions {
		passedOn := 0
		for _, path := range plan.paths {
			if slices.Contains(path, r) {
				passedOn++
			}
		}
		width := t.fromNeighbours(r)
		plan.reenters[r] = width < t.Egress && t.fillsAt(t.Egress, leavingOrigin+passedOn) < capacity && t.fillsAt(width, passedOn) >= capacity
	}
}

// fromNeighbours adds up the bits a second of the links from other regions into one.
func (t Topology) fromNeighbours(region int) (sum float64) {
	for _, neighbour := range t.Regions {
		sum += t.Regions[region].Inbound[neighbour.Name]
	}
	return sum
}

// isReentering reports whether the partition is in the first stage. A region that still serves keeps all its links at work instead.
func (c *chooser) isReentering() bool {
	underWay := c.CatchingUp && c.Source != "" && c.Source != c.Origin
	return c.reenters[c.self] && c.path[c.self] == fromOrigin && (c.PastBound || underWay)
}

// standsInFor returns the region that re-enters through this one, if this one takes the partition from some site, or "".
func (c *chooser) standsInFor(site string) string {
	if planned := c.path[c.self]; site == c.Origin && planned != fromOrigin && c.reenters[planned] {
		return c.Regions[planned].Name
	}
	return ""
}
