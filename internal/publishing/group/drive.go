package group

import (
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/larkfeed/freshet/internal/publishing/wal"
)

func (m *member) receive(now time.Duration, from string, envelope Message) {
	message := envelope.raft
	m.notePacing(now, from, envelope)
	if m.phase != running || m.admission == silent || m.node.cycles.urgent || message.GetTo() != m.id {
		return
	}
	if !m.proof.mayHear(now, from, envelope) || !m.screen(now, from, message) {
		return
	}
	if message.GetType() == raftpb.MsgReadIndex {
		m.leadership.holdForBeat(message)
		return
	}
	m.restartTerms.noteVote(message)
	if l := m.leadership; l != nil && message.GetTerm() == l.term {
		l.hear(now, envelope)
	}
	m.step(message)
	m.election.heed(now, message)
	if message.GetType() == raftpb.MsgHeartbeatResp && m.established() {
		m.leadership.finishMove(now, from)
	}
	m.drive(now)
	if message.GetType() == raftpb.MsgHeartbeat && m.phase == running && m.leadership == nil {
		m.confirmations.follow(now)
		m.drive(now)
	}
}

func (m *member) step(message *raftpb.Message) {
	m.acknowledged = m.isRoutineAcknowledgement(message)
	_ = m.raft.Step(message) // it refuses only messages from ids that have left
}

// screen reports whether Raft may see a message.
func (m *member) screen(now time.Duration, from string, message *raftpb.Message) bool {
	current := message.GetTerm() >= m.hard.Term
	// Raft answers a message of an earlier term without taking it, and an acknowledgement of a later one deposes a leader.
	deposes := message.GetType() == raftpb.MsgAppResp && message.GetTerm() > m.hard.Term
	if current && !deposes && m.sums.contradictMessage(message) {
		m.proof.askSoon(now)
		return false
	}
	switch message.GetType() {
	case raftpb.MsgPreVote, raftpb.MsgVote:
		return m.electable(message)
	case raftpb.MsgHeartbeat:
		// A leader names as committed only an entry that this member has acknowledged.
		committed := position{message.GetLogTerm(), message.GetCommit()}
		if current && committed.Index > m.hard.Commit && !m.storage.holds(committed) {
			why := fmt.Sprintf("it acknowledged entry %d and no longer has it, so its disk went back in time", committed.Index)
			if !m.proof.hasOwnTail {
				m.vacate(why)
			} else if !m.saving { // or else at a later heartbeat
				m.quarantine(why, false, m.last.Index)
			}
			return false
		}
	case raftpb.MsgApp:
		return len(m.node.queued) < maxQueuedWrites && !m.node.logNeedsCutting()
	case raftpb.MsgAppResp:
		// An id must not help to commit its own removal: its copy is about to be given up.
		// And only a member of another history can acknowledge what this one has not sent.
		return m.latestMembership().has(message.GetFrom()) && (message.GetIndex() <= m.last.Index || message.GetTerm() > m.hard.Term)
	case raftpb.MsgHeartbeatResp, raftpb.MsgPreVoteResp, raftpb.MsgVoteResp:
		// Nor may it keep up a leader that can commit nothing, since an override leaves a leader alone.
		return m.latestMembership().has(message.GetFrom()) || message.GetTerm() > m.hard.Term && message.GetReject()
	case raftpb.MsgReadIndex:
		return m.established() // or Raft would queue it without limit
	case raftpb.MsgSnap:
		if offered := message.GetSnapshot().GetMetadata().GetIndex(); current && offered > m.hard.Commit {
			m.offeredAt = now
			m.fetch(now, from, offered)
			return false
		}
	}
	return true
}

