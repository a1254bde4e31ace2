package group

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

const (
	heartbeatTicks = 2
	// A leader steps down when it has heard no quorum for one or two spans of quorumTicks.
	quorumTicks = 14
	// leaderSilence is how long followers stand by a leader that says nothing.
	leaderSilence = 800 * time.Millisecond
	// seatStagger keeps the seats from campaigning together and splitting the vote.
	seatStagger = 150 * time.Millisecond
	// settleTime is how long a member leads before it hands over to the first seat.
	settleTime = 2 * time.Second
	// stallTime is how long a leader may apply nothing of its backlog before it resigns.
	stallTime = 5 * time.Second
)

// election decides when a follower campaigns. Raft's own timer is left unwound,
// because it draws on crypto/rand and so could not be replayed.
type election struct {
	leader              uint64
	heardAt, campaignAt time.Duration
	term                uint64
	// leaderlessTerms counts terms since the last leader. Each makes the next wait longer,
	// so that elections end even on disks that are slow to fsync.
	leaderlessTerms int
	// mayStepDownAt spaces out the times that an unfit leader leaves the others to elect a new one.
	mayStepDownAt time.Duration
	succession    succession
	// departureAt is when the member last applied a membership that took a node's seat away, or zero.
	departureAt time.Duration
}

// leadership is the time for which a member leads in one term.
type leadership struct {
	term      uint64
	began     time.Duration
	proposals []proposal
	// named says that Options.TermEntry has been proposed, and renaming that another is due; see jump.go.
	named, renaming bool
	clock           jumpWatch
	// leaseEnd is zero until the first confirmation. leased says that the machine was told to lead.
	leaseEnd time.Duration
	leased   bool
	// handed is how far the log was handed to the machine at the last tick, and
	// movedAt the last tick at which that had moved or there was nothing to hand.
	handed  uint64
	movedAt time.Duration
	// furthestAt is the last tick at which no other member reached more regions.
	furthestAt time.Duration
	// fitAt is the last tick at which the node was fit to lead, and transferUntil when its last handover times out.
	fitAt, transferUntil time.Duration
	// compareAt is the earliest time for the next round of digests, and auditAfter the round that an audit waits for.
	compareAt time.Duration
	// recompareAt is when a dispute calls for another.
	recompareAt time.Duration
	auditAfter  uint64
	// overrides are the entries that recordOverrides has proposed, the last of them at index lastOverride.
	overrides    [][]byte
	lastOverride uint64
}

func (m *member) resetElection(now time.Duration) {
	m.term = m.hard.Term
	m.postpone(now)
	if m.membership.Seats[0].ID == m.id && m.hard.Term == founding.Term {
		m.campaignAt = now // this spreads the first leaders evenly
	}
}

// postpone lets the warm members campaign first. A cold leader has no bases and
// finds its whole backlog due at once, which a full link cannot make up within the bound.
func (m *member) postpone(now time.Duration) {
	turn := time.Duration(max(m.membership.seatOf(m.name()), 0)) * seatStagger
	if !m.warm() {
		turn += seats * seatStagger
	}
	if m.unfit() {
		turn += 2 * seats * seatStagger // after every fit member, even a cold one
	}
	jitter := time.Duration(m.node.options.Random.Int64N(int64(seatStagger / 2)))
	m.campaignAt = now + time.Duration(max(m.leaderlessTerms, 1))*leaderSilence + TickEvery + turn + jitter
}

// warm reports whether the member could feed the regions at once, and at no cost, if it led.
func (m *member) warm() bool { return m.condition.Warm && !m.unverified() }

// heed notes a message that Raft has just taken, if it came from the leader.
func (m *member) heed(now time.Duration, message *raftpb.Message) {
	switch message.GetType() {
	case raftpb.MsgApp, raftpb.MsgHeartbeat, raftpb.MsgSnap:
		if message.GetTerm() >= m.hard.Term {
			m.heardAt, m.leaderlessTerms, m.term = now, 0, message.GetTerm()
			m.postpone(now)
		}
	}
}

func (m *member) follow(now time.Duration) {
	if m.leader != raft.None && now-m.heardAt > leaderSilence {
		_ = m.raft.ForgetLeader() // cannot fail
	}
	if now >= m.campaignAt && m.last.compare(m.floor) >= 0 {
		_ = m.raft.Campaign() // cannot fail; it starts with a pre-vote, which disturbs nobody
		m.campaignAt = now + seatStagger + time.Duration(m.node.options.Random.Int64N(int64(seatStagger)))
	}
}

// observe follows Raft's changes of term and role.
func (m *member) observe(now time.Duration) {
	status := m.raft.BasicStatus()
	if m.term != m.hard.Term {
		m.term, m.leaderlessTerms = m.hard.Term, min(m.leaderlessTerms+1, 4)
		m.changedAt = now
		m.postpone(now)
	}
	m.succession.note(now, m.hard.Term)
	m.leader = status.Lead
	leading := status.RaftState == raft.StateLeader
	if m.leadership != nil && (!leading || m.leadership.term != m.hard.Term) {
		if now > m.leadership.transferUntil {
			m.node.depositions++
		}
		m.abdicate()
		m.postpone(now)
	}
	if leading && m.leadership == nil {
		m.leadership, m.leaderlessTerms = &leadership{term: m.hard.Term, named: m.namedTerm == m.hard.Term, began: now, movedAt: now, fitAt: now}, 0
		m.leadership.clock.look(m.node.options.Wall())
		m.log.Info("leading", "term", m.hard.Term)
		m.tellUnverified()
	}
}

