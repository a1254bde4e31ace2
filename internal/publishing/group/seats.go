package group

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"github.com/larkfeed/freshet/internal/publishing/wal"
)

// seekSeat is for a node without a member. An empty folder alone founds nothing: an operator must have
// asked for a new cluster, and every other node must have said that it holds nothing of the group, and lost nothing.
func (g *group) seekSeat() (waiting string) {
	r := g.presumedMembership()
	number := r.seatOf(g.name())
	if number < 0 {
		g.requestedID = 0
		return ""
	}
	fresh := !g.lost && g.known.Generation <= 1
	var missing []string
	for _, node := range g.node.options.Nodes {
		if a, ok := g.answers[node]; ok {
			fresh = fresh && !a.Lost && a.Last.Index <= founding.Index
		} else if node != g.name() {
			missing = append(missing, node)
		}
	}
	switch {
	case g.requestedID != 0 && r.Seats[number].ID == g.requestedID:
		if number == spareSeat {
			g.setCheck(unchecked) // it may have left and come back without ever hearing that it had no seat
		}
		g.log.Info("joining the group as a learner", "id", g.requestedID)
		g.seat(bootstrap{ID: g.requestedID, Membership: r}).admission = admitted // a new id has nothing to forget
		return ""
	case fresh && len(missing) == 0 && !g.node.options.MayFound:
		return "no origin node holds any of the group's data: mount the volumes of its members, and restart them"
	case fresh && len(missing) == 0:
		g.log.Info("founding the group", "members", r.describe())
		g.setCheck(checkedHere)
		g.onMachine(g.machine.Reset, nil)
		g.seat(bootstrap{ID: r.Seats[number].ID, Base: founding, Membership: r})
		return g.member.seekAdmission()
	case fresh:
		return fmt.Sprintf("its folder is empty, and only %s can say whether the group is new: start every origin node", list(missing))
	}
	if g.requestedID == 0 {
		g.requestedID = seats + 1 + g.node.options.Random.Uint64N(1<<52)
	}
	return "it holds none of the group's data, and needs the other two members to elect a leader and take it in: " +
		"start them, or if one has lost its data too see `freshet override`"
}

// SetMayFound says whether the cluster is new, so that groups without data may be founded.
func (n *Node) SetMayFound(may bool) { n.options.MayFound = may }

// MayFound returns what was last set.
func (n *Node) MayFound() bool { return n.options.MayFound }

// Founded reports whether every group is known to have had a leader.
func (n *Node) Founded() bool {
	for _, g := range n.groups {
		led := g.member != nil && g.member.last.Index > founding.Index
		for _, a := range g.answers {
			led = led || a.Last.Index > founding.Index
		}
		if !led {
			return false
		}
	}
	return true
}

// grantSeat puts a new id in a node's seat, as a learner.
func (l *leadership) grantSeat(node string, q *question) {
	if number := l.member.membership.seatOf(node); q.RequestedID != 0 && q.Seen == l.member.membership && number >= 0 {
		_ = l.reseat(number, seat{Node: node, ID: q.RequestedID}) // the node will ask again
	}
}

// promote makes a voter of a learner that has caught up.
func (l *leadership) promote() {
	for number, s := range l.member.membership.Seats[:seats] {
		if !s.Voter && s.ID != 0 && l.member.established() && l.keepsUp(s.ID) {
			s.Voter = true
			_ = l.reseat(number, s) // the next tick will try again
			return
		}
	}
}

func (l *leadership) reseat(number int, s seat) error {
	return l.changeMembership(l.member.membership.with(number, s))
}

func (l *leadership) changeMembership(next membership) error {
	m := l.member
	if next.voters() < min(2, m.membership.voters()) {
		return errors.New("it would be left with one voter: wait until its learner has caught up")
	}
	// If Raft is not ready for another change it turns this one into an empty entry.
	if len(m.pending) > 0 || m.raft.ProposeConfChange(next.asChange()) != nil {
		return fmt.Errorf("%w: its membership or its leader is changing", ErrBusy)
	}
	return nil
}

