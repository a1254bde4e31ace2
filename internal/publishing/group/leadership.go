package group

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

const (
	// settleTime is how long a member leads before it hands over to the first seat.
	settleTime = 2 * time.Second
	// stallTime is how long a leader may apply nothing of its backlog before it resigns.
	stallTime = 5 * time.Second
)

// leadership is the time for which a member leads in one term. Its methods are what only a leader may do.
type leadership struct {
	member *member

	term      uint64
	began     time.Duration
	proposals []proposal
	// proposedAt is when it last took one.
	proposedAt time.Duration
	// streams has one for each other member that it has sent to or heard from.
	streams []*stream
	// ticks counts the node's, of which Raft may get only some; see crowd.go.
	ticks time.Duration
	// ticksOwed and heldRequests wait for the next beat; see beat.go.
	ticksOwed    int
	heldRequests []*raftpb.Message
	// appendedAfter has, for each other member, the index before the entries that were last sent to it.
	appendedAfter map[uint64]uint64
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
	// heir is the member that the last handover was to.
	heir uint64
	// hinderedAt is the last tick at which every follower hindered it, and isHindered says that this was the latest.
	hinderedAt time.Duration
	isHindered bool
	// aloneAt is the last tick at which every other voter that answered was unfit too, or behind.
	aloneAt time.Duration
	// awaitHeirUntil is the end of the last stretch in which it held proposals back for a member that was behind.
	awaitHeirUntil time.Duration
	// compareAt is the earliest time for the next comparison of digests, and auditAfter the comparison that an audit waits for.
	compareAt time.Duration
	// recompareAt is when a dispute calls for another.
	recompareAt time.Duration
	auditAfter  uint64
	// auditPatience is how much longer than disputePause the audit waits for that comparison's digests.
	auditPatience time.Duration
	// overrides are the entries that recordOverrides has proposed, the last of them at index lastOverride.
	overrides    [][]byte
	lastOverride uint64
}

func (m *member) takeLead(now time.Duration) {
	m.leadership = &leadership{
		member: m, term: m.hard.Term, named: m.restartTerms.namedTerm == m.hard.Term,
		began: now, movedAt: now, fitAt: now, appendedAfter: map[uint64]uint64{},
	}
	m.leadership.clock.look(m.node.options.Wall())
	m.log.Info("leading", "term", m.hard.Term)
	m.rowCheck.tellUnverified()
	if tell := m.node.options.Elected; tell != nil {
		tell()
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

func (l *leadership) lead(now time.Duration) {
	m := l.member
	l.clock.look(m.node.options.Wall())
	m.nameTerm(now) // even if it has nothing to propose, so that the machine knows that the last term has ended
	if m.leadership != l {
		return
	}
	for id, progress := range l.progress() {
		if progress.State == tracker.StateSnapshot {
			m.raft.ReportSnapshot(id, raft.SnapshotFailure) // so that the offer is repeated until it is needless
		}
	}
	l.tickStreams(now)
	l.promote()
	l.noteHindrance(now)
	if !m.unfit() {
		l.fitAt = now
	} else if !l.hasElectableHeir(now) {
		l.aloneAt = now
	}
	l.leaveIfUnfit(now)
	if !l.outreached(now) {
		l.furthestAt = now
	}
	if m.handed.Index != l.handed || m.handed == m.last {
		l.handed, l.movedAt = m.handed.Index, now
	} else if now-l.movedAt > stallTime && m.hard.Commit > m.handed.Index {
		// The others commit, and this node's disk or machine is stuck.
		l.movedAt = now
		l.resign(now)
	}
	if l.ticks++; l.ticks%m.node.crowd.slowdown(now) == 0 { // each beat's confirmation sends heartbeats all the same
		l.ticksOwed++
	}
}

// progress returns Raft's view of the other members. Its order must not matter.
func (l *leadership) progress() map[uint64]tracker.Progress {
	all := make(map[uint64]tracker.Progress, seats)
	l.member.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if id != l.member.id {
			all[id] = progress
		}
	})
	return all
}

// emptyRepeatedProbe takes the entries out of an append that only repeats the last one.
//
// Until Raft knows where a member's log ends, it sends the same entries again at every heartbeat. The copies would fill a slow
// connection, and push out the appends that follow, whose loss starts it all again. An empty append is answered just as well.
func (l *leadership) emptyRepeatedProbe(message *raftpb.Message) {
	if len(message.Entries) == 0 {
		return
	}
	to := message.GetTo()
	if last, hasSent := l.appendedAfter[to]; hasSent && last == message.GetIndex() && l.progress()[to].State == tracker.StateProbe {
		message.Entries = nil
	}
	l.appendedAfter[to] = message.GetIndex()
}

