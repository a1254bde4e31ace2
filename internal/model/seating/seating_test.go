package seating

import (
	"fmt"
	"maps"
	"slices"
	"testing"
)

func names(count int) (nodes []string) {
	for i := range count {
		nodes = append(nodes, fmt.Sprint("o", i))
	}
	return nodes
}

// checkEven also requires that each bundle has a leader of its own, which the routes rely on.
func checkEven(t *testing.T, placed []Seats, nodes []string) {
	t.Helper()
	held, led := map[string]int{}, map[string]int{}
	for _, node := range nodes {
		held[node], led[node] = 0, 0
	}
	bundleOf := Bundles(len(placed), len(nodes))
	for group, seats := range placed {
		led[seats[0]]++
		for seat, node := range seats {
			held[node]++
			if !slices.Contains(nodes, node) || slices.Contains(seats[:seat], node) {
				t.Fatalf("group %d is on %v, and the nodes are %v", group, seats, nodes)
			}
		}
		for other := range group {
			if (bundleOf[other] == bundleOf[group]) != (placed[other][0] == seats[0]) {
				t.Fatalf("the leaders of groups %d and %d do not follow their bundles: %v", other, group, placed)
			}
		}
	}
	for _, counts := range []map[string]int{held, led} {
		if all := slices.Collect(maps.Values(counts)); slices.Max(all)-slices.Min(all) > 1 {
			t.Fatalf("%d groups are uneven: seats %v, leaders %v", len(placed), held, led)
		}
	}
}

func TestEveryChangeOfSizeEndsEvenAndStaysSo(t *testing.T) {
	for _, groups := range []int{1, 3, 6, 7, 12, 48} {
		for from := 3; from <= 9; from++ {
			for to := 3; to <= 9; to++ {
				nodes := names(max(from, to))[max(from-to, 0):] // it is the first nodes that are drained
				placed := Spread(Founding(groups, names(from)), nodes)
				checkEven(t, placed, nodes)
				if again := Spread(placed, nodes); !slices.Equal(again, placed) {
					t.Fatalf("a second run changes %v to %v", placed, again)
				}
			}
		}
	}
}

func TestALargeClusterCopiesLittleAndStaysScattered(t *testing.T) {
	const groups = 96
	founded := Founding(groups, names(24))
	checkEven(t, founded, names(24))
	for _, change := range []struct {
		nodes      []string
		mostCopies int
	}{{names(24), 0}, {names(25), 12}, {names(48), 150}, {names(24)[1:], 24}} {
		placed := Spread(founded, change.nodes)
		checkEven(t, placed, change.nodes)
		copies, shared := 0, map[[2]string]int{}
		for group, seats := range placed {
			copies += Copies(founded[group], seats)
			for seat, node := range seats {
				shared[pair(node, seats[(seat+1)%Size])]++
			}
		}
		mostShared := slices.Max(slices.Collect(maps.Values(shared)))
		t.Logf("24 nodes to %d: %d copies, and two nodes share at most %d groups", len(change.nodes), copies, mostShared)
		if copies > change.mostCopies || mostShared > 3 {
			t.Errorf("want at most %d copies, and 3 groups", change.mostCopies)
		}
	}
}

func TestCopiesArePacedAndAllGetDone(t *testing.T) {
	founded := Founding(48, names(6))
	targets := Spread(founded, names(8)[1:])
	positions := make([]Position, len(founded))
	limit := map[string]int{}
	for group, seats := range founded {
		positions[group].Seats = seats
		for _, node := range targets[group] {
			limit[node]++
		}
	}
	for slices.Contains(MayCopy(positions, targets), true) {
		receiving, held := map[string]int{}, map[string]int{}
		for group, may := range MayCopy(positions, targets) {
			p := &positions[group]
			for _, node := range p.Seats {
				held[node]++
			}
			if may {
				incoming := NextIncoming(p.Seats, targets[group])
				receiving[incoming]++
				p.Seats[slices.IndexFunc(p.Seats[:], func(node string) bool { return !targets[group].Has(node) })] = incoming
			}
		}
		for node, count := range receiving {
			if count > copiesAtOnce || held[node]+count > limit[node]+1 {
				t.Fatalf("%s holds %d groups and receives %d, on its way to %d", node, held[node], count, limit[node])
			}
		}
	}
	for group, p := range positions {
		if Copies(p.Seats, targets[group]) > 0 {
			t.Errorf("group %d has stopped at %v, short of %v", group, p.Seats, targets[group])
		}
	}
}
