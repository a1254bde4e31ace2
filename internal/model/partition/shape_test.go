package partition

import "testing"

func TestAGroupsPartFollowsItsPartitions(t *testing.T) {
	for _, shape := range []Shape{{Partitions: 6, Groups: 5}, {Partitions: 24, Groups: 3}, {Partitions: 100, Groups: 7}} {
		counts := make([]int, shape.Groups)
		for _, p := range All(shape.Partitions) {
			counts[p.Group(shape.Groups)]++
		}
		for group, count := range counts {
			if got, want := shape.PartOf([]int{group}), float64(count)/float64(shape.Partitions); got != want {
				t.Errorf("in %+v group %d has the part %v, want %v", shape, group, got, want)
			}
		}
	}
}
