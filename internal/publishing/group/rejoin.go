package group

// Raft assumes that a member remembers its votes and its entries. A disk that comes
// back old, with valid checksums, breaks that without a sign. So every start is
// treated as if it had happened, and the member stays silent until it has learned
// bounds on what it may have forgotten:
//
//   - a term that is at least any in which it voted. It spends its vote in that term.
//   - a floor: a log position that covers every entry that its acknowledgements have
//     committed or still may. It helps to elect no log short of that, its own included.
//
// One answer gives both if it comes from a leader that a quorum confirmed after the
// question, since the silent member was no part of that quorum. Otherwise it takes an
// answer from every other voter: one of them shared each quorum that the member was in.
//
// Its later acknowledgements need no such care. To acknowledge an entry is to hold
// the leader's whole log up to it.

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// absence is how long a node must go without answering to be taken for down.
const absence = 3 * time.Second

type heard struct {
	*answer
	at time.Duration
	// contained says that this node's member holds all that the other has committed, and differs that they are of different histories.
	contained, differs bool
}

// up reports whether another node has answered lately.
func (g *group) up(now time.Duration, node string) bool {
	a, ok := g.answers[node]
	return ok && now-a.at < absence
}

// seated reports whether another node has answered lately as a member.
func (g *group) seated(now time.Duration, node string) bool {
	return g.up(now, node) && g.known.has(g.answers[node].ID)
}

func (g *group) answerQuestion(now time.Duration, from string, q *question) {
	if q.Fitness != nil {
		g.node.othersFitness[from] = heardFitness{q.Fitness, now}
	}
	// A leader that has restarted may have appends on their way. They must not add to a log that its survey has counted.
	if m := g.member; m != nil && q.Silent && m.proof.provedBy.node == from {
		m.proof.provedBy = leaderInTerm{}
	}
	g.noteRestarts(now, from, q)
	g.noteRoom(now, from, q.Room)
	g.noteSpare(now, from, q.Spare)
	reply := func(now time.Duration, confirmed bool) {
		a := g.standing(now)
		a.Start, a.AskedAt, a.Confirmed = q.Start, q.At, confirmed
		a.Wall = time.Duration(g.node.options.Wall().UnixNano())
		a.At = now
		if m := g.member; m != nil && q.Log != nil {
			a.LogCheck = m.proof.checkLogOf(from, q)
		}
		g.node.send(from, Message{Group: g.number, answer: a})
	}
	reply(now, false)
	g.askBack(now, from, q)
	if m := g.member; m != nil && m.established() {
		if q.Silent {
			m.confirmations.confirm(now, confirmation{onQuorum: func(now time.Duration) { reply(now, true) }})
		}
		m.leadership.grantSeat(from, q)
		m.drive(now)
	}
}

func (g *group) standing(now time.Duration) *answer {
	a := &answer{Run: g.node.start, Membership: g.known, Lost: g.lost, OutvotedIn: g.outvotedIn, Override: g.override}
	a.Unchecked = !g.vouches()
	a.Unfit = g.unfit()
	if m := g.member; m != nil {
		a.ID, a.Lost, a.Term, a.Last = m.id, false, m.hard.Term, m.last
		if !g.leaving && !a.Unfit && m.phase == running && m.confirmations.currentAsOf > 0 && now-m.confirmations.currentAsOf < leaseTime {
			a.Warm, a.Reach, a.Strangers = m.warm(), g.condition.Reach, g.node.relays.Strangers
		} else if !g.leaving && !a.Unfit && m.phase == running && m.confirmations.currentAsOf > 0 && !m.farFromApplied() {
			a.OnceCurrent = &readiness{m.warm(), g.condition.Reach}
		}
		a.Digest, a.Uncompared, a.CopiedFrom = g.condition.Digest, m.rowCheck.uncompared() || m.rowCheck.aheadOfLeader(), m.rowCheck.copiedFrom
		a.Log, a.Leading, a.Working = m.proof.excerpt(), m.leadership != nil, m.working(now)
		a.Eligible, a.HasRivals = m.eligible(now), len(m.rivals(now)) > 0
		a.Survivor = m.isSurvivor()
		a.Recorded = m.recordedOverrides()
		for _, p := range m.pending {
			a.Pending = append(a.Pending, p.membership)
		}
	}
	return a
}

