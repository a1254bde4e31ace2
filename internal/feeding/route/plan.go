// Package route decides which site a region takes each partition from.
//
// Where regions have links to each other, a partition enters one region from
// the origin and is passed on from there, so that a region is fed through all
// of its links. A [Plan] spreads the partitions over the links by their budgets.
// It is integer arithmetic on the configuration, so all relays work out the same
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

// NewPlan places each partition in turn on the path that adds least to the links' loads.
func NewPlan(topology Topology) *Plan {
	plan := &Plan{topology: topology, paths: make([]path, topology.Partitions), ranks: make([][]int, topology.Partitions)}
	loads := newLoads(topology)
	for round, moved := 0, true; moved && round < rounds; round++ {
		moved = false
		for _, p := range topology.byGroup() {
			old := plan.paths[p]
			loads.add(p, old, -1)
			if best, cost := loads.cheapest(p); old == nil || cost < loads.cost(p, old) {
				plan.paths[p], moved = best, true
			}
			loads.add(p, plan.paths[p], 1)
		}
	}
	plan.rank()
	return plan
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
