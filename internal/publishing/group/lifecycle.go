package group

import (
	"time"

	"go.etcd.io/raft/v3"

	"github.com/larkfeed/freshet/internal/publishing/wal"
)

// phase is what a member is doing with its log and its machine. Raft runs only while it is running.
//
//	              ┌── fetching ◄──┐
//	              ▼               │
//	new ──► restarting ◄──► running
//	              ▲               │
//	              └── reloading ◄─┘
//
// From any of those it can end: by way of quarantining if it may hold a last copy, and otherwise at once.
type phase uint8

const (
	// restarting waits for the member's writes to be durable.
	restarting phase = iota
	running
	// fetching replaces the checkpoint and the machine's state by another member's; see snapshot.go.
	fetching
	// reloading takes the machine back to the checkpoint; see reload.go. If Raft ran
	// meanwhile, it would hand on new entries without those between the checkpoint and them.
	reloading
	// quarantining saves the member's rows for an operator; see quarantine.go.
	quarantining
	// gone is final. The node may make another member, under a new id.
	gone
)

// admission is whether a member counts in quorums. It is independent of the phase: a silent
// member runs Raft to replay its own log, and one that is reloading may be admitted meanwhile.
type admission uint8

const (
	// silent takes no Raft message and sends none. A member is so after each start (see rejoin.go), and once it has lost its seat.
	silent admission = iota
	// admitted takes part, but helps to elect only logs that reach the member's floor.
	admitted
)

// newMember gives the group a silent member, which waits for a restart.
func (g *group) newMember(c bootstrap, log *storage, hard wal.State) *member {
	m := &member{group: g, id: c.ID, firstMembership: c.Membership, storage: log, hard: hard, last: log.last()}
	m.election.member = m
	m.confirmations.member = m
	m.proof.member = m
	m.restartTerms.member = m
	m.rowCheck.member = m
	g.member = m
	g.condition.Landmark = Landmark{} // it may be of the history that an earlier member gave up
	g.mayHaveCheckpoint = true
	return m
}

// stop discards the RawNode, and enters another phase. Whatever Raft is owed by the disk or the machine is ignored.
func (m *member) stop(next phase) {
	m.abdicate()
	m.failRequests()
	m.raft, m.leader, m.committed, m.beingRead = nil, raft.None, nil, nil
	m.isHurried.Store(next == gone) // the machine is dropped only once a checkpoint has ended
	m.phase = next
}

// restart makes a new RawNode once hard, w and all earlier writes are durable. It is how a term, a vote
// or a log is changed from outside Raft. While the member is fetching or reloading it only writes.
func (m *member) restart(w *wal.Write) {
	if m.phase == running {
		m.stop(restarting)
	}
	if w == nil {
		w = &wal.Write{}
	}
	m.sums.add(w.Entries)
	m.generation++
	generation := m.generation
	m.persist(w, func(now time.Duration) {
		if m.generation == generation && m.phase == restarting {
			m.start(now)
		}
	})
}

// restartAfterLoad ends fetching or reloading.
func (m *member) restartAfterLoad(w *wal.Write) {
	m.phase = restarting
	m.restart(w)
}

func (m *member) start(now time.Duration) {
	m.storage.hard, m.storage.membership = m.hard, m.membership
	limits := m.node.entryLimits()
	var err error
	m.raft, err = raft.NewRawNode(&raft.Config{
		ID: m.id, Storage: m.storage, Applied: m.handed.Index, Logger: quietLogger,
		ElectionTick: quorumTicks, HeartbeatTick: 1, CheckQuorum: true, PreVote: true,
		AsyncStorageWrites: true, DisableProposalForwarding: true, StepDownOnRemoval: true,
		// One append travels while a member syncs another, and all that is proposed meanwhile
		// shares the next. So the busier a group is, the less an entry costs.
		// Those two bound the group's rate, and between busy machines they take up to a second: see journal/appends-in-flight.md.
		MaxSizePerMsg: uint64(limits.appended), MaxInflightMsgs: maxAppendsInFlight,
		MaxCommittedSizePerReady: uint64(limits.applying), MaxUncommittedEntriesSize: 256 << 20,
	})
	if err != nil {
		m.node.fail(err)
		return
	}
	m.phase, m.runningSince = running, now
	m.election.resetTimer(now)
	m.changedAt = now
	m.drive(now)
}

// isReplaying reports whether the machine has yet to be given some entries that were committed when the node started.
func (m *member) isReplaying() bool { return m.handed.Index < min(m.replayTo, m.hard.Commit) }

// beginQuarantine takes the member out of the group, and keeps its checkpoint as it is.
func (m *member) beginQuarantine() {
	m.stop(quarantining)
	m.admission = silent
	m.saving = true
	m.busy = "it is setting its rows aside"
}
