package placement

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/larkfeed/freshet/internal/model/partition"
)

// sharded returns so many relays for each of so many shards. They are named like "1/4b".
func sharded(shards, each int) (list List) {
	for index := range shards {
		for i := range each {
			shard := partition.Shard{Index: index, Count: shards}
			list = append(list, Relay{Name: fmt.Sprintf("%s%c", shard, 'a'+i), Shard: shard})
		}
	}
	return list
}

func spread(counts map[string]int, among List) int {
	var all []int
	for _, relay := range among {
		all = append(all, counts[relay.Name])
	}
	return slices.Max(all) - slices.Min(all)
}

func TestTheRelaysOfAShardImportEqualPartsOfItAndOfEachGroup(t *testing.T) {
	for _, shape := range []partition.Shape{{Partitions: 24, Groups: 6}, {Partitions: 48, Groups: 2}, {Partitions: 97, Groups: 5}} {
		for _, shards := range []int{1, 2, 5, 24} {
			for each := 2; each <= 4; each++ {
				checkEven(t, shape, sharded(shards, each))
			}
		}
	}
}

func checkEven(t *testing.T, shape partition.Shape, list List) {
	holders := list.Holders(shape)
	for _, set := range list.sets() {
		whole, byGroup := map[string]int{}, map[int]map[string]int{}
		for _, p := range set[0].Shard.Partitions(shape.Partitions) {
			if got := slices.Sorted(slices.Values(holders[p].Names())); !slices.Equal(got, set.Names()) {
				t.Fatalf("%v: partition %d is on %v, not %v", shape, p, got, set.Names())
			}
			preferred, group := holders[p][0].Name, p.Group(shape.Groups)
			if next := holders[p][1].Name; list.Predecessors()[next] != preferred {
				t.Errorf("%v: %s takes partition %d over from %s, but is not its successor", shape, next, p, preferred)
			}
			if byGroup[group] == nil {
				byGroup[group] = map[string]int{}
			}
			whole[preferred]++
			byGroup[group][preferred]++
		}
		for _, counts := range append(slices.Collect(maps.Values(byGroup)), whole) {
			if spread(counts, set) > 1 {
				t.Errorf("%v: %v import %v", shape, set.Names(), counts)
			}
		}
	}
}

func TestRelaysForNewShardsComeAfterTheOld(t *testing.T) {
	shape := partition.Shape{Partitions: 6, Groups: 3}
	old := List{{Name: "x"}, {Name: "y"}, {Name: "z"}}
	holders := slices.Concat(old, sharded(2, 2)).Holders(shape)
	for p, want := range map[int][]string{0: {"x", "y", "0/2a", "0/2b"}, 2: {"z", "x", "0/2a", "0/2b"}, 4: {"z", "x", "1/2b", "1/2a"}} {
		if got := holders[p].Names(); !slices.Equal(got, want) {
			t.Errorf("partition %d is on %v, not %v", p, got, want)
		}
	}
}
