package group

// A move passes a seat from a healthy node to another, in three changes of the membership. Here D takes C's:
//
//	voters   learner
//	A B C    D, in the spare seat   D fetches a snapshot, catches up, and has its rows compared. This may take hours.
//	A B      D, in C's seat         C gives up its copy, once a voter has shown that it holds all of C's log.
//	A B D
//
// So there are never four voters, and the proofs of rejoin.go and checked.go keep their three. The price is the middle step, in which
// the group needs both A and B. It begins only while A, B and D are all keeping up, and it lasts for two commits.
//
// An operator begins a move, and whichever member leads carries it through.

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/larkfeed/freshet/internal/model/seating"
)

// Placement is where a group is, as its leader sees it.
type Placement struct {
	seating.Position
	// Waiting says what has yet to happen before the group has three voters, no incoming
	// member, and its leader in the first seat. It is empty if the group has all that.
	Waiting string
}

// Placement describes a group that this node leads.
func (n *Node) Placement(now time.Duration, group int) (Placement, error) {
	m, err := n.establishedLeader(group)
	if err != nil {
		return Placement{}, err
	}
	if m.leadership.leaseEnd <= now { // it may have been deposed, and the group may have moved since
		return Placement{}, ErrNotLeader
	}
	return Placement{Position: m.membership.position(), Waiting: m.leadership.unsettled(now)}, nil
}

// Move takes the next step toward a target, in a group that this node leads. Repeat it until Placement shows the target.
// Unless mayCopy is set it begins no new move. It calls off a move that does not lead to the target.
func (n *Node) Move(now time.Duration, group int, target seating.Seats, mayCopy bool) error {
	for i, node := range target {
		if !slices.Contains(n.options.Nodes, node) {
			return fmt.Errorf("%q is not in the origin.nodes of %s: add it to every copy of the configuration", node, n.options.Name)
		}
		if slices.Contains(target[:i], node) {
			return fmt.Errorf("%s cannot have two seats in one group", node)
		}
	}
	m, err := n.establishedLeader(group)
	if err != nil {
		return err
	}
	next := m.leadership.stepToward(now, target, mayCopy)
	if next == m.membership {
		return nil
	}
	next.Generation++
	err = m.leadership.changeMembership(next)
	m.drive(now)
	return err
}

// Relays is what a node knows of the relays. A relay calls only the origin nodes in its own file,
// so a seat moves only to a node that every registered relay is connected to. One that is away may return with any file.
type Relays struct {
	// Registered are those that the node's groups have ever fed.
	Registered []string
	// Strangers are the listed ones that are not connected to the node.
	Strangers []string
}

// SetRelays replaces what the node knows of the relays.
func (n *Node) SetRelays(relays Relays) { n.relays = relays }

func (r Relays) isRegistered(name string) bool { return slices.Contains(r.Registered, name) }

// stepToward returns the membership with one step taken, or as it is if there is none to take yet.
func (l *leadership) stepToward(now time.Duration, target seating.Seats, mayCopy bool) membership {
	next := l.member.membership
	if !target.Has(next.incoming().Node) {
		next = next.withoutMove()
	}
	if mayCopy && !next.moving() {
		next.Seats[spareSeat].Node = seating.NextIncoming(next.position().Seats, target)
	}
	if next.moving() {
		next.Outgoing = l.chooseOutgoing(now, target)
	}
	if next.isVoter(target[0]) {
		return next.withFirst(target[0])
	}
	// A leader does not remove itself, so another must lead until the target's leader has its seat.
	if next.Seats[0].Node == next.Outgoing {
		return next.withFirst(next.Seats[1].Node)
	}
	return next
}

// chooseOutgoing picks a node that is not in the target. One that is down goes first, since the other two must be up. The leader goes last.
func (l *leadership) chooseOutgoing(now time.Duration, target seating.Seats) (outgoing string) {
	m := l.member
	for _, s := range m.membership.Seats[:seats] {
		if target.Has(s.Node) {
			continue
		}
		if s.Node != m.name() && !m.up(now, s.Node) {
			return s.Node
		}
		outgoing = s.Node
	}
	return outgoing
}

