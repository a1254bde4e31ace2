package plan

import "math"

// These are the most that have been measured to work. docs/sizing.md has the runs.
const (
	groupRowsPerSecond, groupBytes = 50_000, 7e9
	shardRowsPerSecond, shardBytes = 770_000, 125e9
	// Every batch is split over all groups, so room to grow is bought only up to cheapGroups.
	growth, cheapGroups = 4, 96
	mostPartitions      = 4080
)

// Shape is how a model is divided. Its groups and partitions can never change, but its shards can.
type Shape struct{ Groups, Partitions, Shards int }

// Shape takes a valid model. It returns false if no cluster has enough partitions for it.
//
// Invariant: Groups and Shards divide Partitions, so that groups are equal, and so are shards.
func (m Model) Shape() (Shape, bool) {
	rate := m.rowsPerSecond()
	needed := max(rate/groupRowsPerSecond, m.Bytes/groupBytes)
	if needed > mostPartitions {
		return Shape{}, false
	}
	var s Shape
	switch groups := int(math.Ceil(max(needed, min(growth*needed, cheapGroups)))); {
	case groups <= 6:
		s.Groups = 6
	case groups <= 12:
		s.Groups = 12
	default:
		s.Groups = (groups + 23) / 24 * 24
	}
	s.Partitions = max(s.Groups, 24)
	s.Shards = int(math.Ceil(max(rate/shardRowsPerSecond, m.Bytes/shardBytes)))
	for s.Partitions%s.Shards != 0 {
		s.Shards++
	}
	return s, true
}

// rowsPerSecond is how many rows trainers publish, if they do so once a second.
func (m Model) rowsPerSecond() (rate float64) {
	for _, b := range m.bands() {
		rate += m.rows() * b.share * b.publishes()
	}
	return rate
}
