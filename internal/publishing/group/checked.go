package group

import (
	"slices"
	"time"
)

// Members that were all restored from a backup agree with each other, so only something outside the group can show what
// they have lost. A group's log is *checked* once that has been asked since the group last stood still. It stays so through
// any restart that leaves two members running. One is not enough: it may have been cut off while the other two went on.
//
// A member that hears of a restart while the third is out of reach must assume that the third has restarted too. If that one was
// only paused or cut off, it assumes the same. Both are then *survivors*: each has run, with all that it ever acknowledged, since the
// log was last checked. Every quorum included one of the two, so between them they lack nothing, and they are checked again when they meet.

// Checked reports whether this run of the node has founded a group, has had SetChecked called, or has heard a member that is checked.
// It turns false again if a second member restarts, or for as long as one may have.
func (n *Node) Checked(group int) bool { return n.groups[group].checked }

// SetChecked says that the node's machine has been held against copies outside the group. It does nothing unless the node has a member.
func (n *Node) SetChecked(group int) {
	if g := n.groups[group]; g.member != nil && g.busy == "" {
		g.setChecked(true)
	}
}

func (g *group) setChecked(checked bool) {
	changed := g.checked != checked
	g.checked = checked
	if tell := g.node.options.CheckedChanged; changed && tell != nil {
		tell(g.number, checked)
	}
}

// learnChecked needs a member too. Without a log to compare, every answer seems to be of this node's history,
// and the node would carry the word over to whichever history it joins later.
func (g *group) learnChecked(h heard) {
	if g.member != nil && g.busy == "" && h.ID != 0 && !h.Unchecked && !h.differs && h.recent(h.at) {
		g.setChecked(true)
	}
}

// meetSurvivor checks the group again if this member and the one that answers are survivors, and a quorum.
// While a membership is pending, a quorum of that one may have gone on without either.
func (g *group) meetSurvivor(h heard) {
	m := g.member
	if m == nil || g.busy != "" || !m.isSurvivor() || !h.Survivor {
		return
	}
	sameVoters := h.Membership == g.known && len(h.Pending) == 0 && len(m.pending) == 0
	if sameVoters && !h.differs && h.recent(h.at) {
		g.setChecked(true)
	}
}

func (m *member) isSurvivor() bool { return m.survived && m.isCaughtUpVoter() }

// isCaughtUpVoter reports whether the member votes, and has every entry that its node helped to commit, in this run or an earlier one.
func (m *member) isCaughtUpVoter() bool {
	votes := slices.ContainsFunc(m.membership.Seats[:], func(s seat) bool { return s.Voter && s.ID == m.id })
	return votes && m.membership == m.known && m.admitted && m.last.compare(m.floor) >= 0
}

// recent reports whether an answer was given lately. One that has only been read lately may have waited out a pause of this node.
func (h heard) recent(now time.Duration) bool { return now-h.AskedAt < absence }

// stillSeated is seated, by an answer that is recent.
func (g *group) stillSeated(now time.Duration, node string) bool {
	return g.seated(now, node) && g.answers[node].recent(now)
}

// noteRestart comes before the answer to a question. A voter that has restarted asks before it joins any quorum, so a member
// that may have missed what the other two published stops being checked before it can tell them so, or lead them.
func (g *group) noteRestart(now time.Duration, from string, q *question) {
	if !q.Silent || g.restarted[from] == q.Start {
		return
	}
	if g.restarted == nil {
		g.restarted = map[string]uint64{}
	}
	g.restarted[from] = q.Start
	m, number := g.member, g.known.seatOf(from)
	if m == nil || number < 0 || !g.known.Seats[number].Voter || !m.admitted && m.last.Index <= founding.Index {
		return // founders are silent at first, too
	}
	another := slices.ContainsFunc(g.known.Seats[:], func(s seat) bool {
		return s.Voter && s.Node != from && g.stillSeated(now, s.Node) && !g.answers[s.Node].Unchecked
	})
	if g.checked {
		m.survived = m.isCaughtUpVoter()
	}
	if !another {
		g.setChecked(false)
	}
}

// Seatless reports whether the group is known to have no seat for this node.
func (n *Node) Seatless(group int) bool {
	g := n.groups[group]
	return g.busy == "" && g.member == nil && g.known.voters() > 0 && g.known.seatOf(g.name()) < 0
}