func (m *member) abdicate() {
	if m.leadership == nil {
		return
	}
	m.log.Info("no longer leading", "term", m.leadership.term)
	m.failRequests()
	if m.leadership.leased {
		m.onMachine(func(time.Duration) { m.machine.SetLeading(false) }, nil)
	}
	m.leadership = nil
}

// established reports whether the member leads, and has applied all of earlier terms.
func (m *member) established() bool { return m.leadership != nil && m.handed.Term == m.leadership.term }

func (m *member) lead(now time.Duration) {
	r := m.leadership
	r.clock.look(m.node.options.Wall())
	m.nameTerm(now) // even if it has nothing to propose, so that the machine knows that the last term has ended
	if m.leadership != r {
		return
	}
	for id, progress := range m.progress() {
		if progress.State == tracker.StateSnapshot {
			m.raft.ReportSnapshot(id, raft.SnapshotFailure) // so that the offer is repeated until it is needless
		}
	}
	m.promote()
	if !m.unfit() {
		r.fitAt = now
	}
	if !m.outreached(now) {
		r.furthestAt = now
	}
	if m.handed.Index != r.handed || m.handed == m.last {
		r.handed, r.movedAt = m.handed.Index, now
	} else if now-r.movedAt > stallTime && m.hard.Commit > m.handed.Index {
		// The others commit, and this node's disk or machine is stuck.
		r.movedAt = now
		m.resign(now)
	}
	m.raft.Tick()
}

// progress returns Raft's view of the other members. Its order must not matter.
func (m *member) progress() map[uint64]tracker.Progress {
	all := make(map[uint64]tracker.Progress, seats)
	m.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if id != m.id {
			all[id] = progress
		}
	})
	return all
}

// keepsUp reports whether another member has all that was applied by the last tick.
func (m *member) keepsUp(id uint64) bool {
	progress := m.progress()[id]
	return progress.State == tracker.StateReplicate && progress.Match >= m.leadership.handed
}

// handOver passes leadership to a voter that has just answered, if it would lead better.
func (m *member) handOver(now time.Duration, a *answer) {
	place := slices.IndexFunc(m.membership.Seats[:], func(s seat) bool { return s.ID == a.ID && s.Voter })
	if place >= 0 && now-m.leadership.began > settleTime && m.wouldLeadBetter(now, a, place) && m.keepsUp(a.ID) {
		m.transfer(now, a.ID)
		m.drive(now)
	}
}

// wouldLeadBetter compares this leader with the member in a seat. Fitness counts
// first, then the number of regions reached, then warmth, and last the order of the seats.
func (m *member) wouldLeadBetter(now time.Duration, a *answer, place int) bool {
	switch {
	case a.Unfit:
		return false
	case m.unfit():
		// The first to answer would do, but one that is warm and reaches as far is given time to answer too.
		return a.Warm && a.Reach >= m.condition.Reach || a.Reach > 0 && now-m.leadership.fitAt > 2*askIdly
	case a.Reach > m.condition.Reach && now-m.leadership.furthestAt > settleTime:
		return true
	}
	return a.Warm && a.Reach >= m.condition.Reach && (place == 0 || !m.warm() || m.membership.Outgoing == m.name())
}

func (m *member) transfer(now time.Duration, to uint64) {
	m.leadership.transferUntil = now + 2*quorumTicks*TickEvery
	m.raft.TransferLeader(to)
}

// outreached reports whether another member has lately said that it reaches more regions.
func (m *member) outreached(now time.Duration) bool {
	return slices.ContainsFunc(m.membership.Seats[:], func(s seat) bool {
		return m.up(now, s.Node) && m.answers[s.Node].Reach > m.condition.Reach
	})
}

// resign passes leadership to the voter with the longest log, and reports whether there is one.
// It passes over an unfit voter if a fit one keeps up.
func (m *member) resign(now time.Duration) bool {
	hasFitSuccessor := slices.ContainsFunc(m.membership.Seats[:], func(s seat) bool { return m.isFitVoter(now, s) && m.keepsUp(s.ID) })
	var successor, longest uint64
	progress := m.progress()
	for _, s := range m.membership.Seats {
		if hasFitSuccessor && !m.isFitVoter(now, s) {
			continue
		}
		if p := progress[s.ID]; s.Voter && p.Match > longest {
			successor, longest = s.ID, p.Match
		}
	}
	if successor != raft.None {
		m.transfer(now, successor)
	}
	return successor != raft.None
}

// Resign starts to pass on the groups that this node leads, so that it can stop
// without an election's wait. It reports whether any is still to be passed on.
func (n *Node) Resign(now time.Duration) (leading bool) {
	for _, g := range n.groups {
		g.leaving = true
		if m := g.member; m != nil && m.leadership != nil {
			leading = m.resign(now) || leading
			m.drive(now)
		}
	}
	return leading
}