// Replace moves the seat of a node that is down to another node, in a group that
// this node leads. With no successor named it picks one that answers and has no seat. An incoming member comes before
// either, since it has a start. It returns ErrBusy until the change is committed, and nil once the dead node has no seat.
func (n *Node) Replace(now time.Duration, group int, dead, successor string) error {
	m, err := n.establishedLeader(group)
	if err != nil {
		return err
	}
	number := m.membership.seatOf(dead)
	switch {
	case number < 0:
		return nil
	case dead == m.name() || m.up(now, dead):
		return fmt.Errorf("%s answered in the last %v: stop it first", dead, absence)
	}
	next := m.membership
	if number == spareSeat || next.moving() && m.up(now, next.incoming().Node) {
		next = next.withIncomingIn(number) // which only calls the move off, if it is the incoming node that has died
	} else {
		next = next.withoutMove()
		next.Seats[number] = seat{}
		next.Seats[number].Node, err = m.chooseSuccessor(now, dead, successor)
		if err != nil {
			return err
		}
	}
	next.Generation++
	if err := m.leadership.changeMembership(next); err != nil {
		return err
	}
	m.drive(now)
	return fmt.Errorf("%w: the change is not yet committed", ErrBusy)
}

// chooseSuccessor returns a node that answers and has no seat. That is the wanted one, unless none is named or it has a seat already.
// A leader seldom hears from such nodes, so it asks them, and returns ErrBusy until they have had time to answer.
func (m *member) chooseSuccessor(now time.Duration, dead, wanted string) (string, error) {
	nodes := m.node.options.Nodes
	first := m.number % len(nodes)
	seated := m.membership.withoutMove()
	candidates := slices.DeleteFunc(slices.Concat(nodes[first:], nodes[:first]), func(node string) bool { return seated.seatOf(node) >= 0 })
	if slices.Contains(candidates, wanted) {
		candidates = []string{wanted}
	}
	if len(candidates) == 0 {
		return "", fmt.Errorf("every node already has a seat: add one to origin.nodes, or start an empty node named %s", dead)
	}
	if m.soughtAt == 0 || now-m.soughtAt > 2*absence {
		m.soughtAt = now
	}
	for _, node := range candidates {
		if m.up(now, node) {
			return node, nil
		}
		m.sendQuestion(node, m.question(now))
	}
	if now-m.soughtAt < absence {
		return "", fmt.Errorf("%w: it is waiting for %s to answer", ErrBusy, list(candidates))
	}
	return "", fmt.Errorf("there is no answer from %s: start a node that can take the seat", list(candidates))
}

// Seatless reports whether the group is known to have no seat for this node.
func (n *Node) Seatless(group int) bool { return n.groups[group].seatless() }

func (g *group) seatless() bool {
	return g.busy == "" && g.member == nil && g.known.voters() > 0 && g.known.seatOf(g.name()) < 0
}

// isIncoming reports whether this node has the spare seat.
func (g *group) isIncoming() bool { return g.known.seatOf(g.name()) == spareSeat }

// cleanUpAfterLeaving is for a node that has no seat. It hears of no restarts, so it must not go on taking the log for checked.
// Its checkpoint is of a member that was given up, whose rows the group has or which were quarantined, and nothing reads it again.
func (g *group) cleanUpAfterLeaving(now time.Duration) {
	if g.check != unchecked {
		g.doubt(now)
	}
	g.disagreeing = nil
	if !g.mayHaveCheckpoint || g.saving {
		return
	}
	g.mayHaveCheckpoint = false
	g.node.write(nil, func(time.Duration, []wal.Entry) { // the log must first say that the member is gone
		g.node.run(Lane(g.number), func(time.Duration) error {
			if err := g.node.options.Folder.Remove(g.checkpointName()); !errors.Is(err, fs.ErrNotExist) {
				return err
			}
			return nil
		}, nil)
	})
}
