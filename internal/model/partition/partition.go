// Package partition says where a row lives. Every answer is arithmetic on the
// cluster's shape, so nodes and clients agree without asking each other.
package partition

import "github.com/larkfeed/freshet/internal/model/row"

// ID numbers a partition from zero. A partition is the unit of order,
// placement and routing.
type ID uint32

// Of returns the partition of a key, in a cluster of count partitions.
func Of(key row.Key, count int) ID { return ID(uint64(key) % uint64(count)) }

// Shape is what decides where a row lives. It is fixed for the life of a cluster.
type Shape struct{ Partitions, Groups int }

// GroupOf returns the Raft group that orders a key's changes.
func (s Shape) GroupOf(key row.Key) int { return Of(key, s.Partitions).Group(s.Groups) }

// PartOf returns the part of all partitions that some groups order. Groups differ in size unless their number divides that of the partitions.
func (s Shape) PartOf(groups []int) float64 {
	partitions := 0
	for _, group := range groups {
		partitions += (s.Partitions - group + s.Groups - 1) / s.Groups
	}
	return float64(partitions) / float64(s.Partitions)
}

// All lists the partitions of a cluster that has count of them.
func All(count int) []ID {
	all := make([]ID, count)
	for i := range all {
		all[i] = ID(i)
	}
	return all
}

// Group returns which of the origin's Raft groups orders p.
func (p ID) Group(groups int) int { return int(p) % groups }

// Relays returns which two of a region's relays without a shard hold p. The first is preferred
// for bringing p into the region. The choice is made within p's group, so that
// each group's partitions spread over the relays.
func (p ID) Relays(groups, relays int) [2]int {
	first := (int(p)/groups + p.Group(groups)) % relays
	return [2]int{first, (first + 1) % relays}
}
