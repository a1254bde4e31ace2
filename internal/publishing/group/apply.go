package group

import (
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/larkfeed/freshet/internal/model/seating"
	"github.com/larkfeed/freshet/internal/publishing/wal"
)

// proposal waits for the entry at its index. A leader never overwrites its own
// log and proposals end with its leadership, so that entry is the one proposed.
type proposal struct {
	index uint64
	at    time.Duration
	done  func(uint64, error)
}

func (m *member) propose(now time.Duration, entry []byte, done func(uint64, error)) error {
	if m.membership.voters() < 2 {
		return fmt.Errorf("%w: it has one voter, and a publish needs two disks", ErrBusy)
	}
	if !hasChecksum(entry) {
		entry = WithChecksum(entry)
	}
	if !m.nameTerm(now) || m.raft.Propose(entry) != nil {
		return fmt.Errorf("%w: it is changing leader, or its members are slow", ErrBusy)
	}
	m.leadership.noteProposal(now, len(entry)+entryOverhead)
	if done != nil {
		m.leadership.proposals = append(m.leadership.proposals, proposal{m.last.Index + 1, now, done})
	}
	m.drive(now)
	return nil
}

// nameTerm reports whether the member leads, and has its term's entry in the log.
func (m *member) nameTerm(now time.Duration) bool {
	r := m.leadership
	if r != nil && !r.named && m.raft.Propose(WithChecksum(m.node.options.TermEntry(false))) == nil {
		r.named = true
		m.drive(now)
	}
	if r != nil && r.renaming && m.leadership == r && m.raft.Propose(WithChecksum(m.node.options.TermEntry(false))) == nil {
		r.renaming = false
		m.drive(now)
	}
	return r != nil && r.named && !r.renaming && m.leadership == r
}

// restingBytes is the most that a follower lets gather, and maxApplyingBytes the most that Raft gives out to be applied.
const restingBytes, maxApplyingBytes = 4 << 20, 16 << 20

// resting reports whether committed entries may wait. Nobody waits for a follower's rows, so it
// applies them in bulk, at each confirmation. What the entries of one group touch in common
// then comes into the processor's cache once, and the lane wakes once.
func (m *member) resting() bool {
	if m.leadership != nil || m.leader == raft.None || len(m.confirmations.confirmed) > 0 || len(m.pending) > 0 {
		return false
	}
	bytes := 0
	for _, message := range m.committed {
		bytes += Message{raft: message}.Size()
	}
	return bytes < restingBytes
}

// applyCommitted stops at entries that must first be read from the disk.
func (m *member) applyCommitted(now time.Duration) {
	for len(m.committed) > 0 {
		message := m.committed[0]
		if slices.ContainsFunc(message.Entries, isPlaceholder) {
			m.readCommitted(message)
			return
		}
		m.committed = m.committed[1:]
		m.apply(now, message)
	}
	m.committed = nil
}

// readCommitted reads the entries of the first of committed, unless they are being read.
func (m *member) readCommitted(message *raftpb.Message) {
	if m.beingRead == message {
		return
	}
	m.beingRead = message
	m.storage.read(ReadToApplyLane, message.Entries, func(now time.Duration, read []*raftpb.Entry) {
		if m.beingRead != message { // Raft has been stopped
			return
		}
		m.beingRead, message.Entries = nil, read
		m.applyCommitted(now)
		m.confirmations.deliver()
		m.drive(now)
	})
}

// apply passes committed entries to the machine's lane. Memberships take effect here and now.
func (m *member) apply(now time.Duration, message *raftpb.Message) {
	if m.node.err != nil {
		return
	}
	entries := message.Entries
	waiting := make([]func(uint64, error), len(entries))
	// A checksum shows that an entry is whole, but not that it is the right one: a flipped pointer may lead to another.
	// So each is held to the log's own record of its place. A follower that skipped one would not know.
	logged := make([]wal.Entry, len(entries))
	timed := timedApply{asFollower: m.leadership == nil}
	for i, e := range entries {
		timed.bytes += int64(len(e.Data))
		logged[i] = m.storage.record(m.handed.Index + 1)
		if l := logged[i]; l.Index != e.GetIndex() || l.Term != e.GetTerm() || l.Type != e.GetType() {
			m.node.fail(errDamagedEntry)
			return
		}
		m.handed = position{e.GetTerm(), e.GetIndex()}
		if e.GetType() == raftpb.EntryConfChange {
			m.applyMembership(now)
		}
		if r := m.leadership; r != nil && len(r.proposals) > 0 && r.proposals[0].index == e.GetIndex() {
			timed.proposedAt = append(timed.proposedAt, max(r.proposals[0].at, r.hinderedAt))
			waiting[i], r.proposals = r.proposals[0].done, r.proposals[1:]
		}
	}
	tellRaft := m.deliverLater(message.Responses)
	m.onMachine(func(now time.Duration) {
		began := m.node.options.Wall()
		for i, e := range entries {
			// Raft logs an empty entry at the start of a term, and in place of a change of members that it is not ready for.
			if l := logged[i]; l.Type != raftpb.EntryNormal && e.GetType() != raftpb.EntryNormal || l.Length == 0 && len(e.Data) == 0 {
				continue
			}
			if result, err := m.applyEntry(now, e.Data, logged[i]); waiting[i] != nil {
				waiting[i](result, err)
			}
		}
		timed.took = m.node.options.Wall().Sub(began)
	}, func(now time.Duration) {
		timed.addTo(&m.node.work, now)
		tellRaft(now)
		if m.established() && m.membership.voters() < seats {
			m.leadership.promote() // at once, since a move leaves the group with two voters until then
			m.drive(now)
		}
	})
}

// applyEntry runs on the machine's lane.
func (m *member) applyEntry(now time.Duration, data []byte, logged wal.Entry) (uint64, error) {
	if _, entry := cutChecksum(data); logged.Matches(entry) {
		result, err := m.machine.Apply(now, entry)
		// A refusal may be of a bit that flipped meanwhile, and then the other members have not refused.
		if err == nil || logged.Matches(entry) {
			return result, err
		}
	}
	m.machine.MarkDamaged()
	return 0, ErrNotLeader // the entry will be applied after the reload, and a retry is answered then
}

func (m *member) applyMembership(now time.Duration) {
	next := m.pending[0].membership
	m.pending = m.pending[1:]
	for _, change := range m.membership.changesTo(next) {
		m.raft.ApplyConfChange(change)
	}
	if seating.Copies(m.membership.position().Seats, next.position().Seats) > 0 {
		m.election.departureAt = now
	}
	m.membership = next
	m.learn(next)
	m.log.Info("membership changed", "generation", next.Generation, "members", next.describe(), "incoming", next.incoming().Node)
	// Record the commit, or after a crash the member would wait to hear from a node that has left.
	m.persist(&wal.Write{}, func(time.Duration) {})
}

// failRequests ends all that waits on this member.
func (m *member) failRequests() {
	if m.leadership != nil {
		for _, p := range m.leadership.proposals {
			p.done(0, ErrNotLeader)
		}
		m.leadership.proposals = nil
	}
	m.confirmations.failAll()
}
