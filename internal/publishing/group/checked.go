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
//
// A restarted member hears that the log is checked before it has caught up. Until it has, that is *hearsay*: its disk may be old, so it
// does not count as running, and tells nobody. Otherwise it would vouch for a lagging third member when the second returns on an old disk too.
//
// An incoming member (move.go) never has more than hearsay: it and one voter may both have been cut off while the other two went on.
// For the same reason a member that has left its seat is not believed, and its node forgets that the log was checked.

// checkState is what a node knows of whether its group has been checked.
type checkState uint8

const (
	unchecked checkState = iota
	// checkedByPeer rests on another member's word, which may be only hearsay.
	checkedByPeer
	// checkedHere follows the founding, Node.SetChecked, or a meeting of two survivors.
	checkedHere
)

// Checked reports whether this run of the node has founded a group, has had SetChecked called, or has heard a member that is checked.
// It turns false again if a second member restarts, or for as long as one may have.
func (n *Node) Checked(group int) bool { return n.groups[group].check != unchecked }

// CheckedByAllInReach reports whether this node is checked, and has heard so from every voter that it reaches and whose log agrees.
// Until then, the restart of a single member can leave the group unchecked again.
func (n *Node) CheckedByAllInReach(now time.Duration, group int) bool {
	g := n.groups[group]
	return g.vouches() && !slices.ContainsFunc(g.known.Seats[:], func(s seat) bool {
		if !s.Voter || !g.seated(now, s.Node) {
			return false
		}
		h := g.answers[s.Node]
		return h.Unchecked && !h.differs
	})
}

// CheckedByQuorum reports whether two voters know that the log lost nothing when the group last stood still: this node,
// and another that has lately said so. That knowledge then outlives a change of leader.
func (n *Node) CheckedByQuorum(now time.Duration, group int) bool {
	g := n.groups[group]
	return g.vouches() && g.hearsCheckedVoter(now, "")
}

// SetChecked says that the node's machine has been held against copies outside the group. It does nothing unless the node has a member.
func (n *Node) SetChecked(group int) {
	if g := n.groups[group]; g.member != nil && g.busy == "" {
		g.setCheck(checkedHere)
	}
}

func (g *group) setCheck(next checkState) {
	wasChecked, checked := g.check != unchecked, next != unchecked
	g.check = next
	if tell := g.node.options.CheckedChanged; checked != wasChecked && tell != nil {
		tell(g.number, checked)
	}
}

// learnChecked needs a member too. Without a log to compare, every answer seems to be of this node's history,
// and the node would carry the word over to whichever history it joins later.
func (g *group) learnChecked(from string, h heard) {
	if g.member == nil || g.busy != "" {
		return
	}
	vouches := g.known.has(h.ID) && !h.Unchecked && !h.differs && g.speaksForNow(h.at, from)
	switch {
	case vouches && g.check == unchecked:
		g.setCheck(checkedByPeer)
	case !vouches && g.hasOnlyHearsay() && !g.hearsCheckedVoter(h.at, ""):
		g.doubt(h.at) // whoever said so has taken it back
	}
}

// hasOnlyHearsay reports whether the node has another's word that the log is checked, and has yet to catch up with a leader or to get its seat.
func (g *group) hasOnlyHearsay() bool {
	return g.check == checkedByPeer && (g.member == nil || g.member.confirmations.currentAsOf == 0 || g.isIncoming())
}

// vouches reports whether the node tells others that the log is checked.
func (g *group) vouches() bool { return g.check != unchecked && !g.hasOnlyHearsay() }

// hearsCheckedVoter reports whether a voter on any other node but except has said lately that it is checked.
func (g *group) hearsCheckedVoter(now time.Duration, except string) bool {
	return slices.ContainsFunc(g.known.Seats[:], func(s seat) bool {
		return s.Voter && s.Node != except && g.seated(now, s.Node) && g.speaksForNow(now, s.Node) && !g.answers[s.Node].Unchecked
	})
}

// awaitsCheck reports whether this member does not count as running, though the other two can make it so. Another restart
// now would be a cold start. After a real one it reports false, since only the relays or an operator can end that.
func (g *group) awaitsCheck(now time.Duration) bool {
	if g.vouches() || g.member.isSurvivor() {
		return false
	}
	survivors := 0
	for _, s := range g.known.Seats {
		if s.Voter && s.Node != g.name() && g.seated(now, s.Node) && g.answers[s.Node].Survivor {
			survivors++
		}
	}
	return survivors >= 2 || g.hearsCheckedVoter(now, "")
}

