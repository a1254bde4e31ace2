package group

// An override has a group go on from one member's log, in a new era of its membership.
//
// Without a leader, every node that is up works out from the same answers which member that is, and waits while it
// cannot tell. That member logs, in one write, a membership in which it is the only voter, and Options.OverrideEntry.
// The ids of the members that it has not heard leave the membership, so those can never vote or lead again.
//
// Where members that are up have logs of different histories, no node chooses between them. The operator names one.
//
// The others may only be cut off from it. So a lone voter acknowledges nothing, a member whose group is
// working takes no notice of it, and that group's leader answers with a later era, to which the lone voter gives way.

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/larkfeed/freshet/internal/publishing/wal"
)

// Plan is what a node would do about an override of one group. If it is zero, there is nothing for it to do.
type Plan struct {
	// Action is what it would do now, and Waiting why it cannot tell yet.
	Action, Waiting string
	// Leading says that the node leads the group, so that its log stands.
	Leading bool
	// NeedsChoice says that no wait will help: logs differ, and the request does not say whose goes on.
	NeedsChoice bool
}

// OverrideRequest is what the operator's command tells each node.
type OverrideRequest struct {
	// Reached names the nodes that have answered the command. This node must have heard them too.
	Reached []string
	// From counts only where logs differ. The history of the first of these nodes that is a member goes on.
	From []string
}

// overrideCall is one call of the operator's command on one member.
type overrideCall struct {
	member *member

	request OverrideRequest
}

// PlanOverride changes nothing.
func (n *Node) PlanOverride(now time.Duration, group int, request OverrideRequest) Plan {
	g := n.groups[group]
	m := g.member
	call := &overrideCall{member: m, request: request}
	switch {
	case g.busy != "":
		return Plan{Waiting: g.busy}
	case n.err != nil || m == nil || !m.eligible(now):
		return Plan{}
	case m.leadership != nil:
		return call.planAsLeader(now)
	case m.leader != 0:
		return Plan{}
	case m.phase != running:
		return Plan{Waiting: "it is writing to its disk, or loading from it"}
	}
	if waiting := cmp.Or(g.awaitedForOverride(now), g.unheard(now, request.Reached)); waiting != "" {
		return Plan{Waiting: waiting}
	}
	for _, node := range n.options.Nodes {
		if g.up(now, node) && g.answers[node].Working {
			return Plan{Waiting: fmt.Sprintf("%s has a leader, or has only just lost it", node)}
		}
	}
	if now-g.changedAt < absence {
		return Plan{Waiting: "the members that are up may yet elect a leader"}
	}
	if contenders := call.contenders(now); len(contenders) > 0 {
		chosen := call.chosen(now)
		if !slices.Contains(contenders, chosen) {
			return call.askForChoice(now)
		}
		if len(m.rivals(now)) == 0 || slices.Contains(m.rivals(now), chosen) {
			return Plan{Waiting: fmt.Sprintf("the history of %s is the one to go on", chosen)}
		}
	}
	if better := call.betterSurvivor(now); better != "" {
		return Plan{Waiting: fmt.Sprintf("%s has the better log, and is the one to go on", better)}
	}
	action := fmt.Sprintf("goes on from its own log, which ends at entry %d", m.last.Index)
	if kept := call.companions(now); len(kept) > 0 {
		return Plan{Action: fmt.Sprintf("%s, with %s", action, list(kept))}
	}
	return Plan{Action: action + "; the other seats start empty"}
}

// awaitedForOverride says which node cannot tell yet what its folder holds, if one cannot.
func (g *group) awaitedForOverride(now time.Duration) (waiting string) {
	for _, node := range g.node.options.Nodes {
		if at, said := g.busyAt[node]; said && now-at < absence {
			return fmt.Sprintf("%s is still loading or saving its rows", node)
		}
	}
	return ""
}

// unheard says which of some running nodes does not answer this one, if any does not.
func (g *group) unheard(now time.Duration, running []string) (waiting string) {
	for _, node := range g.node.options.Nodes {
		if node != g.name() && slices.Contains(running, node) && !g.up(now, node) {
			return fmt.Sprintf("%s is running, but does not answer this node: mend the network between them, or stop one", node)
		}
	}
	return ""
}