// finishMove gives the incoming member its seat, once nothing holds that up. promote does the rest.
//
// It acts only as a heartbeat comes back from the other voter that stays. If that one were dead, the group would stop until
// it returned. At a tick, all that the leader knew of it could be a second old.
func (l *leadership) finishMove(now time.Duration, heardFrom string) {
	current := l.member.membership
	if !current.moving() || !current.isVoter(heardFrom) || heardFrom == current.Outgoing {
		return
	}
	if l.moveHeldUp(now) != "" {
		return
	}
	if l.keepsUp(current.incoming().ID) && l.keepsUp(current.Seats[current.seatOf(heardFrom)].ID) {
		next := current.withIncomingIn(current.seatOf(current.Outgoing))
		next.Generation++
		_ = l.changeMembership(next) // the next heartbeat will try again
	}
}

// moveHeldUp says why the group cannot do without its outgoing member yet, or is empty.
func (l *leadership) moveHeldUp(now time.Duration) string {
	m := l.member
	incoming := m.membership.incoming()
	switch a := m.answers[incoming.Node]; {
	case !m.up(now, incoming.Node):
		return fmt.Sprintf("waiting for %s to answer", incoming.Node)
	case a.ID != incoming.ID || a.Last.Index == 0:
		return fmt.Sprintf("%s is copying the rows", incoming.Node)
	case a.Unfit:
		return fmt.Sprintf("%s is sick", incoming.Node)
	case !l.isWarm(now, incoming):
		return fmt.Sprintf("%s is checking its rows, and catching up", incoming.Node)
	case slices.ContainsFunc(a.Strangers, m.node.relays.isRegistered):
		stranger := a.Strangers[slices.IndexFunc(a.Strangers, m.node.relays.isRegistered)]
		return fmt.Sprintf("some relays have not called %s, such as %s: add it to their files, and start or remove any that are down", incoming.Node, stranger)
	case a.Reach < m.condition.Reach:
		return fmt.Sprintf("some relays have not called %s: add it to their files", incoming.Node)
	}
	if !m.vouches() {
		return "the group has had a cold start, and waits for the relays"
	}
	for _, s := range m.membership.Seats[:seats] {
		if s.Node == m.membership.Outgoing || s.ID == m.id {
			continue
		}
		if !s.Voter || !l.isWarm(now, s) || m.answers[s.Node].Unchecked {
			return fmt.Sprintf("%s is down, sick or catching up, and the group cannot spare two members", s.Node)
		}
	}
	if m.membership.Outgoing == m.name() || m.leaving {
		return fmt.Sprintf("%s is passing on the lead", m.name())
	}
	// So at most one node that has lately led is without a seat, which FormerLeaders relies on.
	if m.election.succession.before(now, l.term, seats) > 1 {
		return "the group has only just changed leaders"
	}
	return ""
}

// isWarm reports whether a seat's member has just said that it could take over. Raft's own record of its progress
// is not enough: that still stands for a moment after the member has come back on an old disk.
func (l *leadership) isWarm(now time.Duration, s seat) bool {
	a, answered := l.member.answers[s.Node]
	return answered && now-a.AskedAt < 2*askIdly && a.ID == s.ID && a.Warm
}

// unsettled is Placement.Waiting.
func (l *leadership) unsettled(now time.Duration) string {
	m := l.member
	const changing = "its membership is changing"
	if m.membership.moving() {
		return cmp.Or(l.moveHeldUp(now), changing)
	}
	if len(m.pending) > 0 {
		return changing
	}
	for _, s := range m.membership.Seats[:seats] {
		if !s.Voter {
			return fmt.Sprintf("%s has yet to become a voter", s.Node)
		}
	}
	if first := m.membership.Seats[0].Node; first != m.name() {
		return fmt.Sprintf("%s has yet to take the lead", first)
	}
	return ""
}
