package group

// Raft takes two entries with one index and term for the same, and a follower's committed entries for the
// leader's. After a restore from a backup or an override neither need be so: a group then has two histories,
// which use the same numbers. A member of the other history would acknowledge entries that it has never
// been sent, lead with the wrong log, or have its own overwritten by a snapshot.
//
// So questions and answers carry an excerpt of each log's terms, with their random ids (terms.go), and:
//
//   - a member takes nothing from a leader until that leader, in that term, has said that it holds the member's
//     committed entries, and that no terms clash. A leader's log only grows, so that stays true for the term.
//   - two members that are known to be of different histories exchange no Raft message, and count as
//     absent for each other. Each keeps its data, until an override says which history stands.

import (
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// maxHeld bounds the messages of a leader that wait for its check of this member's log.
const maxHeld = 4

// subject names the state of a member's log that was checked.
type subject struct {
	ID, Term, Committed uint64
	Last                position
}

// logCheck is what outline.judge found of the asker's log.
type logCheck struct {
	Of           subject
	Holds, Clash bool
	// HoldsAll says that it also has the entries that the asker does not know to be committed.
	HoldsAll bool
	// Void and MayHaveLost are what outline.judgeTail found.
	Void        uint64 `json:",omitempty"`
	MayHaveLost bool   `json:",omitempty"`
	// Sums are for the asker to check, since the terms alone cannot show all that differs. See sums.go.
	Sums []summed `json:",omitempty"`
}

// proof is which leader a member may follow.
type proof struct {
	member *member

	provedBy leaderInTerm
	// hasOwnTail says that the member then had entries which that leader lacked, and which were not known to be void.
	hasOwnTail bool
	// held are messages of a leader whose logCheck has not come, so that it need not send them again.
	held    []heldMessage
	proveAt time.Duration
}

type leaderInTerm struct {
	node string
	term uint64
}

type heldMessage struct {
	from    string
	message Message
}

func (p *proof) subject() subject {
	m := p.member
	return subject{ID: m.id, Term: m.hard.Term, Committed: p.requiredCommit(), Last: m.last}
}

// requiredCommit is how much of its log the member asks others to hold. One that went on alone and was
// overruled has acknowledged nothing since, so what it then declared to be committed does not count.
func (p *proof) requiredCommit() uint64 {
	m := p.member
	if m.overruled() {
		return m.membership.Base
	}
	return m.hard.Commit
}

func (p *proof) excerpt() *excerpt { return p.member.outline.excerpt(p.requiredCommit()) }

func (p *proof) checkLogOf(from string, q *question) *logCheck {
	m := p.member
	v := &logCheck{Of: q.Subject, Sums: m.sumsFor(from, q.Log)}
	v.Holds, v.Clash = m.outline.judge(q.Log)
	v.HoldsAll, _ = m.outline.judge(&excerpt{q.Log.outline, q.Log.Last})
	v.Void, v.MayHaveLost = m.outline.judgeTail(q.Log)
	if isTrimmed := q.Log.Committed < m.sums.log[0].Index; isTrimmed && v.Holds && m.machine.Contradicts(q.Landmark) {
		v.Holds, v.HoldsAll, v.Clash = false, false, true
	}
	return v
}

// weigh notes what an answer shows about the two logs, given the one before it.
func (p *proof) weigh(h *heard, earlier heard) {
	m := p.member
	if h.Log == nil {
		return
	}
	holdsTheirs, clash := m.outline.judge(h.Log)
	h.contained = holdsTheirs && !clash
	// A leader has all that was committed by its term. Otherwise one of the two has all that the other has committed.
	h.differs = clash || !holdsTheirs && m.leadership != nil && m.hard.Term >= h.Term
	holdsOurs := true
	if v := h.LogCheck; v != nil && v.Of.ID == m.id {
		holdsOurs = v.Holds
		h.differs = h.differs || v.Clash || !v.Holds && (!holdsTheirs || h.Leading && h.Term >= v.Of.Term)
	}
	// What a leader's log has shown stays true when it has stepped down.
	if earlier.differs && earlier.Run == h.Run && earlier.ID == h.ID && !(holdsOurs && holdsTheirs) {
		h.differs = true
	}
}

// heldBy reports whether an answer shows that its node has the member's committed entries, as they are now.
func (p *proof) heldBy(a *answer) bool {
	v, own := a.LogCheck, p.subject()
	return v != nil && v.Holds && v.Of.ID == own.ID && v.Of.Committed == own.Committed && v.Of.Last == own.Last
}

// take lets the member follow a leader that has vouched for its log.
func (p *proof) take(now time.Duration, from string, h heard) {
	m := p.member
	if !h.Leading || h.Term < m.hard.Term {
		return // not a current leader
	}
	if h.differs || !p.heldBy(h.answer) {
		return // following it could lose committed entries
	}
	p.hasOwnTail = !h.LogCheck.HoldsAll && h.LogCheck.Void == 0
	if p.hasOwnTail && h.LogCheck.MayHaveLost {
		if !m.saving { // or else at a later answer
			m.quarantine("it has entries that the group went on without, perhaps from a backup", false, m.last.Index)
		}
		return
	}
	p.provedBy = leaderInTerm{from, h.Term}
	held := p.held
	p.held = nil
	for _, waiting := range held {
		if waiting.from == from && waiting.message.raft.GetTerm() == h.Term {
			m.receive(now, from, waiting.message)
		}
	}
}

// mayHear reports whether a Raft message is of the member's history.
func (p *proof) mayHear(now time.Duration, from string, message Message) bool {
	m := p.member
	r := message.raft
	switch {
	case m.answers[from].differs:
		return false
	case message.era < m.known.Era && !m.known.has(r.GetFrom()):
		return false // an override has left the sender out
	case message.era > max(m.known.Era, m.latestMembership().Era):
		p.askSoon(now)
		return false
	}
	switch r.GetType() {
	case raftpb.MsgApp, raftpb.MsgHeartbeat, raftpb.MsgSnap, raftpb.MsgTimeoutNow, raftpb.MsgReadIndexResp:
	default:
		return true
	}
	sender := leaderInTerm{from, r.GetTerm()}
	if sender.term >= m.hard.Term && m.last.Index <= founding.Index {
		p.provedBy = sender // every history begins alike
	}
	if sender == p.provedBy || sender.term < m.hard.Term { // Raft refuses an earlier term by itself
		return true
	}
	p.held = append(p.held[max(0, len(p.held)-maxHeld+1):], heldMessage{from, message})
	p.askSoon(now)
	return false
}

// askSoon sends the questions now, unless it has done so within a tick.
func (p *proof) askSoon(now time.Duration) {
	if now >= p.proveAt {
		p.proveAt, p.member.askAt = now+TickEvery, 0
		p.member.ask(now)
	}
}

// differing names the nodes that are up with a member of another history.
func (g *group) differing(now time.Duration) (nodes []string) {
	for node, h := range g.answers {
		if h.differs && g.up(now, node) {
			nodes = append(nodes, node)
		}
	}
	slices.Sort(nodes)
	return nodes
}

// differsFromLeader reports whether the group's leader is of another history.
func (g *group) differsFromLeader(now time.Duration) bool {
	return slices.ContainsFunc(g.differing(now), func(node string) bool {
		return g.answers[node].Leading && g.known.Era == g.answers[node].Membership.Era
	})
}

func differsFrom(nodes []string) string {
	return fmt.Sprintf("its log differs from that of %s, as after a restore from a backup, so it keeps its data and stays out: "+
		"restart the nodes on folders of one history, or choose one with `freshet override --from NODE`", list(nodes))
}

// learnCommit takes up another member's word that a change of membership is committed. Its leader may have
// died before it told this member, which would then go on waiting for the votes of the old membership.
func (m *member) learnCommit(h heard) {
	if !h.contained || h.differs || m.phase != running || m.leader != 0 || m.unsynced > 0 {
		return
	}
	committed := h.Log.Committed
	if slices.ContainsFunc(m.pending, func(p pendingMembership) bool { return m.hard.Commit < p.index && p.index <= committed }) {
		if h.Term > m.hard.Term {
			m.raiseTerm(h.Term) // leaders of earlier terms may lack those entries
		}
		m.hard.Commit = committed
		m.restart(nil)
	}
}