func (o *overrideCall) planAsLeader(now time.Duration) Plan {
	m := o.member
	plan := Plan{Leading: true}
	outsiders, chosen := m.outsiders(now), o.chosen(now)
	// A leader that went on before it had heard the chosen member would have that one quarantine its rows.
	named := slices.DeleteFunc(slices.Clone(o.request.From), func(node string) bool { return m.known.seatOf(node) < 0 })
	awaited := cmp.Or(m.awaitedForOverride(now), m.unheard(now, named))
	switch {
	case m.override != nil || m.latestMembership().Era != m.membership.Era:
		plan.Waiting = "an override is on its way into its log"
	case awaited != "":
		plan.Waiting = awaited
	case len(outsiders) > 0 && chosen == "":
		return o.askForChoice(now)
	case slices.Contains(outsiders, chosen):
		plan.Action = fmt.Sprintf("stops leading, so that the group can go on from the history of %s", chosen)
	case len(outsiders) == 0 && !o.hearsOfLostMembership(now):
	case len(outsiders) == 0 && o.aloneInAnEarlierEra(now):
		plan.Action = "goes on alone from its own log, whose membership replaces a later one of another history"
	case m.membership.voters() < 2: // the era of a lone voter is an override's already
	case m.leadership.leaseEnd <= now || len(m.pending) > 0 || m.without(outsiders).voters() < 2:
		plan.Waiting = "its leader is new, or its membership is changing"
	case len(outsiders) == 0:
		plan.Action = "goes on from its own log, whose membership replaces a later one of another history"
	default:
		plan.Action = fmt.Sprintf("goes on from its own log; %s will set aside a log that differs, and rejoin", list(outsiders))
	}
	return plan
}

// Override does what PlanOverride says, and returns that. It returns "" if it did nothing.
func (n *Node) Override(now time.Duration, group int, request OverrideRequest) (outcome string) {
	plan := n.PlanOverride(now, group, request)
	if plan.Action == "" {
		return ""
	}
	m := n.groups[group].member
	call := &overrideCall{member: m, request: request}
	switch chosen := call.chosen(now); {
	case !plan.Leading:
		call.goAlone(now)
	case slices.Contains(m.outsiders(now), chosen):
		call.giveWay(now, m.answers[chosen].Membership)
	case m.membership.voters() < 2:
		call.goAlone(now)
	case m.propose(now, n.options.OverrideEntry(group), nil) != nil || !m.beginEra(now, m.outsiders(now)):
		return ""
	}
	m.log.Warn("overridden by an operator", "outcome", plan.Action)
	return plan.Action
}

// eligible reports whether the group could go on from this member's log.
func (m *member) eligible(now time.Duration) bool {
	return m.handed.Index > 0 && m.latestMembership().has(m.id) && (m.known.has(m.id) || m.seatsAreLost(now))
}

// seatsAreLost reports whether the node of every member in the newest membership is up, and holds nothing under that id.
// Only backups of earlier members are left then, though a node without a seat may remember that those were replaced.
func (m *member) seatsAreLost(now time.Duration) bool {
	return !slices.ContainsFunc(m.known.Seats[:], func(s seat) bool {
		if s.ID == 0 || s.Node == m.name() {
			return s.ID == m.id
		}
		a := m.answers[s.Node]
		return !m.up(now, s.Node) || a.ID == s.ID && a.Last.Index > 0
	})
}

// takeLostSeat gives a member from a backup a place in the newest membership, whose other members are lost.
func (m *member) takeLostSeat() {
	next := m.known.withoutMove()
	for i, s := range next.Seats {
		next.Seats[i] = seat{Node: s.Node}
	}
	m.learn(next.with(max(next.seatOf(m.name()), 0), seat{Node: m.name(), ID: m.id, Voter: true}))
}

// rivals names the members that are up, whose logs differ from this member's, and from which the group could go on.
func (m *member) rivals(now time.Duration) []string {
	return slices.DeleteFunc(m.differing(now), func(node string) bool { return !m.answers[node].Eligible })
}

