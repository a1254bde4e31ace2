package group

import (
	"encoding/json"
	"fmt"
	"io"
	"log"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"

	"github.com/larkfeed/freshet/internal/publishing/wal"
)

// quietLogger drops Raft's own account of events, but still panics where Raft does.
var quietLogger = &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)}

// member is one Raft id, from the time that it takes a seat until it is given up.
//
// Invariant: storage.base.Index <= saved <= handed.Index <= hard.Commit <= last.Index.
type member struct {
	*group
	id uint64
	// raft is nil while the member restarts or fetches a snapshot.
	raft    *raft.RawNode
	storage *storage
	// hard and last include what is still on its way to the disk.
	hard     wal.State
	last     position
	unsynced int
	// outline is of the log up to last.
	outline outline
	sums    sums
	// generation counts restarts, of which only the last takes effect.
	generation int
	// reloading says that the machine is being taken back to the checkpoint. Raft must not
	// run meanwhile: it would hand on new entries, without those between the checkpoint and them.
	reloading bool
	// committed is what Raft has given out to be applied, and is not yet handed on.
	committed []*raftpb.Message
	// handed is the last entry passed to the machine's lane, and membership is as of that entry.
	handed     position
	membership membership
	pending    []pendingMembership
	// firstMembership is the one that its log starts from.
	firstMembership membership
	// saved is the index that the checkpoint covers.
	saved uint64
	// copiedFrom is the node whose snapshot it loaded, until some other has agreed with its rows.
	copiedFrom string
	// loaded says that its rows came from a checkpoint or a snapshot, and that no other member has agreed with them since.
	loaded bool

	// Until it is admitted the member takes no Raft message and sends none. After
	// that it helps to elect only logs that reach floor. See rejoin.go.
	admitted bool
	floor    position
	// survived says that it was a voter, caught up, when it last heard of a restart while the group was checked. See checked.go.
	survived bool

	// ledAt is the last tick at which it knew of a leader, or zero.
	ledAt time.Duration

	proof
	restarting
	election
	confirmations
	leadership *leadership // nil unless it leads
	fetchAt    time.Duration
}

type pendingMembership struct {
	index uint64
	membership
}

// stop discards the RawNode. Whatever it is owed by the disk or the machine is ignored.
func (m *member) stop() {
	m.abdicate()
	m.failRequests()
	m.raft, m.leader, m.committed = nil, raft.None, nil
}

// restart makes a new RawNode once hard, w and all earlier writes are durable.
// It is how a term, a vote or a log is changed from outside Raft. During a reload, the end of that makes the RawNode.
func (m *member) restart(w *wal.Write) {
	m.stop()
	if w == nil {
		w = &wal.Write{}
	}
	m.sums.add(w.Entries)
	m.generation++
	generation := m.generation
	m.persist(w, func(now time.Duration) {
		if m.generation == generation && m.group.member == m && !m.reloading {
			m.start(now)
		}
	})
}

func (m *member) start(now time.Duration) {
	m.storage.hard, m.storage.membership = m.hard, m.membership
	var err error
	m.raft, err = raft.NewRawNode(&raft.Config{
		ID: m.id, Storage: m.storage, Applied: m.handed.Index, Logger: quietLogger,
		ElectionTick: quorumTicks, HeartbeatTick: heartbeatTicks, CheckQuorum: true, PreVote: true,
		AsyncStorageWrites: true, DisableProposalForwarding: true, StepDownOnRemoval: true,
		// One append travels while a member syncs another, and all that is proposed meanwhile
		// shares the next. So the busier a group is, the less an entry costs.
		MaxSizePerMsg: 2 << 20, MaxInflightMsgs: 2,
		MaxCommittedSizePerReady: 16 << 20, MaxUncommittedEntriesSize: 256 << 20,
	})
	m.node.fail(err)
	m.resetElection(now)
	m.changedAt = now
	m.drive(now)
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
	return m.admitted && m.membership.voters() > 1 && (m.leader != raft.None || m.ledAt > 0 && now-m.ledAt < absence)
}

func (m *member) tick(now time.Duration) {
	if m.raft == nil {
		return
	}
	m.poll(now)
	m.evictEntries()
	if !m.admitted {
		return
	}
	if m.leader != raft.None {
		m.ledAt, m.changedAt = now, now
	}
	if m.leadership != nil && m.mustStepDown(now) {
		m.stepDown(now)
		return
	}
	if m.leadership != nil {
		m.lead(now)
		m.recordOverrides(now)
	} else {
		m.follow(now)
	}
	m.compare(now)
	m.drive(now)
	m.confirmRegularly(now)
	m.drive(now)
}

// evictEntries leaves to the disk what has been applied, and sent to every member that is keeping up.
func (m *member) evictEntries() {
	done := m.handed.Index
	if m.leadership != nil {
		for _, progress := range m.progress() {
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
	hurry := leadership != nil && m.condition.Digesting && m.roundAwaited(now)
	var condition Condition
	m.onMachine(func(now time.Duration) {
		if hurry {
			m.machine.HurryDigest()
		}
		condition = m.machine.Poll(now)
	}, func(now time.Duration) {
		m.polling = false
		if m.group.member != m {
			return
		}
		if condition.Damaged {
			m.reload(now)
			return
		}
		m.condition = condition
		for _, note := range condition.Notes {
			if leadership != nil && m.leadership == leadership {
				_ = m.propose(now, note, nil) // notes may be lost
			}
		}
	})
}
