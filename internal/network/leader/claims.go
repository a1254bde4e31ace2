package leader

import "google.golang.org/grpc"

// Every node announces each change of a leader that it reaches. To look at all nodes for each of those would cost the square
// of their number. So the highest claims are kept, and all nodes are looked at only when the holder of one withdraws it.

// claim is a term that a node has announced for a group. The zero value is none.
type claim struct {
	address    string
	connection *grpc.ClientConn
	term       uint64
}

// beats prefers the lower address among equal terms, so that the same node is taken each time.
func (c claim) beats(other claim) bool {
	return c.term > other.term || c.term == other.term && c.address < other.address
}

// claims are the highest to lead one group, and to reach its leader.
type claims struct{ led, reached claim }

// about returns what a node says of a group. A node that is out of reach is nil, and claims nothing.
func (a *announcement) about(address string, group int) (own claims) {
	if a == nil {
		return own
	}
	if term := a.terms[uint32(group)]; term > 0 {
		own.led = claim{address, a.connection, term}
	}
	if term := a.reached[uint32(group)]; term > 0 {
		own.reached = claim{address, a.connection, term}
	}
	return own
}

// raise takes those of a node's claims that are higher.
func (c *claims) raise(own claims) {
	if own.led.beats(c.led) {
		c.led = own.led
	}
	if own.reached.beats(c.reached) {
		c.reached = own.reached
	}
}

// claimsTo returns a group's highest claims, which are kept up to date from then on. The lock is held.
func (f *Finder) claimsTo(group int) *claims {
	if f.claims[group] == nil {
		f.claims[group] = new(f.survey(group))
	}
	return f.claims[group]
}

func (f *Finder) survey(group int) (highest claims) {
	for address, node := range f.nodes {
		highest.raise(node.about(address, group))
	}
	return highest
}

// weighClaims takes in a node's new announcement, and returns the groups whose highest claims it has changed. The lock is held.
func (f *Finder) weighClaims(address string) (changed []int) {
	node := f.nodes[address]
	withdraws := func(held, own claim) bool { return held.address == address && own != held && own.term <= held.term }
	for group, highest := range f.claims {
		before, own := *highest, node.about(address, group)
		if withdraws(before.led, own.led) || withdraws(before.reached, own.reached) {
			*highest = f.survey(group)
		} else {
			highest.raise(own)
		}
		if *highest != before {
			changed = append(changed, group)
		}
	}
	return changed
}