// drive carries out all that Raft wants done.
func (m *member) drive(now time.Duration) {
	for m.phase == running && m.node.err == nil && m.raft.HasReady() {
		m.restartTerms.nameTermAfterRestart()
		ready := m.raft.Ready()
		var write *wal.Write
		if state := ready.HardState; state != nil {
			m.hard = wal.State{Term: state.GetTerm(), Vote: state.GetVote(), Commit: state.GetCommit()}
		}
		if ready.MustSync {
			write = &wal.Write{Entries: ready.Entries}
			m.sums.add(ready.Entries) // before the messages that rest on them
		}
		m.election.observe(now)
		var afterSync []*raftpb.Message
		var toApply *raftpb.Message
		messages := withoutNeedless(ready.Messages, m.acknowledged)
		m.acknowledged = false
		for _, message := range messages {
			switch {
			case message.GetType() == raftpb.MsgStorageAppend:
				afterSync = append(afterSync, message.Responses...)
			case message.GetType() == raftpb.MsgStorageApply:
				toApply = message
			case m.mustWaitForDisk(message):
				afterSync = append(afterSync, message)
			default:
				m.deliver(now, message)
			}
		}
		if write != nil || len(afterSync) > 0 && m.unsynced > 0 {
			m.persist(write, m.deliverLater(afterSync))
		} else {
			m.deliver(now, afterSync...)
		}
		if toApply != nil {
			m.committed = append(m.committed, toApply)
		}
		m.confirmations.take(now, ready.ReadStates)
		if !m.resting() {
			m.applyCommitted(now)
		}
		m.confirmations.deliver()
	}
	m.acknowledged = false
}

// mustWaitForDisk holds back two kinds of message that Raft would send at once.
// A candidate's term must outlive a crash, because a voter that has forgotten its
// vote learns the term from it. And a learner's log must never be ahead of every
// voter's, because it could then set a floor that no candidate reaches.
func (m *member) mustWaitForDisk(message *raftpb.Message) bool {
	to, _ := m.membership.find(message.GetTo())
	return message.GetType() == raftpb.MsgVote || message.GetType() == raftpb.MsgApp && !to.Voter
}

func (m *member) deliverLater(messages []*raftpb.Message) func(now time.Duration) {
	owed := m.raft
	return func(now time.Duration) {
		if m.raft == owed {
			m.deliver(now, messages...)
			m.drive(now)
		}
	}
}

func (m *member) deliver(now time.Duration, messages ...*raftpb.Message) {
	for _, message := range messages {
		l := m.leadership
		leads := l != nil && l.term == message.GetTerm()
		switch kind := message.GetType(); {
		case message.GetTo() == m.id:
			m.step(message)
		case m.admission == silent, (kind == raftpb.MsgPreVote || kind == raftpb.MsgVote) && !m.electable(message):
		case leads && kind == raftpb.MsgApp:
			l.emptyRepeatedProbe(message)
			l.stream(now, message.GetTo()).take(now, message)
		case leads && (kind == raftpb.MsgHeartbeat || kind == raftpb.MsgSnap):
			m.transmit(message, l.stream(now, message.GetTo()).report(now, message))
		case kind == raftpb.MsgHeartbeatResp:
			m.transmit(message, m.node.giveWay.report())
		case kind == raftpb.MsgApp && slices.ContainsFunc(message.Entries, isPlaceholder): // of a leadership that has ended
		default:
			m.transmit(message, pacing{})
		}
	}
}

// transmit sends one of Raft's messages to another node.
func (m *member) transmit(message *raftpb.Message, p pacing) {
	if m.storage.resendsDamagedEntry(message) {
		m.log.Error("found a damaged entry in memory, and will read it from the log again: check this machine's memory")
		m.storage.evict(len(m.storage.cache))
		return
	}
	if message.GetType() == raftpb.MsgHeartbeat {
		m.nameCommitted(message)
	}
	m.restartTerms.markRestart(message)
	m.sums.sign(message)
	if to, ok := m.nodeOf(message.GetTo()); ok {
		m.node.send(to, Message{Group: m.number, era: m.membership.Era, raft: message, pacing: p})
	}
}

// nameCommitted adds to a heartbeat the term of its commit index. Raft alone would have
// a rolled-back follower commit whatever it holds there, or panic if it holds nothing.
func (m *member) nameCommitted(heartbeat *raftpb.Message) {
	index := min(heartbeat.GetCommit(), m.handed.Index)
	term, err := m.storage.Term(index)
	if err != nil {
		index = 0
	}
	heartbeat.Commit, heartbeat.LogTerm = new(index), new(term)
}

// nodeOf also knows ids that are newer than the applied membership, since one may lead.
func (m *member) nodeOf(id uint64) (string, bool) {
	for _, r := range []membership{m.membership, m.latestMembership(), m.known} {
		if s, ok := r.find(id); ok {
			return s.Node, true
		}
	}
	return "", false
}
