package group

// A member's log may end in entries that it does not know to be committed, and that the next leader lacks. Raft overwrites
// them, since an election proves that they were not acknowledged. But that proof rests on the voters' disks, and after a
// restore from a backup the entries may have been acknowledged all the same, and be on no other folder.
//
// Both holders of such an entry must have restarted, with no leader left to vouch for them, and one of them must have
// voted in the next term. So a term that was won with such a vote says so in its name: it is *after a restart*.
// Its voter had surveyed every other voter, and helps to elect no log short of theirs. If a member all the
// same has entries that this term went on without, it was on another folder at the survey. It quarantines its rows.
//
// Two rules keep other faults from quarantining a member, or from losing its entry:
//
//   - no log has the first entry of such a term without the one that names it;
//   - a leader takes no publish until it has committed an entry of its term. So whoever stores a publish knows of
//     that commit, and only the term of a member's last committed entry can have more that were acknowledged.

import (
	"bytes"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// afterRestartMark is the context of a vote that rests on a survey.
var afterRestartMark = []byte("after a restart")

// restartTerms is what a member knows of terms that are after a restart.
type restartTerms struct {
	member *member

	// surveyed is the best log in the survey that admitted the member, unless the group may then have had a leader.
	surveyed position
	// restartTerm is the last term that is after a restart if it is won, and namedTerm the last such term that the member has won.
	restartTerm, namedTerm uint64
}

// mayBeLed reports whether one of the voters leads, or may have been elected since it answered. The answers
// were given at different times, so the best log may be of a term that an earlier answer's member went on to win.
func (s survey) mayBeLed() bool {
	for _, early := range s.answers {
		if early.Leading || slices.ContainsFunc(s.answers, func(late heard) bool {
			return early.Last.Term < late.Last.Term && (late.Working || late.at-early.at > absence)
		}) {
			return true
		}
	}
	return false
}

// noteVote follows each Raft message that the member takes or sends.
func (t *restartTerms) noteVote(message *raftpb.Message) {
	switch message.GetType() {
	case raftpb.MsgVote:
		// A later log than any in the survey has been through an election since.
		if (position{message.GetLogTerm(), message.GetIndex()}).compare(t.surveyed) <= 0 {
			t.restartTerm = max(t.restartTerm, message.GetTerm())
		}
	case raftpb.MsgVoteResp:
		if bytes.Equal(message.Context, afterRestartMark) {
			t.restartTerm = max(t.restartTerm, message.GetTerm())
		}
	}
}

// markRestart prepares a message that is about to be sent.
func (t *restartTerms) markRestart(message *raftpb.Message) {
	t.noteVote(message)
	switch last := len(message.Entries) - 1; {
	case message.GetType() == raftpb.MsgVoteResp && !message.GetReject() && message.GetTerm() == t.restartTerm:
		message.Context = afterRestartMark
	case message.GetType() == raftpb.MsgApp && last >= 0 && t.member.outline.beginsAfterRestart(message.Entries[last].GetIndex()):
		message.Entries = message.Entries[:last] // Raft sends it again, with the next
	}
}

// nameTermAfterRestart must come before each Ready, so that the term's first two entries are logged in one write.
func (t *restartTerms) nameTermAfterRestart() {
	m := t.member
	if t.restartTerm <= t.namedTerm || t.restartTerm < m.hard.Term {
		return
	}
	status := m.raft.BasicStatus()
	if status.RaftState == raft.StateLeader && status.GetTerm() == t.restartTerm && m.leadership == nil &&
		m.raft.Propose(WithChecksum(m.node.options.TermEntry(true))) == nil {
		t.namedTerm = t.restartTerm
	}
}

// extendOutline adds an entry to the outline. It calls data only if it needs that.
func (m *member) extendOutline(at position, kind raftpb.EntryType, length int, data func() []byte) {
	m.outline.add(at, kind, length, data)
	if run := &m.outline.Runs[len(m.outline.Runs)-1]; run.NamedAt == at.Index {
		_, entry := cutChecksum(data())
		run.AfterRestart = m.node.options.IsAfterRestart(entry)
	}
}

func (o outline) beginsAfterRestart(index uint64) bool {
	for _, run := range slices.Backward(o.Runs) {
		if run.First <= index {
			return run.First == index && run.AfterRestart
		}
	}
	return false
}

// judgeTail is for another log whose committed entries this one holds. It returns an index from which an election has proved that none
// of the other's entries was acknowledged, or zero. mayHaveLost says that this log has gone on without some of them, and with no such proof.
func (o outline) judgeTail(other *excerpt) (void uint64, mayHaveLost bool) {
	run := len(other.Runs) - 1
	for run >= 0 && other.Runs[run].First > other.Committed {
		run--
	}
	at := slices.IndexFunc(o.Runs, func(ours termRun) bool { return run >= 0 && ours.Number == other.Runs[run].Number })
	if at < 0 {
		return 0, false
	}
	for _, later := range o.Runs[at+1:] {
		if later.AfterRestart && o.end(at) < other.end(run) {
			return 0, true
		}
		if later.Number > other.Runs[len(other.Runs)-1].Number {
			return min(o.end(at), other.end(run)) + 1, false
		}
	}
	return 0, false
}

// hasCommittedInTerm reports whether the last term in the log has a committed entry.
func (m *member) hasCommittedInTerm() bool {
	return m.outline.Runs[len(m.outline.Runs)-1].First <= m.hard.Commit
}
