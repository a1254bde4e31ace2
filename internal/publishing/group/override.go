package group

// An override has a group go on from one member's log, in a new era of its roster.
//
// Without a leader, every node that is up works out from the same answers which member that is, and waits while it
// cannot tell. That member logs, in one write, a roster in which it is the only voter, and Options.OverrideEntry.
// The ids of the members that it has not heard leave the roster, so those can never vote or lead again.
//
// The others may only be cut off from it. So a lone voter acknowledges nothing, a member whose group is
// working takes no notice of it, and that group's leader answers with a later era, to which the lone voter gives way.

import (
	"cmp"
	"fmt"
	"maps"
	"math"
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
	// GoneOn says that a history which lacks the last override has taken writes since, and GivesUp that it has not.
	// A node's folder holds all its groups, so they bear on the other groups too.
	GoneOn, GivesUp bool
}

// PlanOverride changes nothing. reached names the nodes that have answered the operator: this node must have heard them too.
func (n *Node) PlanOverride(now time.Duration, group int, reached ...string) Plan {
	plan := n.planOverride(now, group, reached)
	if m := n.groups[group].member; m != nil && plan != (Plan{}) && m.replayed {
		if plan.Leading {
			plan.GivesUp = m.givesWayTo(now) != ""
			later := m.laterOverridden(now)
			plan.GoneOn = !plan.GivesUp && later != ""
			// Only from that node can the operator learn of groups whose leaders have not heard it.
			if plan.Action != "" && later != "" && len(reached) > 0 && !slices.Contains(reached, later) {
				plan.Action, plan.Waiting = "", fmt.Sprintf("%s has followed an override that this log lacks, but does not answer the command: let the command reach it, or stop it", later)
			}
		} else {
			plan.GoneOn = m.rivalWithoutLeader(now) != ""
			plan.GivesUp = !plan.GoneOn && len(m.outranked(now)) > 0
		}
	}
	return plan
}

