package seating

// copiesAtOnce is how many groups a node may be sending, and how many it may be receiving. A copy
// spends part of its time waiting for a comparison, so a second keeps the network and the disk at work.
const copiesAtOnce = 2

// Position is how far a group has got on its way to a target.
type Position struct {
	Seats Seats
	// Incoming is the node that is being sent a copy, if any, and Outgoing the one whose seat it will take.
	Incoming, Outgoing string
}

// Outcome returns the seats as they will be when the copy that is under way is done.
func (p Position) Outcome() Seats {
	for seat, node := range p.Seats {
		if node == p.Outgoing {
			p.Seats[seat] = p.Incoming
		}
	}
	return p.Seats
}

// NextIncoming returns the node that a group is copied to next, or "" if it needs no more copies.
// The leader comes first, so that it can take over before the old leader has to go.
func NextIncoming(current, target Seats) string {
	for _, node := range target {
		if !current.Has(node) {
			return node
		}
	}
	return ""
}

// MayCopy says which groups may begin their next copy now.
//
// A node that both gains and loses groups may be one above its final count, which bounds its memory.
// Only if every copy that is left would pass that limit does one go ahead regardless.
func MayCopy(positions []Position, targets []Seats) []bool {
	sending, receiving, surplus := map[string]int{}, map[string]int{}, map[string]int{}
	begin := func(p Position, incoming string) {
		sending[p.Seats[0]]++
		receiving[incoming]++
		surplus[incoming]++
	}
	for group, p := range positions {
		for seat := range Size {
			surplus[p.Seats[seat]]++
			surplus[targets[group][seat]]--
		}
		if p.Incoming != "" {
			begin(p, p.Incoming)
		}
	}
	may := make([]bool, len(positions))
	heldBack := -1
	for group, p := range positions {
		incoming := NextIncoming(p.Seats, targets[group])
		if p.Incoming != "" || incoming == "" {
			continue
		}
		if surplus[incoming] > 0 || receiving[incoming] >= copiesAtOnce || sending[p.Seats[0]] >= copiesAtOnce {
			heldBack = group
			continue
		}
		may[group] = true
		begin(p, incoming)
	}
	if len(receiving) == 0 && heldBack >= 0 {
		may[heldBack] = true
	}
	return may
}

// Copies counts the copies that it takes to get from one placement of a group to another.
func Copies(current, target Seats) (count int) {
	for _, node := range target {
		if !current.Has(node) {
			count++
		}
	}
	return count
}
