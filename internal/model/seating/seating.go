// Package seating decides which origin nodes hold each Raft group, and which of them leads it.
// It is arithmetic on names and counts, so every node that asks gets the same answer.
package seating

import (
	"math"
	"slices"
)

// Size is the number of voting members of a group.
const Size = 3

// Seats names the nodes of one group. The first leads whenever it can.
type Seats [Size]string

// Has reports whether a node is one of them.
func (s Seats) Has(node string) bool { return slices.Contains(s[:], node) }

// Bundles divides the groups into one bundle for each node, and returns each group's bundle.
// One node leads all the groups of a bundle, and bundles differ in size by at most one.
//
// A leader has only its groups' share of each link, so relays plan routes that load each bundle's shares evenly.
// They can do that from the two counts alone, without knowing which node has which bundle.
//
// With one more node, only the groups of the new bundle change hands. From 24 nodes to 25
// that is one group in 25, where group % nodes would change 24 in 25.
func Bundles(groups, nodes int) []int {
	bundleOf := make([]int, groups)
	sizes := make([]int, nodes)
	for group := range bundleOf {
		bundleOf[group] = group % min(nodes, Size)
		sizes[bundleOf[group]]++
	}
	for added := Size; added < nodes; added++ {
		count := added + 1
		for range groups / count {
			// Of the groups in the largest bundles, take the one that is nearest to group % count == added.
			largest, taken := slices.Max(sizes), -1
			for group, bundle := range bundleOf {
				if sizes[bundle] == largest && (taken < 0 || (group+1)%count < (taken+1)%count) {
					taken = group
				}
			}
			sizes[bundleOf[taken]]--
			sizes[added]++
			bundleOf[taken] = added
		}
	}
	return bundleOf
}

// Founding places the groups of a new cluster. Think of the nodes as a ring. The first group of every bundle has its
// followers at the same two distances from its leader, the second at two others, and so on. So all nodes hold as many groups,
// and when one dies its groups fall on many others.
func Founding(groups int, nodes []string) []Seats {
	all := make([]Seats, groups)
	var rounds [][Size]int
	placed, gapUses := make([]int, len(nodes)), make([]int, len(nodes))
	for group, leader := range Bundles(groups, len(nodes)) {
		if placed[leader] == len(rounds) {
			rounds = append(rounds, takeDistances(gapUses))
		}
		for seat, distance := range rounds[placed[leader]] {
			all[group][seat] = nodes[(leader+distance)%len(nodes)]
		}
		placed[leader]++
	}
	return all
}

// takeDistances returns the distances around the ring whose three gaps have been used least, and counts those as used.
func takeDistances(gapUses []int) (best [Size]int) {
	least := math.MaxInt
	for near := 1; near < len(gapUses); near++ {
		for far := near + 1; far < len(gapUses); far++ {
			if uses := gapUses[near] + gapUses[far] + gapUses[far-near]; uses < least {
				least = uses
				best = [Size]int{0, near, far}
			}
		}
	}
	for _, gap := range []int{best[1], best[2], best[2] - best[1]} {
		gapUses[gap]++
		gapUses[len(gapUses)-gap]++ // the same two nodes, the other way round
	}
	return best
}