// keepsUp reports whether another member has all that was applied by the last tick.
func (l *leadership) keepsUp(id uint64) bool {
	progress := l.progress()[id]
	return progress.State == tracker.StateReplicate && progress.Match >= l.handed
}

// handOver passes leadership to a voter that has just answered, if it would lead better.
func (l *leadership) handOver(now time.Duration, a *answer) {
	if l.beginHandover(now, a) {
		l.member.drive(now)
	}
}

func (l *leadership) beginHandover(now time.Duration, a *answer) bool {
	place := slices.IndexFunc(l.member.membership.Seats[:], func(s seat) bool { return s.ID == a.ID && s.Voter })
	if place < 0 || now-l.began <= settleTime || !l.wouldLeadBetter(now, a, place) || !l.keepsUp(a.ID) {
		return false
	}
	l.transfer(now, a.ID)
	return true
}

// wouldLeadBetter compares this leader with the member in a seat. Fitness counts
// first, then the number of regions reached, then warmth, then time to spare, and last the order of the seats.
func (l *leadership) wouldLeadBetter(now time.Duration, a *answer, place int) bool {
	m := l.member
	switch {
	case a.Unfit:
		return false
	case m.unfit():
		// The first to answer would do, but one that is warm, reaches as far and has room is given time to answer too.
		heir, hasWaited := readiness{a.Warm, a.Reach}, now-l.fitAt > 2*askIdly
		if a.OnceCurrent != nil && (hasWaited || l.commitWait(now) > heldUp) {
			heir = *a.OnceCurrent
		}
		isReady := heir.Warm && heir.Reach >= m.condition.Reach
		if hasWaited {
			return isReady || heir.Reach > 0
		}
		return isReady && !l.hasBetterSuccessor(now, place)
	case a.Reach > m.condition.Reach && now-l.furthestAt > settleTime:
		return true
	}
	// A group always needs its leader. So it leaves a node that keeps giving way, and does not go back while that lasts.
	own, hasTime := &m.node.giveWay, l.stream(now, a.ID).allowance.rate == 0
	if hasTime && own.wantsRelief(now) {
		heir := cmp.Or(a.OnceCurrent, &readiness{a.Warm, a.Reach})
		if heir.Warm && heir.Reach >= m.condition.Reach {
			return true
		}
	}
	mayGoBack := place == 0 && (hasTime || own.isOverworked())
	return a.Warm && a.Reach >= m.condition.Reach && (mayGoBack || !m.warm() || m.membership.Outgoing == m.name())
}

func (l *leadership) transfer(now time.Duration, to uint64) {
	l.transferUntil, l.heir = now+2*quorumTicks*TickEvery, to
	l.member.node.giveWay.relievedAt = now
	l.member.raft.TransferLeader(to)
}

// outreached reports whether another member has lately said that it reaches more regions.
func (l *leadership) outreached(now time.Duration) bool {
	m := l.member
	return slices.ContainsFunc(m.membership.Seats[:], func(s seat) bool {
		return m.up(now, s.Node) && m.answers[s.Node].Reach > m.condition.Reach
	})
}

// resign passes leadership to the voter with the longest log, and reports whether there is one.
// It passes over an unfit voter if a fit one keeps up.
func (l *leadership) resign(now time.Duration) bool {
	hasFitSuccessor := slices.ContainsFunc(l.member.membership.Seats[:], func(s seat) bool { return l.isFitVoter(now, s) && l.keepsUp(s.ID) })
	var successor, longest uint64
	progress := l.progress()
	for _, s := range l.member.membership.Seats {
		if hasFitSuccessor && !l.isFitVoter(now, s) {
			continue
		}
		if p := progress[s.ID]; s.Voter && p.Match > longest {
			successor, longest = s.ID, p.Match
		}
	}
	if successor != raft.None {
		l.transfer(now, successor)
	}
	return successor != raft.None
}

// Resign starts to pass on the groups that this node leads, so that it can stop
// without an election's wait. It reports whether any is still to be passed on.
func (n *Node) Resign(now time.Duration) (leading bool) {
	for _, g := range n.groups {
		g.leaving = true
		if m := g.member; m != nil && m.leadership != nil {
			leading = m.leadership.resign(now) || leading
			m.drive(now)
		}
	}
	return leading
}