func (g *group) takeAnswer(now time.Duration, from string, a *answer) {
	if a.Start != g.node.start {
		return
	}
	if last, ok := g.answers[from]; ok && a.OutvotedIn != 0 && a.OutvotedIn != last.OutvotedIn {
		g.auditWanted = true // that node may have led, and fed its rows to the regions
	}
	if !g.up(now, from) {
		g.changedAt = now
	}
	h := heard{answer: a, at: now}
	if g.member != nil {
		h.answer = g.member.checkSums(a)
		g.member.proof.weigh(&h, g.answers[from])
	}
	g.noteMissedRestart(now, from, a)
	g.noteEmptiedVoter(now, from, a)
	g.answers[from] = h
	g.node.answeredAt = now
	if tell := g.node.options.HeardClock; tell != nil {
		tell(now, ClockReading{Node: from, Run: a.Run, AskedAt: a.AskedAt, Read: a.At, Wall: a.Wall})
	}
	g.learnChecked(from, h)
	g.meetSurvivor(from, h)
	if g.believes(now, h) {
		g.learn(a.Membership)
		g.informed = g.informed || a.Working
	}
	g.forgetOverride(a.Recorded)
	if g.member != nil {
		g.member.rowCheck.judge(now)
	}
	if m := g.member; g.busy == "" && m != nil && a.Confirmed && m.vouchedBy(h) {
		m.admit(a.Term, a.Last)
	}
	g.reconsider(now)
	if m := g.member; g.busy == "" && m != nil {
		m.proof.take(now, from, h)
	}
	if m := g.member; g.busy == "" && m != nil {
		m.learnCommit(h)
	}
	if m := g.member; m != nil && m.established() {
		m.leadership.overrule(now, a)
	}
	if m := g.member; m != nil && m.established() && !h.differs {
		m.leadership.handOver(now, a)
	}
}

// believes reports whether the membership in an answer may replace an older one.
func (g *group) believes(now time.Duration, h heard) bool {
	if m := g.member; m != nil && m.working(now) && !h.Working {
		return false // nothing outranks a group that is working
	}
	// Eras are numbered by wall clocks, so that of another history may be the higher though this member's was in use later.
	// While neither has a leader, the member keeps its seat, so that the operator can choose either.
	if m := g.member; m != nil && !h.Working && !h.Leading {
		if !h.Membership.has(m.id) && len(m.rivals(now)) > 0 {
			return false
		}
	}
	return !h.differs || h.Membership.Era > g.known.Era // only an override settles which history stands
}

// vouchedBy reports whether a leader's answer is for this member's id and history.
func (m *member) vouchedBy(h heard) bool {
	return h.Membership.has(m.id) && m.known.has(m.id) && h.Membership.Era == m.known.Era && !h.differs && (h.LogCheck == nil || h.LogCheck.Holds)
}

// reconsider takes the next step toward a place in the group, and notes what it waits for.
func (g *group) reconsider(now time.Duration) {
	if g.busy != "" {
		return
	}
	var waiting string
	switch m := g.member; {
	case m == nil:
	case !g.known.has(m.id) || m.membership.Era < g.known.Era && g.differsFromLeader(now):
		waiting = m.leave(now)
	case m.admission == silent && m.laterOverridden(now) != "": // it may be a learner, of which a survey takes no notice
		waiting = differsFrom([]string{m.laterOverridden(now)})
	default:
		waiting = m.seekAdmission()
	}
	if g.member == nil && g.busy == "" {
		waiting = g.seekSeat()
	}
	if waiting == "" || g.waiting == "" {
		g.waitingSince, g.warned = now, false
	}
	if g.waiting == "" && waiting != "" {
		g.askAt = 0
	}
	g.waiting = waiting
	if !g.warned && now-g.waitingSince > absence {
		g.warned = true
		g.log.Warn("waiting to join the group", "reason", waiting)
	}
}

