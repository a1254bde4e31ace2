package plan

import "math"

// These are the most that have been measured to work. docs/sizing.md has the runs.
const (
	groupRowsPerSecond, groupBytes = 50_000, 7e9
	shardRowsPerSecond, shardBytes = 770_000, 125e9
	// Every batch is split over all groups, so room to grow is bought only up to cheapGroups.
	growth, cheapGroups = 4, 96
)

// Sites is what a model is to run on.
type Sites struct {
	// Machine is the origin's kind.
	Machine Machine
	// Links is how many links feed each of the Regions.
	Regions, Links int
	// Shards is how many a region must have, or zero for as few as will do.
	Shards int
}

// Shape is how a model is divided. Its groups and partitions can never change, but its shards can.
type Shape struct{ Groups, Partitions, Shards int }

// Shape takes a valid model. Its result may have more partitions than any cluster can.
//
// Invariant: Groups divides Partitions, and so does Shards times the links. So groups are equal,
// and so are shards and their parts on each link. Each origin machine that is needed has at least three seats.
func (m Model) Shape(sites Sites) Shape {
	// No plan that can be run comes near this limit, which keeps the searches short.
	atLeast := func(count float64) int { return int(math.Ceil(min(count, 1e6))) }
	rate := m.rowsPerSecond()
	needed := max(rate/groupRowsPerSecond, m.Bytes/groupBytes)
	forCores, forMemory := m.machinesNeeded(sites)
	groups := atLeast(max(needed, min(growth*needed, cheapGroups), forCores, forMemory))
	switch {
	case groups <= 6:
		groups = 6
	case groups <= 12:
		groups = 12
	default:
		groups = roundUp(groups, 24)
	}
	shards, unit := sites.Shards, sites.Links*sites.Shards
	if shards == 0 {
		shards, unit = atLeast(max(rate/shardRowsPerSecond, m.Bytes/shardBytes)), sites.Links
	}
	step := unit
	for step%6 != 0 {
		step += unit
	}
	partitions := roundUp(max(groups, 24, shards*sites.Links), step)
	return Shape{Groups: leastDivisor(partitions, groups), Partitions: partitions, Shards: leastDivisor(partitions/sites.Links, shards)}
}

func roundUp(number, step int) int { return (number + step - 1) / step * step }

// leastDivisor returns the first divisor of a number from some least one on, which must not exceed the number.
func leastDivisor(number, least int) int {
	quotient := number / least
	for number%quotient != 0 {
		quotient--
	}
	return number / quotient
}

// rowsPerSecond is how many rows trainers publish, if they do so once a second.
func (m Model) rowsPerSecond() (rate float64) {
	for _, b := range m.bands() {
		rate += m.rows() * b.share * b.publishes()
	}
	return rate
}
