package group

import (
	"fmt"
	"slices"
	"time"
)

// Status is one node's view of one group.
type Status struct {
	Group int
	// Seated says that the node has a seat, whether or not it can fill it yet.
	Seated bool
	// Voting says that the node's member counts in quorums.
	Voting              bool
	Leading             bool
	Term, Applied, Last uint64
	// Follows names the node that the member takes to be its leader, if any.
	Follows string
	// Members lists the seats, such as "origin-1" or "origin-2 (learner)".
	Members []string
	Voters  int
	// Incoming names the node that is being sent a copy, to take over a seat.
	Incoming string
	// Behind names, on a leader, the voters that are up and have lagged for over ten seconds. Their copies are not current.
	Behind []string
	// Waiting says why the node cannot play its part, and what to do. It is empty if it can.
	Waiting string
	// Unverified says that the member awaits a comparison of the rows that it loaded. It votes, but could feed no region.
	Unverified bool
	// Unchecked says that the other members are about to vouch for the log, and that this one does not yet; see checked.go.
	Unchecked bool
	// Uninformed says that the node knows of no seat for itself, and has yet to hear that from the group.
	Uninformed bool
	// Comparing says that the members' rows are being compared, or are about to be.
	Comparing bool
	// Outvoted counts the times that the node gave up rows which were damaged, or differed from the
	// other two members'. Disputed says that rows differ with no majority. Divergence tells of either in words.
	Outvoted   uint64
	Disputed   bool
	Divergence string
}

// Unready says why the group cannot yet spare another node, or is empty. Were the other two restarted
// while this member is unverified, none would be left that may feed a region.
func (s Status) Unready() string {
	switch {
	case s.Waiting != "":
		return s.Waiting
	case s.Uninformed:
		return "it does not know yet whether it has a seat, and only a group with a leader can say: see `freshet status`"
	case s.Unverified:
		return "it is comparing the rows that it loaded with the other members'"
	case s.Unchecked:
		return "it has yet to hear from the other members that they have kept running"
	}
	return ""
}

// Seats reports whether a node has a seat, as a voter or as a learner.
func (s Status) Seats(node string) bool {
	return node != "" && node == s.Incoming || slices.Contains(s.Members, node) || slices.Contains(s.Members, node+learnerSuffix)
}

const learnerSuffix = " (learner)"

// Status describes every group.
func (n *Node) Status(now time.Duration) []Status {
	all := make([]Status, len(n.groups))
	for i, g := range n.groups {
		s := Status{Group: i, Seated: g.known.seatOf(g.name()) >= 0, Members: g.known.describe(), Voters: g.known.voters(), Waiting: g.waiting}
		s.Outvoted, s.Disputed, s.Divergence = g.outvoted+g.reloads, g.disagreeing != nil, g.divergence(now)
		if g.busy != "" {
			s.Waiting = g.busy
		}
		if m := g.member; m != nil {
			self, _ := m.membership.find(m.id)
			s.Voting, s.Leading = m.admission == admitted && self.Voter && !g.differsFromLeader(now), m.leadership != nil
			s.Term, s.Applied, s.Last = m.hard.Term, m.handed.Index, m.last.Index
			if m.leader != 0 && !s.Leading {
				s.Follows, _ = m.nodeOf(m.leader)
			}
			if s.Leading {
				s.Behind = m.leadership.behind(now)
			}
			s.Unverified = m.rowCheck.loaded && m.disagreeing == nil
			s.Unchecked = g.awaitsCheck(now)
			s.Comparing = s.Leading && (g.auditWanted || g.condition.Digesting)
			if s.Waiting == "" {
				s.Waiting = m.hindrance(now)
			}
		}
		s.Incoming = g.known.incoming().Node
		if g.isIncoming() { // the group does not count on it yet, so it holds nothing up
			s.Seated, s.Unverified, s.Unchecked, s.Waiting = false, false, false, ""
		}
		s.Uninformed = !s.Seated && !g.informed
		all[i] = s
	}
	return all
}

// Terms returns the term of each group that this node leads. A lone voter is left out. It can acknowledge
// nothing, and its term may be higher than that of a leader which can, on the other side of a cut.
func (n *Node) Terms() map[uint32]uint64 {
	terms := map[uint32]uint64{}
	for _, g := range n.groups {
		if m := g.member; n.err == nil && m != nil && m.leadership != nil && m.membership.voters() > 1 {
			terms[uint32(g.number)] = m.leadership.term
		}
	}
	return terms
}

// hindrance says what holds up a member that has been admitted.
func (m *member) hindrance(now time.Duration) string {
	var down, empty []string
	able := 0 // voters that are up with their data
	for _, s := range m.known.Seats {
		switch {
		case !s.Voter:
		case s.Node == m.name() || m.seated(now, s.Node):
			able++
		case !m.up(now, s.Node):
			down = append(down, s.Node)
		default:
			empty = append(empty, s.Node)
		}
	}
	switch {
	case m.phase == fetching:
		return "it is fetching a snapshot"
	case m.phase == reloading:
		return "it is loading its checkpoint again"
	case m.membership.voters() < 2:
		return "the group has one voter, and takes no publishes until a second has caught up"
	case m.leader != 0:
		return m.catchingUp()
	case len(m.differing(now)) > 0:
		return differsFrom(m.differing(now))
	case len(down) > 0:
		return fmt.Sprintf("there is no leader, and no answer from %s: start what is down, or if it is gone for good see `freshet override`", list(down))
	case able < 2:
		return fmt.Sprintf("there is no leader, and the data of %s is lost: restore a disk, or see `freshet override`", list(empty))
	}
	return "the group is electing a leader"
}

// catchingUp says why a member that has a leader cannot yet stand in for another. An operator stops the next
// node once this one is ready, and the group then needs this member's vote, and its acknowledgement of every new entry.
func (m *member) catchingUp() string {
	if self, _ := m.membership.find(m.id); !self.Voter {
		return "it is catching up as a learner"
	}
	if m.admission == silent || m.last.compare(m.floor) < 0 || m.confirmations.currentAsOf == 0 {
		return "it is catching up with its leader"
	}
	return ""
}

func (r membership) describe() (members []string) {
	for _, s := range r.Seats[:seats] {
		switch {
		case s.Voter:
			members = append(members, s.Node)
		case s.Node != "":
			members = append(members, s.Node+learnerSuffix)
		}
	}
	return members
}
