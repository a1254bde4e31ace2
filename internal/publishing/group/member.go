package group

import (
	"encoding/json"
	"fmt"
	"io"
	"log"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"

	"github.com/larkfeed/freshet/internal/publishing/wal"
)

// quietLogger drops Raft's own account of events, but still panics where Raft does.
var quietLogger = &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)}

// member is one Raft id, from the time that it takes a seat until it is given up. It keeps the log, and drives Raft.
// Each of the protocols around Raft has a type of its own, with the state that only it needs.
//
// Invariant: storage.base.Index <= saved <= handed.Index <= hard.Commit <= last.Index.
type member struct {
	*group
	id uint64

	phase     phase
	admission admission
	// runningSince is when it last entered that phase.
	runningSince time.Duration
	// floor covers every entry that the member may have acknowledged before it started. See rejoin.go.
	floor position
	// survived says that it was a voter, caught up, when it last heard of a restart while the group was checked. See checked.go.
	survived bool
	// generation counts restarts, of which only the last takes effect.
	generation int
	// fetchAt is the earliest time for its next snapshot.
	fetchAt time.Duration
	// need is what its leader last said of it, and sparedAt when it last said that the group does not wait for it.
	need     need
	sparedAt time.Duration
	// offeredAt is when it was last offered a snapshot, and foundDamagedAt when it last had to put off a reload.
	offeredAt, foundDamagedAt time.Duration
	// isHurried is read by its bulk work; see bulk.go.
	isHurried atomic.Bool

	// raft is nil unless the member is running. leader is whom it follows, or its own id, or raft.None.
	raft    *raft.RawNode
	leader  uint64
	storage *storage
	// hard and last include what is still on its way to the disk.
	hard     wal.State
	last     position
	unsynced int
	// acknowledged says that Raft has taken a routine acknowledgement since its last Ready; see beat.go.
	acknowledged bool
	// outline is of the log up to last.
	outline outline
	sums    sums
	// committed is what Raft has given out to be applied, and is not yet handed on.
	committed []*raftpb.Message
	// beingRead is the first of those, while its entries are read from the disk.
	beingRead *raftpb.Message
	// handed is the last entry passed to the machine's lane, and membership is as of that entry.
	handed     position
	membership membership
	pending    []pendingMembership
	// firstMembership is the one that its log starts from.
	firstMembership membership
	// saved is the index that the checkpoint covers.
	saved uint64
	// replayTo is what its log had committed when the node started.
	replayTo uint64
	// uncopiedAfter is what handed was when a cycle last had no room to copy the entries after it.
	uncopiedAfter position
	// ledAt is the last tick at which it knew of a leader, or zero.
	ledAt time.Duration

	election      election
	leadership    *leadership // nil unless it leads
	confirmations confirmations
	proof         proof
	restartTerms  restartTerms
	rowCheck      rowCheck
}

type pendingMembership struct {
	index uint64
	membership
}

// persist writes w with the member's hard state.
func (m *member) persist(w *wal.Write, then func(now time.Duration)) {
	if w != nil {
		w.Group, w.State = m.number, m.hard
		for _, e := range w.Entries {
			m.last = position{e.GetTerm(), e.GetIndex()}
			m.extendOutline(m.last, e.GetType(), len(e.Data), e.GetData)
			m.notePending(e)
		}
	}
	m.unsynced++
	m.node.write(forDisk(w), func(now time.Duration, stored []wal.Entry) {
		m.unsynced--
		if w != nil {
			m.storage.append(stored, w.Entries)
		}
		then(now)
	})
}

// notePending keeps pending in step with an entry that goes at the end of the log.
func (m *member) notePending(e *raftpb.Entry) {
	m.pending = slices.DeleteFunc(m.pending, func(p pendingMembership) bool { return p.index >= e.GetIndex() })
	if e.GetType() != raftpb.EntryConfChange {
		return
	}
	var change raftpb.ConfChange
	next := pendingMembership{index: e.GetIndex()}
	if proto.Unmarshal(e.Data, &change) != nil || json.Unmarshal(change.Context, &next.membership) != nil {
		m.node.fail(fmt.Errorf("group %d: entry %d is not a membership", m.number, e.GetIndex()))
	}
	m.pending = append(m.pending, next)
}

// findPending reads from the log the memberships that are yet to be applied.
func (m *member) findPending() {
	for i, e := range m.storage.entries {
		if e.Type == raftpb.EntryConfChange && e.Index > m.handed.Index {
			m.notePending(m.storage.entry(i))
		}
	}
}

// latestMembership is the last membership in the log, committed or not.
func (m *member) latestMembership() membership {
	if len(m.pending) > 0 {
		return m.pending[len(m.pending)-1].membership
	}
	return m.membership
}

// working reports whether the member's group has lately had a leader that could acknowledge publishes.
func (m *member) working(now time.Duration) bool {
	return m.admission == admitted && m.membership.voters() > 1 && (m.leader != raft.None || m.ledAt > 0 && now-m.ledAt < absence)
}

func (m *member) tick(now time.Duration) {
	if m.phase != running {
		return
	}
	m.poll(now)
	m.evictEntries()
	if m.admission == silent {
		return
	}
	if m.leader != raft.None {
		m.ledAt, m.changedAt = now, now
	}
	if m.leadership != nil && m.leadership.mustStepDown(now) {
		m.leadership.stepDown(now)
		return
	}
	if l := m.leadership; l != nil {
		l.lead(now)
		l.recordOverrides(now)
	} else {
		m.election.follow(now)
	}
	m.rowCheck.compare(now)
	m.drive(now)
	m.confirmations.tick(now)
	m.drive(now)
}

// evictEntries leaves to the disk what has been applied, and sent to every member that is keeping up.
func (m *member) evictEntries() {
	done := m.handed.Index
	if m.leadership != nil {
		for _, progress := range m.leadership.progress() {
			if progress.State == tracker.StateReplicate {
				done = min(done, progress.Next-1)
			}
		}
	}
	m.storage.evictThrough(done)
}

func (m *member) poll(now time.Duration) {
	if m.polling || m.handed.Index == 0 {
		return
	}
	m.polling = true
	// A note speaks for one leadership, and must not reach the log in a later one.
	leadership := m.leadership
	hurry := leadership != nil && m.condition.Digesting && m.rowCheck.comparisonAwaited(now)
	asOf := m.confirmations.takeUntold()
	var condition Condition
	m.onMachine(func(now time.Duration) {
		if asOf != 0 {
			m.machine.Confirm(asOf)
		}
		if hurry {
			m.machine.HurryDigest()
		}
		condition = m.machine.Poll(now)
	}, func(now time.Duration) {
		m.polling = false
		m.confirmations.currentAsOf = max(m.confirmations.currentAsOf, asOf)
		if m.phase == gone {
			return
		}
		if condition.Damaged {
			m.reload(now)
			return
		}
		if m.condition.leastImageBytes() == 0 && m.rowCheck.loaded {
			m.savedBytes = condition.leastImageBytes()
		}
		m.condition = condition
		for _, note := range condition.Notes {
			if leadership != nil && m.leadership == leadership {
				_ = m.propose(now, note, nil) // notes may be lost
			}
		}
	})
}
