// Package route decides which site a region takes each partition from.
//
// Where regions have links to each other, a partition enters one region from
// the origin and is passed on from there, so that a region is fed through all
// of its links. A [Plan] spreads the partitions over the links by their budgets.
// It depends only on the configuration, so all relays work out the same
// one without talking. [Plan.Choose] then follows it as far as the sites that are
// offering a partition allow.
//
// No promise rests on a route: rows merge whoever sends them, and a frontier's
// age is proved hop by hop.
package route

import (
	"math"
	"slices"
	"time"

	"github.com/larkfeed/freshet/internal/model/partition"
)

// Topology is all that a plan depends on. The origin has a link to every region.
type Topology struct {
	Partitions, Groups int
	Target             time.Duration // for staleness

	Origin  string
	Nodes   int     // of the origin
	Egress  float64 // bits a second out of the origin's site; zero for no limit
	Regions []Region
}

// Region is a serving site.
type Region struct {
	Name   string
	Relays int
	// Preferred has, for each partition, which of the relays usually imports it.
	// If it is nil, none of them has a shard, and partition.ID.Relays says which.
	Preferred []int
	// Shards is how many sets of relays it has, each of which pools its shares of a link.
	// ShardOf has the set that imports each partition. If it is nil, the relays are all one set.
	Shards  int
	ShardOf []int
	// Inbound is the bits a second of each link into it, by the site at the other end.
	Inbound map[string]float64
}

// Plan is where every partition travels when nothing has failed. It never changes once made.
type Plan struct {
	topology Topology
	paths    []path // by partition
	// ranks is, for each partition, the order in which regions take it from the
	// origin: those planned to, and then those that stand in for them.
	ranks [][]int
	// reenters is by region; see reentry.go.
	reenters []bool
}

// path says where each region, by index, takes one partition from.
// Invariant: a region that is another's source has fromOrigin as its own.
type path []int

const (
	fromOrigin = -1
	nowhere    = -2 // the region is lost
)

// rounds bounds the passes that improve on the first placement.
const rounds = 8

// NewPlan spreads the partitions over the links.
func NewPlan(topology Topology) *Plan {
	cheapest := &Plan{topology: topology, paths: cheapestPaths(topology)}
	plan := cheapest.rebalanced()
	plan.rank()
	plan.findReentries()
	return plan
}

// cheapestPaths places each partition in turn on the path that adds least to the links' loads.
func cheapestPaths(topology Topology) []path {
	plan := &Plan{topology: topology, paths: make([]path, topology.Partitions)}
	if topology.sharded() {
		// Evening out the links and the shards at once ends in plans that no single move or swap improves, and yet are uneven.
		plan.improve(topology.withDedicatedPairs())
	}
	plan.improve(topology)
	return plan.paths
}

// improve places the partitions that have no path yet, and moves any that would cost less on another.
func (plan *Plan) improve(topology Topology) {
	loads := newLoads(topology)
	for p, planned := range plan.paths {
		loads.add(partition.ID(p), planned, 1)
	}
	for round, moved := 0, true; moved && round < rounds; round++ {
		moved = topology.sharded() && plan.swapPaths(loads)
		for _, p := range topology.byGroup() {
			old := plan.paths[p]
			loads.add(p, old, -1)
			if best, cost := loads.cheapest(p); old == nil || cost < loads.cost(p, old) {
				plan.paths[p], moved = best, true
			}
			loads.add(p, plan.paths[p], 1)
		}
	}
}

// withDedicatedPairs returns the topology as it would be if each region had two relays without shards.
func (t Topology) withDedicatedPairs() Topology {
	t.Regions = slices.Clone(t.Regions)
	for i, region := range t.Regions {
		t.Regions[i] = Region{Name: region.Name, Inbound: region.Inbound, Relays: 2}
	}
	return t
}

// sharded reports whether the relays of some region are in several shards.
func (t Topology) sharded() bool {
	return slices.ContainsFunc(t.Regions, func(region Region) bool { return region.Shards > 1 })
}

// swapPaths lets two partitions of a group exchange paths wherever that lowers the cost, and reports whether any did.
// It evens out a region's shards. Moving one partition alone cannot, since that would unbalance the links from the origin.
func (plan *Plan) swapPaths(loads *loads) (swapped bool) {
	t := plan.topology
	// costOf is what two partitions would add on two paths.
	costOf := func(p, q partition.ID, first, second path) int64 {
		cost := loads.cost(p, first)
		loads.add(p, first, 1)
		cost += loads.cost(q, second)
		loads.add(p, first, -1)
		return cost
	}
	order := t.byGroup()
	for i, p := range order {
		for _, q := range order[i+1:] {
			if q.Group(t.Groups) != p.Group(t.Groups) {
				break
			}
			if slices.Equal(plan.paths[p], plan.paths[q]) {
				continue
			}
			loads.add(p, plan.paths[p], -1)
			loads.add(q, plan.paths[q], -1)
			if costOf(p, q, plan.paths[q], plan.paths[p]) < costOf(p, q, plan.paths[p], plan.paths[q]) {
				plan.paths[p], plan.paths[q], swapped = plan.paths[q], plan.paths[p], true
			}
			loads.add(p, plan.paths[p], 1)
			loads.add(q, plan.paths[q], 1)
		}
	}
	return swapped
}

// byGroup orders the partitions so that a group is spread out while it has a free choice.
func (t Topology) byGroup() []partition.ID {
	all := partition.All(t.Partitions)
	slices.SortStableFunc(all, func(a, b partition.ID) int { return a.Group(t.Groups) - b.Group(t.Groups) })
	return all
}

// rank picks each partition's first stand-in so that a lost region's partitions
// spread over the others. Further stand-ins follow in the order of the configuration.
func (plan *Plan) rank() {
	plan.ranks = make([][]int, plan.topology.Partitions)
	regions := len(plan.topology.Regions)
	for lost := range regions {
		loads := newLoads(plan.topology)
		for p, planned := range plan.paths {
			loads.add(partition.ID(p), planned, 1)
		}
		for _, p := range plan.topology.byGroup() {
			if slices.Index(plan.paths[p], fromOrigin) != lost {
				continue
			}
			var direct, others []int
			for i := range regions {
				if r := (lost + i) % regions; plan.paths[p][r] == fromOrigin {
					direct = append(direct, r)
				} else {
					others = append(others, r)
				}
			}
			first := loads.standIn(p, lost, others)
			plan.ranks[p] = slices.Concat(direct, others[first:], others[:first])
		}
	}
}

// standIn returns which of the candidates can best take over from a lost region, and loads it.
func (l *loads) standIn(p partition.ID, lost int, candidates []int) (best int) {
	var bestPath path
	least := int64(math.MaxInt64)
	for i, r := range candidates {
		through := l.through(p, []int{r})
		through[lost] = nowhere
		if cost := l.cost(p, through); cost < least {
			best, bestPath, least = i, through, cost
		}
	}
	l.add(p, bestPath, 1)
	return best
}