// meetSurvivor checks the group again if this member and the one that answers are survivors, and a quorum.
// While a membership is pending, a quorum of that one may have gone on without either.
func (g *group) meetSurvivor(from string, h heard) {
	m := g.member
	if m == nil || g.busy != "" || !m.isSurvivor() || !h.Survivor {
		return
	}
	sameVoters := h.Membership == g.known && len(h.Pending) == 0 && len(m.pending) == 0
	if sameVoters && !h.differs && g.speaksForNow(h.at, from) {
		g.setCheck(checkedHere)
	}
}

func (m *member) isSurvivor() bool { return m.survived && m.isCaughtUpVoter() }

// isCaughtUpVoter reports whether the member votes, and has every entry that its node helped to commit, in this run or an earlier one.
func (m *member) isCaughtUpVoter() bool {
	votes := slices.ContainsFunc(m.membership.Seats[:], func(s seat) bool { return s.Voter && s.ID == m.id })
	return votes && m.membership == m.known && m.admission == admitted && m.last.compare(m.floor) >= 0
}

// recent reports whether an answer was given lately. One that has only been read lately may have waited out a pause of this node.
func (h heard) recent(now time.Duration) bool { return now-h.AskedAt < absence }

// nodeRun names one run of a node.
type nodeRun struct {
	Node  string
	Start uint64
}

// heardRestart is the last restart of another node that this one has heard of.
type heardRestart struct {
	start uint64
	at    time.Duration
}

// speaksForNow reports whether an answer is recent, and cannot be from before its node's last restart, or this node's last doubt.
func (g *group) speaksForNow(now time.Duration, node string) bool {
	h, restart := g.answers[node], g.restarted[node]
	ofLastRun := h.Run == restart.start || h.AskedAt >= restart.at
	return h.recent(now) && ofLastRun && h.AskedAt >= g.doubtedAt
}

// noteRestarts comes before the answer to a question. A voter that has restarted asks before it joins any quorum, so a member
// that may have missed what the other two published stops being checked before it can tell them so, or lead them.
// If it is cut off from one of the two, the other passes that one's restart on.
func (g *group) noteRestarts(now time.Duration, from string, q *question) {
	if q.Silent {
		g.noteRestart(now, nodeRun{from, q.Start})
	}
	if other := q.AlsoRestarted; other.Node != "" && other.Node != g.name() {
		g.noteRestart(now, other)
	}
}

// noteMissedRestart comes before an answer is recorded. The node may have counted on that voter's previous answer when another
// restarted. If this one is from a new run, the voter may have been down by then, though none of its questions came.
func (g *group) noteMissedRestart(now time.Duration, from string, a *answer) {
	previous, ok := g.answers[from]
	if !ok || previous.Run == a.Run || a.AskedAt < previous.AskedAt {
		return
	}
	for node, restart := range g.restarted {
		if node != from && restart.at > previous.AskedAt {
			g.noteRestart(now, nodeRun{from, a.Run})
			return
		}
	}
}

// noteEmptiedVoter has a restarted member pass on that another voter has lost its member. Such a node is never silent, so it does not tell.
func (g *group) noteEmptiedVoter(now time.Duration, from string, a *answer) {
	if m := g.member; m != nil && m.admission == silent && a.ID == 0 {
		g.noteRestart(now, nodeRun{from, a.Run})
	}
}

func (g *group) noteRestart(now time.Duration, run nodeRun) {
	if g.restarted[run.Node].start == run.Start {
		return
	}
	if g.restarted == nil {
		g.restarted = map[string]heardRestart{}
	}
	g.restarted[run.Node] = heardRestart{run.Start, now}
	switch {
	case !g.restartMatters(run.Node):
	case g.vouches():
		g.member.survived = g.member.isCaughtUpVoter()
		if !g.hearsCheckedVoter(now, run.Node) {
			g.doubt(now)
		}
	case g.member.isSurvivor():
		g.doubt(now)
	default:
		g.alsoRestarted, g.askAt = run, 0
		g.doubt(now)
	}
}

// doubt makes the node unchecked. An answer that is already on its way cannot undo that.
func (g *group) doubt(now time.Duration) {
	g.doubtedAt = now
	g.setCheck(unchecked)
}

// restartMatters reports whether a silent node is a voter that may have forgotten entries. Founders are silent at first, too.
func (g *group) restartMatters(node string) bool {
	m, number := g.member, g.known.seatOf(node)
	if m == nil || number < 0 || !g.known.Seats[number].Voter {
		return false
	}
	return m.admission == admitted || m.last.Index > founding.Index
}
