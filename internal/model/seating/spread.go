package seating

import (
	"cmp"
	"slices"
)

// Spread returns where the groups should be, for seats and leaders to be even over some nodes, of which there must be Size or more.
// It keeps members where they are if it can, so it returns an even placement unchanged.
func Spread(current []Seats, nodes []string) []Seats {
	d := &draft{
		current: current, nodes: nodes,
		members: make([][]string, len(current)), held: map[string]int{}, shared: map[[2]string]int{},
	}
	for group, leader := range chooseLeaders(current, nodes) {
		d.add(group, leader)
		for _, node := range current[group] {
			if node != leader && slices.Contains(nodes, node) {
				d.add(group, node)
			}
		}
	}
	for group := range current {
		d.dropSurplus(group)
	}
	for group := range current {
		d.fill(group)
	}
	for d.evenOut() {
	}
	target := make([]Seats, len(current))
	for group, members := range d.members {
		target[group] = Seats(members)
	}
	return target
}

// chooseLeaders gives each bundle to the node that has most of it already, and returns each group's leader.
func chooseLeaders(current []Seats, nodes []string) []string {
	type match struct{ bundle, node, score int }
	var matches []match
	for bundle := range nodes {
		for node := range nodes {
			matches = append(matches, match{bundle: bundle, node: node})
		}
	}
	scores := [Size]int{3, 2, 2} // a seat saves a copy, and the first also saves a change of leader
	bundleOf := Bundles(len(current), len(nodes))
	for group, seats := range current {
		for seat, name := range seats {
			if node := slices.Index(nodes, name); node >= 0 {
				matches[bundleOf[group]*len(nodes)+node].score += scores[seat]
			}
		}
	}
	slices.SortStableFunc(matches, func(a, b match) int { return b.score - a.score })
	leaderOf := make([]string, len(nodes))
	for _, m := range matches {
		if leaderOf[m.bundle] == "" && !slices.Contains(leaderOf, nodes[m.node]) {
			leaderOf[m.bundle] = nodes[m.node]
		}
	}
	leaders := make([]string, len(current))
	for group, bundle := range bundleOf {
		leaders[group] = leaderOf[bundle]
	}
	return leaders
}

// draft is a placement that Spread is working on.
type draft struct {
	current []Seats
	nodes   []string
	// members has each group's leader, and then its followers.
	members [][]string
	// held counts each node's seats, and shared the groups that two nodes are both in.
	held   map[string]int
	shared map[[2]string]int
}

func pair(a, b string) [2]string { return [2]string{min(a, b), max(a, b)} }

func (d *draft) add(group int, node string) {
	for _, other := range d.members[group] {
		d.shared[pair(node, other)]++
	}
	d.members[group] = append(d.members[group], node)
	d.held[node]++
}

func (d *draft) remove(group int, node string) {
	d.members[group] = slices.DeleteFunc(d.members[group], func(member string) bool { return member == node })
	for _, other := range d.members[group] {
		d.shared[pair(node, other)]--
	}
	d.held[node]--
}

// overlap counts the seats that a node has beside a group's members, in all groups. The lower it is, the wider a failure is spread.
func (d *draft) overlap(group int, node string) (count int) {
	for _, other := range d.members[group] {
		count += d.shared[pair(node, other)]
	}
	return count
}

// byBurden orders nodes by how little they should be in a group.
func (d *draft) byBurden(group int) func(a, b string) int {
	return func(a, b string) int { return cmp.Or(d.held[a]-d.held[b], d.overlap(group, a)-d.overlap(group, b)) }
}

// dropSurplus makes room for a leader that is new to its group.
func (d *draft) dropSurplus(group int) {
	if len(d.members[group]) > Size {
		d.remove(group, slices.MaxFunc(d.members[group][1:], d.byBurden(group)))
	}
}

// fill replaces the members that are not on the nodes.
func (d *draft) fill(group int) {
	for len(d.members[group]) < Size {
		outside := slices.DeleteFunc(slices.Clone(d.nodes), func(node string) bool { return slices.Contains(d.members[group], node) })
		d.add(group, slices.MinFunc(outside, d.byBurden(group)))
	}
}

// shift passes a follower's seat from one node to another.
type shift struct {
	group    int
	from, to string
	// gap is how many more seats from has. copies and overlap are what the shift adds to the copying, and to the overlap.
	gap, copies, overlap int
}

// evenOut makes the best shift to a node that has at least two seats fewer, and reports whether there was one.
func (d *draft) evenOut() bool {
	var shifts []shift
	for group, members := range d.members {
		for _, from := range members[1:] {
			for _, to := range d.nodes {
				gap := d.held[from] - d.held[to]
				if gap < 2 || slices.Contains(members, to) {
					continue
				}
				shifts = append(shifts, shift{
					group: group, from: from, to: to, gap: gap,
					copies:  d.copiesFor(group, to) - d.copiesFor(group, from),
					overlap: d.overlap(group, to) - d.shared[pair(from, to)] - d.overlap(group, from),
				})
			}
		}
	}
	if len(shifts) == 0 {
		return false
	}
	best := slices.MinFunc(shifts, func(a, b shift) int { return cmp.Or(b.gap-a.gap, a.copies-b.copies, a.overlap-b.overlap) })
	d.remove(best.group, best.from)
	d.add(best.group, best.to)
	return true
}

// copiesFor is 1 if a group would have to be copied to a node, and otherwise 0.
func (d *draft) copiesFor(group int, node string) int {
	if d.current[group].Has(node) {
		return 0
	}
	return 1
}