func (n *Node) planOverride(now time.Duration, group int, reached []string) Plan {
	g := n.groups[group]
	m := g.member
	switch {
	case g.busy != "":
		return Plan{Waiting: g.busy}
	case n.err != nil || m == nil || !m.eligible():
		return Plan{}
	case m.leadership != nil:
		return m.planAsLeader(now)
	case m.leader != 0:
		return Plan{}
	case m.raft == nil:
		return Plan{Waiting: "it is writing to its disk, or loading from it"}
	}
	if waiting := g.awaitedForOverride(now); waiting != "" {
		return Plan{Waiting: waiting}
	}
	for _, node := range n.options.Nodes {
		if node != g.name() && slices.Contains(reached, node) && !g.up(now, node) {
			return Plan{Waiting: fmt.Sprintf("%s is running, but does not answer this node: mend the network between them, or stop one", node)}
		}
		if g.up(now, node) && g.answers[node].Working {
			return Plan{Waiting: fmt.Sprintf("%s has a leader, or has only just lost it", node)}
		}
	}
	if now-g.changedAt < absence {
		return Plan{Waiting: "the members that are up may yet elect a leader"}
	}
	if later := m.rivalWithoutLeader(now); later != "" {
		return Plan{Waiting: m.operatorMustChoose(later)}
	}
	if better := m.betterSurvivor(now); better != "" {
		return Plan{Waiting: fmt.Sprintf("%s has the better log, and is the one to go on", better)}
	}
	action := fmt.Sprintf("goes on from its own log, which ends at entry %d", m.last.Index)
	if kept := m.companions(now); len(kept) > 0 {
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

func (m *member) planAsLeader(now time.Duration) Plan {
	plan := Plan{Leading: true}
	switch outsiders, later := m.outsiders(now), m.laterOverridden(now); {
	case m.override != nil || m.latestRoster().Era != m.roster.Era:
		plan.Waiting = "an override is on its way into its log"
	case m.awaitedForOverride(now) != "":
		plan.Waiting = m.awaitedForOverride(now)
	case m.givesWayTo(now) != "":
		plan.Action = fmt.Sprintf("stops leading, since %s has followed an override that its own log lacks", m.givesWayTo(now))
	case later != "" && m.mayHaveGoneOn(m.answers[later]):
		plan.Waiting = m.operatorMustChoose(later)
	case len(outsiders) == 0 && !m.hearsOfLostRoster(now):
	case len(outsiders) == 0 && m.aloneInAnEarlierEra(now):
		plan.Action = "goes on alone from its own log, whose roster replaces a later one of another history"
	case m.roster.voters() < 2: // the era of a lone voter is an override's already
	case m.leadership.leaseEnd <= now || len(m.pending) > 0 || m.without(outsiders).voters() < 2:
		plan.Waiting = "its leader is new, or its roster is changing"
	case len(outsiders) == 0:
		plan.Action = "goes on from its own log, whose roster replaces a later one of another history"
	default:
		plan.Action = fmt.Sprintf("goes on from its own log; %s will set aside a log that differs, and rejoin", list(outsiders))
	}
	return plan
}

// Override does what PlanOverride says, and returns that. It returns "" if it did nothing.
func (n *Node) Override(now time.Duration, group int, reached ...string) (outcome string) {
	plan := n.PlanOverride(now, group, reached...)
	if plan.Action == "" {
		return ""
	}
	m := n.groups[group].member
	switch later := m.givesWayTo(now); {
	case !plan.Leading:
		m.goAlone(now)
	case later != "":
		m.giveWay(now, m.answers[later].Roster)
	case m.roster.voters() < 2:
		m.goAlone(now)
	case m.propose(now, n.options.OverrideEntry(group), nil) != nil || !m.beginEra(now, m.outsiders(now)):
		return ""
	}
	m.log.Warn("overridden by an operator", "outcome", plan.Action)
	return plan.Action
}

// eligible reports whether the group could go on from this member's log.
func (m *member) eligible() bool {
	return m.handed.Index > 0 && m.known.has(m.id) && m.latestRoster().has(m.id)
}

// betterSurvivor names a node that is up with a better claim than this member's, if there is one.
// The lowest handicap counts first. Then the newest log does, which has all that either of two that agree has committed.
func (m *member) betterSurvivor(now time.Duration) string {
	handicap := m.handicap(now)
	for _, node := range slices.Sorted(maps.Keys(m.answers)) {
		a := m.answers[node]
		if m.up(now, node) && a.Eligible && cmp.Or(cmp.Compare(handicap, a.Differing), a.Last.compare(m.last), cmp.Compare(m.name(), node)) > 0 {
			return node
		}
	}
	return ""
}

// handicap counts the nodes that are up and of another history, so that two members which agree outrank one that differs from both.
// But a history that a working group's override has gone on without comes last: a second override must not reverse the first.
func (m *member) handicap(now time.Duration) int {
	differing, newest := len(m.differing(now)), m.known
	// A member that has just lost its leader has yet to believe the eras that it was told of meanwhile.
	for _, node := range m.node.options.Nodes {
		if m.up(now, node) && m.answers[node].Roster.Era > newest.Era && !m.working(now) {
			newest = m.answers[node].Roster
		}
	}
	if newest.voters() > 1 && m.latestRoster().Era < newest.Era {
		return differing + len(m.node.options.Nodes)
	}
	return differing
}

// laterOverridden names an outsider whose log has a later era than this member's, with two voters. A leader would have
// a handicap against it, but a working group believes no such roster by itself.
func (m *member) laterOverridden(now time.Duration) string {
	for _, node := range m.outsiders(now) {
		if a := m.answers[node]; a.Roster.Era > m.roster.Era && a.Roster.voters() > 1 && a.Differing < len(m.node.options.Nodes) {
			return node
		}
	}
	return ""
}

// lastWritten is the second, by the wall clock, of the last write in the member's history. Until that is known, it may be any.
func (m *member) lastWritten() int64 {
	if !m.replayed {
		return math.MaxInt64
	}
	return m.condition.WrittenAt.Unix()
}

// writtenIn reports whether a write, of any history, came after a roster's era began. That goes by wall clocks,
// so it only bears on which history stands. The other is set aside and merged either way.
func writtenIn(r roster, written int64) bool { return written > int64(r.Era>>eraRandomBits) }

// mayHaveGoneOn reports whether a later era's history may have taken writes since the first override that this member lacks.
// A roster tells only of the last two eras, so if the member lacks both, the first may have begun at any time.
func (m *member) mayHaveGoneOn(later heard) bool {
	return later.Roster.Parent > m.roster.Era || later.WrittenSinceOverride || writtenIn(later.Roster, later.Written)
}

// seenWrites tells whether a member has seen its history take a write, as against finding one in its log.
type seenWrites struct {
	inherited *time.Time
	any       bool
}

// note is given the time of the last write, whenever the member has a leader, and has applied all of earlier terms.
func (s *seenWrites) note(at time.Time) {
	if s.inherited == nil {
		s.inherited = &at
	}
	s.any = s.any || !at.Equal(*s.inherited)
}

// givesWayTo is laterOverridden, if this member's history has taken no write since. An override gives up only what was written before it.
// A write that a leader has seen needs no clock. The other history had two of the three seats, so it came after the override,
// unless this member ran through that behind a cut. Even then the leader stands only against a history that has written nothing.
func (m *member) givesWayTo(now time.Duration) string {
	if m.leadership != nil && m.seen.any {
		return ""
	}
	if later := m.laterOverridden(now); later != "" && !writtenIn(m.answers[later].Roster, m.lastWritten()) {
		return later
	}
	return ""
}

// rivalWithoutLeader names a member of a later era, if that would outrank a history which has taken writes since the era began.
// The members on both sides find that, so that each gives the same reason.
func (m *member) rivalWithoutLeader(now time.Duration) string {
	if later := m.laterOverridden(now); later != "" && m.latestRoster().Era < m.answers[later].Roster.Era && m.givesWayTo(now) == "" {
		return later
	}
	for _, node := range m.outranked(now) {
		if writtenIn(m.latestRoster(), m.answers[node].Written) {
			return m.name()
		}
	}
	return ""
}

// outranked names the members of a history that this member's has gone on without, by an override.
func (m *member) outranked(now time.Duration) []string {
	nodes := len(m.node.options.Nodes)
	return slices.DeleteFunc(m.differing(now), func(node string) bool {
		return !m.answers[node].Eligible || m.answers[node].Differing < nodes || m.handicap(now) >= nodes
	})
}

func (m *member) operatorMustChoose(later string) string {
	return fmt.Sprintf("%[1]s has followed an override that other members lack, but those have taken publishes since, so you must choose. "+
		"To go on from theirs, restart %[1]s on an empty folder, and keep its own for `freshet salvage`. "+
		"To go on from %[1]s's log, stop the other origin nodes, override with `--group %[2]d`, and start them again", later, m.number)
}

// giveWay leaves a leader as if it had heard of a later roster before it was admitted.
// Its follower cannot elect another alone, so the override goes on as in any group without a leader.
func (m *member) giveWay(now time.Duration, later roster) {
	m.learn(later)
	m.admitted = false
	m.restart(nil)
	m.reconsider(now)
}

// companions names the members that can keep their data, because this member holds all that they have committed.
func (m *member) companions(now time.Duration) (nodes []string) {
	for _, s := range m.newestRoster().Seats {
		if a := m.answers[s.Node]; m.up(now, s.Node) && s.ID != 0 && a.ID == s.ID && m.known.has(a.ID) && a.contained && !a.differs {
			nodes = append(nodes, s.Node)
		}
	}
	return nodes
}

func (m *member) newestRoster() roster {
	if m.known.newerThan(m.latestRoster()) {
		return m.known
	}
	return m.latestRoster()
}

// goAlone declares the member's whole log committed, and starts an era in which it is the only voter.
func (m *member) goAlone(now time.Duration) {
	next, kept := m.newestRoster(), m.companions(now)
	next.Parent, next.Base = next.Era, m.hard.Commit
	next.Era = m.nextEra(next.Era)
	next.Generation++
	term := m.hard.Term
	for _, a := range m.answers {
		term = max(term, a.Term)
	}
	for i, s := range next.Seats {
		next.Seats[i].Voter = s.ID == m.id
		if s.ID != m.id && !slices.Contains(kept, s.Node) {
			next.Seats[i].ID = 0
		}
	}
	data, err := proto.Marshal(next.asChange())
	m.node.fail(err)
	m.admitted, m.floor, m.changedAt = true, position{}, now
	m.raiseTerm(term + 1)
	m.hard.Commit = m.last.Index + 2
	m.restart(&wal.Write{Entries: []*raftpb.Entry{
		{Term: new(m.hard.Term), Index: new(m.hard.Commit - 1), Type: raftpb.EntryConfChange.Enum(), Data: data},
		{Term: new(m.hard.Term), Index: new(m.hard.Commit), Type: raftpb.EntryNormal.Enum(), Data: Seal(m.node.options.OverrideEntry(m.number))},
	}})
}

// eraRandomBits are the low bits of an era. The rest is the second in which it began, or a later one.
const eraRandomBits = 24

// nextEra is above the given era and all that the node has heard of. The wall clock also puts it above those that
// a restore has lost, which saves a second override if a member of one returns. Two that begin at once still differ.
func (m *member) nextEra(era uint64) uint64 {
	for _, a := range m.answers {
		era = max(era, a.Roster.Era)
	}
	era = max(era, uint64(max(m.node.options.Wall().Unix(), 0))<<eraRandomBits)
	return era + 1 + m.node.options.Random.Uint64N(1<<eraRandomBits)
}

// outsiders names the nodes that are up with a member of another history, which no override has left out yet.
func (m *member) outsiders(now time.Duration) []string {
	return slices.DeleteFunc(m.differing(now), func(node string) bool {
		return !m.answers[node].Eligible || m.answers[node].Roster.Era < m.roster.Era
	})
}

// hearsOfLostRoster reports whether some node goes by a roster that a leader's log lacks, and so cannot claim a seat from it.
func (m *member) hearsOfLostRoster(now time.Duration) bool {
	for node, a := range m.answers {
		if latest := m.latestRoster(); m.up(now, node) && a.Roster != latest && !latest.newerThan(a.Roster) {
			return true
		}
	}
	return false
}

// aloneInAnEarlierEra reports whether a lone voter has heard of a later era that no working member is in.
// The other nodes go by that era's roster, so none can join until this member has begun a later one still.
func (m *member) aloneInAnEarlierEra(now time.Duration) bool {
	return m.roster.voters() < 2 && m.known.Era > m.roster.Era &&
		!slices.ContainsFunc(m.node.options.Nodes, func(node string) bool { return m.up(now, node) && m.answers[node].Working })
}

// overrule answers a lone voter's era with a later one, if this member's group is working.
func (m *member) overrule(now time.Duration, a *answer) {
	if a.Roster.Era <= m.roster.Era || a.Roster.voters() != 1 || m.leadership.leaseEnd <= now {
		return
	}
	lone := a.Roster.Seats[slices.IndexFunc(a.Roster.Seats[:], func(s seat) bool { return s.Voter })].Node
	leftOut := []string{lone}
	if lone == m.name() || m.up(now, lone) && m.answers[lone].Roster.Era <= m.roster.Era {
		leftOut = nil // it is back on a folder from before its override, which only others remember
	}
	if m.beginEra(now, leftOut) {
		m.log.Warn("overruling an override, since the group has been working all along", "node", lone)
	}
}

// without returns the next roster, in which some nodes' seats are empty.
func (m *member) without(nodes []string) roster {
	next := m.roster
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
	if m.leadership == nil || m.changeRoster(next) != nil {
		return false
	}
	m.drive(now)
	return true
}