// contenders names the members that have a rival, this one included. One whose log ends before the histories part has none.
func (o *overrideCall) contenders(now time.Duration) []string {
	m := o.member
	nodes := m.rivals(now)
	if len(nodes) > 0 {
		nodes = append(nodes, m.name())
	}
	for node, a := range m.answers {
		if m.up(now, node) && a.Eligible && a.HasRivals {
			nodes = append(nodes, node)
		}
	}
	slices.Sort(nodes)
	return slices.Compact(nodes)
}

// chosen returns the first node that the operator has named from which the group could go on, or "".
func (o *overrideCall) chosen(now time.Duration) string {
	m := o.member
	for _, node := range o.request.From {
		if node == m.name() || m.up(now, node) && m.answers[node].Eligible {
			return node
		}
	}
	return ""
}

func (o *overrideCall) askForChoice(now time.Duration) Plan {
	finding := fmt.Sprintf("the logs of %s differ", list(o.contenders(now)))
	if rivals := o.member.rivals(now); len(rivals) > 0 {
		finding = "its log differs from that of " + list(rivals)
	}
	return Plan{Waiting: finding, NeedsChoice: true, Leading: o.member.leadership != nil}
}

// betterSurvivor names a node that is up with a newer log of this member's history, if there is one.
// That log has all that either of the two has committed.
func (o *overrideCall) betterSurvivor(now time.Duration) string {
	m := o.member
	hasRivals := len(m.rivals(now)) > 0
	for _, node := range slices.Sorted(maps.Keys(m.answers)) {
		a := m.answers[node]
		if !m.up(now, node) || !a.Eligible {
			continue
		}
		sameHistory := !a.differs && a.HasRivals == hasRivals
		if sameHistory && cmp.Or(a.Last.compare(m.last), cmp.Compare(m.name(), node)) > 0 {
			return node
		}
	}
	return ""
}

// laterOverridden names an outsider whose log has a later era than this member's, with two voters.
// A working group believes no such membership by itself.
func (m *member) laterOverridden(now time.Duration) string {
	for _, node := range m.outsiders(now) {
		if a := m.answers[node]; a.Membership.Era > m.membership.Era && a.Membership.voters() > 1 {
			return node
		}
	}
	return ""
}

// giveWay leaves a leader as if it had heard of the chosen member's membership before it was admitted.
// Its follower cannot elect another alone, so the override goes on as in any group without a leader.
func (o *overrideCall) giveWay(now time.Duration, later membership) {
	m := o.member
	m.learn(later)
	m.admission = silent
	m.restart(nil)
	m.reconsider(now)
}

// companions names the members that can keep their data, because this member holds all that they have committed.
func (o *overrideCall) companions(now time.Duration) (nodes []string) {
	m := o.member
	for _, s := range o.newestMembership().Seats {
		if a := m.answers[s.Node]; m.up(now, s.Node) && s.ID != 0 && a.ID == s.ID && m.known.has(a.ID) && a.contained && !a.differs {
			nodes = append(nodes, s.Node)
		}
	}
	return nodes
}

func (o *overrideCall) newestMembership() membership {
	m := o.member
	if m.known.newerThan(m.latestMembership()) {
		return m.known
	}
	return m.latestMembership()
}

// goAlone declares the member's whole log committed, and starts an era in which it is the only voter.
func (o *overrideCall) goAlone(now time.Duration) {
	m := o.member
	if !m.known.has(m.id) {
		m.takeLostSeat()
	}
	next, kept := o.newestMembership(), o.companions(now)
	next.Parent, next.Base = next.Era, m.hard.Commit
	next.Era = m.nextEra(next.Era)
	next.Generation++
	term := m.hard.Term
	for _, a := range m.answers {
		term = max(term, a.Term)
	}
	if next.incoming().ID == m.id { // it takes the seat of a member that is gone, if one is
		number := slices.IndexFunc(next.Seats[:seats], func(s seat) bool { return !slices.Contains(kept, s.Node) })
		if number < 0 {
			number = next.seatOf(next.Outgoing)
		}
		next = next.withIncomingIn(number)
	}
	for i, s := range next.Seats {
		next.Seats[i].Voter = s.ID == m.id
		if s.ID != m.id && !slices.Contains(kept, s.Node) {
			next.Seats[i].ID = 0
		}
	}
	data, err := proto.Marshal(next.asChange())
	m.node.fail(err)
	m.admission, m.floor, m.changedAt = admitted, position{}, now
	m.raiseTerm(term + 1)
	m.hard.Commit = m.last.Index + 2
	m.restart(&wal.Write{Entries: []*raftpb.Entry{
		{Term: new(m.hard.Term), Index: new(m.hard.Commit - 1), Type: raftpb.EntryConfChange.Enum(), Data: data},
		{Term: new(m.hard.Term), Index: new(m.hard.Commit), Type: raftpb.EntryNormal.Enum(), Data: WithChecksum(m.node.options.OverrideEntry(m.number))},
	}})
}