// survey is what the answers so far add up to.
type survey struct {
	term  uint64
	floor position
	// answers are those of the other voters' nodes.
	answers []heard
	// Of the other voters' nodes: those not heard from, those that have never had
	// a member, and those whose member is of another history.
	missing, blank, differing []string
}

// survey covers every node that is a voter, or would be if a membership in anyone's log is committed.
func (g *group) survey(own *answer) (s survey) {
	memberships := []membership{g.known}
	all := []*answer{own}
	for _, node := range slices.Sorted(maps.Keys(g.answers)) {
		all = append(all, g.answers[node].answer)
	}
	for _, a := range all {
		for _, r := range a.Pending {
			if r.newerThan(g.known) {
				memberships = append(memberships, r)
			}
		}
	}
	voters := map[string][]uint64{}
	for _, r := range memberships {
		for _, seat := range r.Seats {
			if seat.Voter && seat.Node != g.name() {
				voters[seat.Node] = append(voters[seat.Node], seat.ID)
			}
		}
	}
	for _, node := range slices.Sorted(maps.Keys(voters)) {
		a, ok := g.answers[node]
		if ok {
			s.answers = append(s.answers, a)
		}
		switch {
		case !ok:
			s.missing = append(s.missing, node)
		case a.differs:
			s.differing = append(s.differing, node)
		case slices.Contains(voters[node], a.ID):
			s.term = max(s.term, a.Term)
			if a.Last.compare(s.floor) > 0 {
				s.floor = a.Last
			}
		case a.ID == 0 && !a.Lost:
			s.blank = append(s.blank, node)
		}
	}
	return s
}

func (m *member) seekAdmission() (waiting string) {
	if m.admission == admitted && m.last.compare(m.floor) >= 0 {
		return ""
	}
	s := m.survey(m.standing(0))
	switch {
	case len(s.differing) > 0:
		return differsFrom(s.differing)
	case m.disputed() != "":
		return fmt.Sprintf("%s placed the group on other nodes: list origin.nodes in the same order everywhere, and start from empty folders", m.disputed())
	case len(s.missing) > 0 && m.admission == admitted:
		return fmt.Sprintf("its log is behind, and it needs a leader or %s to catch up from", list(s.missing))
	case len(s.missing) > 0:
		return fmt.Sprintf("it has restarted and cannot trust its disk until a leader vouches for it or %s answers: "+
			"start that node, or if it is gone for good see `freshet override`", list(s.missing))
	case len(s.blank) > 0 && m.admission == silent && max(s.floor.Index, m.last.Index) <= founding.Index:
		return fmt.Sprintf("%s has yet to found the group", list(s.blank))
	}
	if m.admission == silent && !s.mayBeLed() {
		m.restartTerms.surveyed = slices.MaxFunc([]position{s.floor, m.last}, position.compare)
	}
	m.admit(s.term, s.floor)
	return ""
}

// disputed names a node that founded the group with a different membership.
func (g *group) disputed() (node string) {
	for name, a := range g.answers {
		if a.Membership != g.known && a.Membership.Generation == 1 && g.known.Generation == 1 {
			node = min(cmp.Or(node, name), name)
		}
	}
	return node
}

// admit ends the member's silence. Later calls can only lower the floor: each one
// is sound, and an earlier one may count entries that died with their leader.
func (m *member) admit(term uint64, floor position) {
	if m.admission == admitted {
		if floor.compare(m.floor) < 0 {
			m.floor = floor
		}
		return
	}
	m.admission, m.floor = admitted, floor
	m.raiseTerm(term)
	m.restart(nil)
	m.log.Info("member admitted", "term", m.hard.Term, "last", m.last.Index, "floor", floor.Index)
}

// raiseTerm moves to at least the given term, with no vote left to give in it.
func (m *member) raiseTerm(term uint64) {
	if term > m.hard.Term || m.hard.Vote == 0 {
		m.hard.Term, m.hard.Vote = max(term, m.hard.Term), m.id
	}
}

// electable reports whether a request for votes, this member's or another's, reaches the floor.
func (m *member) electable(request *raftpb.Message) bool {
	return position{request.GetLogTerm(), request.GetIndex()}.compare(m.floor) >= 0
}

func list(nodes []string) string { return strings.Join(nodes, " and ") }
