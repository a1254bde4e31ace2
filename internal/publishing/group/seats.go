package group

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/larkfeed/freshet/internal/publishing/wal"
)

// seekSeat is for a node without a member. An empty folder alone founds nothing: an operator must have
// asked for a new cluster, and every other node must have said that it holds nothing of the group, and lost nothing.
func (g *group) seekSeat() (waiting string) {
	nodes := g.node.options.Nodes
	fresh := !g.lost && g.known.Generation <= 1
	var missing []string
	for _, node := range nodes {
		if a, ok := g.answers[node]; ok {
			fresh = fresh && !a.Lost && a.Last.Index <= founding.Index
		} else if node != g.name() {
			missing = append(missing, node)
		}
	}
	r := g.known
	if r.Generation == 0 {
		r = foundingRoster(g.number, nodes)
	}
	number := r.seatOf(g.name())
	switch {
	case number < 0:
		g.claim = 0
		return ""
	case g.claim != 0 && r.Seats[number].ID == g.claim:
		g.log.Info("joining the group as a learner", "id", g.claim)
		g.seat(bootstrap{ID: g.claim, Roster: r}).admitted = true // a new id has nothing to forget
		return ""
	case fresh && len(missing) == 0 && !g.node.options.MayFound:
		return "no origin node holds any of the group's data: mount the volumes of its members, and restart them"
	case fresh && len(missing) == 0:
		g.log.Info("founding the group", "members", r.describe())
		g.onMachine(g.machine.Reset, nil)
		g.seat(bootstrap{ID: r.Seats[number].ID, Base: founding, Roster: r})
		return g.member.seekAdmission()
	case fresh:
		return fmt.Sprintf("its folder is empty, and only %s can say whether the group is new: start every origin node", list(missing))
	}
	if g.claim == 0 {
		g.claim = seats + 1 + g.node.options.Random.Uint64N(1<<52)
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

// grantClaim puts a new id in a node's seat, as a learner.
func (m *member) grantClaim(node string, q *question) {
	if number := m.roster.seatOf(node); q.Claim != 0 && q.Seen == m.roster && number >= 0 {
		_ = m.reseat(number, seat{Node: node, ID: q.Claim}) // the node will ask again
	}
}

// promote makes a voter of a learner that has caught up.
func (m *member) promote() {
	for number, s := range m.roster.Seats {
		if !s.Voter && s.ID != 0 && m.established() && m.keepsUp(s.ID) {
			s.Voter = true
			_ = m.reseat(number, s) // the next tick will try again
			return
		}
	}
}

func (m *member) reseat(number int, s seat) error {
	next := m.roster.with(number, s)
	if next.voters() < min(2, m.roster.voters()) {
		return errors.New("it would be left with one voter: wait until its learner has caught up")
	}
	// If Raft is not ready for another change it turns this one into an empty entry.
	if len(m.pending) > 0 || m.raft.ProposeConfChange(next.asChange()) != nil {
		return fmt.Errorf("%w: its roster or its leader is changing", ErrBusy)
	}
	return nil
}

// Replace moves the seat of a node that is down to another node, in a group that
// this node leads. With no successor named it picks one that has no seat. It returns
// ErrBusy until the change is committed, and nil once the dead node has no seat.
func (n *Node) Replace(now time.Duration, group int, dead, successor string) error {
	m, err := n.leader(group)
	if err != nil {
		return err
	}
	number := m.roster.seatOf(dead)
	switch {
	case !m.established():
		return fmt.Errorf("%w: its leader is new", ErrBusy)
	case number < 0:
		return nil
	case dead == m.name() || m.up(now, dead):
		return fmt.Errorf("%s answered in the last %v: stop it first", dead, absence)
	}
	candidates := slices.Concat([]string{successor}, n.options.Nodes[group%len(n.options.Nodes):], n.options.Nodes)
	i := slices.IndexFunc(candidates, func(node string) bool {
		return slices.Contains(n.options.Nodes, node) && m.roster.seatOf(node) < 0
	})
	if i < 0 {
		return fmt.Errorf("every node already has a seat: add one to origin.nodes, or start an empty node named %s", dead)
	}
	if err := m.reseat(number, seat{Node: candidates[i]}); err != nil {
		return err
	}
	m.drive(now)
	return fmt.Errorf("%w: the change is not yet committed", ErrBusy)
}

// Override has a group that is without a leader go on with the nodes that are up,
// at the risk of losing what only the others hold. It says what this node did.
// Give it to all nodes that are up.
func (n *Node) Override(now time.Duration, group int) (outcome string) {
	g := n.groups[group]
	m := g.member
	if n.err != nil || m == nil || m.raft == nil || m.leader != 0 || !m.latestRoster().has(m.id) {
		return ""
	}
	if now-n.openedAt < absence {
		return "" // it cannot yet tell who is up
	}
	for node := range g.answers {
		if !g.up(now, node) {
			delete(g.answers, node)
		}
	}
	s := g.survey(g.standing(now))
	self, _ := g.known.find(m.id)
	switch {
	case self.Voter && len(s.present) > 0:
		if m.admitted && m.last.compare(m.floor) >= 0 || len(s.missing) == 0 {
			return ""
		}
		m.admit(s.term, s.floor)
		n.RecordOverride(group)
		outcome = fmt.Sprintf("goes on without word from %s", list(s.missing))
	case len(s.present) > 1 || m.handed.Index == 0 || !m.bestSurvivor():
		return ""
	default:
		m.goAlone(s.term)
		outcome = fmt.Sprintf("goes on from its own log, which ends at entry %d; the other seats start empty", m.last.Index-2)
	}
	g.log.Warn("overridden by an operator", "outcome", outcome)
	return outcome
}

// bestSurvivor reports whether this member has the best log of those that answer.
func (m *member) bestSurvivor() bool {
	for node, a := range m.answers {
		if order := a.Last.compare(m.last); m.known.has(a.ID) && (order > 0 || order == 0 && node < m.name()) {
			return false
		}
	}
	return true
}

// goAlone declares the member's whole log committed, and starts an era in which it is the only voter.
func (m *member) goAlone(term uint64) {
	next := m.latestRoster()
	if m.known.newerThan(next) {
		next = m.known
	}
	// If both sides of a cut are overridden, their eras must still differ.
	next.Era += 1 + m.node.options.Random.Uint64N(1<<32)
	next.Generation++
	for i, s := range next.Seats {
		next.Seats[i] = (seat{Node: s.Node})
		if s.ID == m.id {
			next.Seats[i] = seat{Node: s.Node, ID: m.id, Voter: true}
		}
	}
	data, err := proto.Marshal(next.asChange())
	m.node.fail(err)
	m.admitted, m.floor = true, position{}
	m.raiseTerm(max(term, m.hard.Term) + 1)
	m.hard.Commit = m.last.Index + 2
	m.restart(&wal.Write{Entries: []*raftpb.Entry{
		{Term: new(m.hard.Term), Index: new(m.hard.Commit - 1), Type: raftpb.EntryConfChange.Enum(), Data: data},
		{Term: new(m.hard.Term), Index: new(m.hard.Commit), Type: raftpb.EntryNormal.Enum(), Data: m.node.options.OverrideEntry(m.number)},
	}})
}