// eraRandomBits are the low bits of an era. The rest is the second in which it began, or a later one.
const eraRandomBits = 24

// nextEra is above the given era and all that the node has heard of. The wall clock also puts it above those that
// a restore has lost, which saves a second override if a member of one returns. Two that begin at once still differ.
func (m *member) nextEra(era uint64) uint64 {
	for _, a := range m.answers {
		era = max(era, a.Membership.Era)
	}
	era = max(era, uint64(max(m.node.options.Wall().Unix(), 0))<<eraRandomBits)
	return era + 1 + m.node.options.Random.Uint64N(1<<eraRandomBits)
}

// outsiders names the nodes that are up with a member of another history, which no override has left out yet.
func (m *member) outsiders(now time.Duration) []string {
	return slices.DeleteFunc(m.differing(now), func(node string) bool {
		return !m.answers[node].Eligible || m.answers[node].Membership.Era < m.membership.Era
	})
}

// hearsOfLostMembership reports whether some node goes by a membership that a leader's log lacks, and so cannot claim a seat from it.
func (o *overrideCall) hearsOfLostMembership(now time.Duration) bool {
	m := o.member
	for node, a := range m.answers {
		if latest := m.latestMembership(); m.up(now, node) && a.Membership != latest && !latest.newerThan(a.Membership) {
			return true
		}
	}
	return false
}

// aloneInAnEarlierEra reports whether a lone voter has heard of a later era that no working member is in.
// The other nodes go by that era's membership, so none can join until this member has begun a later one still.
func (o *overrideCall) aloneInAnEarlierEra(now time.Duration) bool {
	m := o.member
	return m.membership.voters() < 2 && m.known.Era > m.membership.Era &&
		!slices.ContainsFunc(m.node.options.Nodes, func(node string) bool { return m.up(now, node) && m.answers[node].Working })
}

// overrule answers a lone voter's era with a later one, if this member's group is working.
func (l *leadership) overrule(now time.Duration, a *answer) {
	m := l.member
	if a.Membership.Era <= m.membership.Era || a.Membership.voters() != 1 || l.leaseEnd <= now {
		return
	}
	lone := a.Membership.Seats[slices.IndexFunc(a.Membership.Seats[:], func(s seat) bool { return s.Voter })].Node
	leftOut := []string{lone}
	if lone == m.name() || m.up(now, lone) && m.answers[lone].Membership.Era <= m.membership.Era {
		leftOut = nil // it is back on a folder from before its override, which only others remember
	}
	if m.beginEra(now, leftOut) {
		m.log.Warn("overruling an override, since the group has been working all along", "node", lone)
	}
}

// without returns the next membership, in which some nodes' seats are empty.
func (m *member) without(nodes []string) membership {
	next := m.membership
	next.Generation++
	for i, s := range next.Seats {
		if slices.Contains(nodes, s.Node) {
			next.Seats[i] = seat{Node: s.Node}
		}
	}
	return next
}

// beginEra has a leader propose a new era, without some nodes' members. It reports whether it could.
func (m *member) beginEra(now time.Duration, nodes []string) bool {
	next := m.without(nodes)
	next.Parent, next.Base, next.Era = next.Era, 0, m.nextEra(next.Era)
	if m.leadership == nil || m.leadership.changeMembership(next) != nil {
		return false
	}
	m.drive(now)
	return true
}
