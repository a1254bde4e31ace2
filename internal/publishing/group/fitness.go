package group

// A node judges its own fitness to lead (package fitness), and tells the others.
// An unfit node hands its groups over, is handed none, and campaigns last. It still votes
// and stores entries, and it still leads a group that no fit member can take.

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/larkfeed/freshet/internal/publishing/fitness"
)

const (
	// handoverTimeout is how long an unfit leader tries to hand over before it simply steps down.
	handoverTimeout = 2500 * time.Millisecond
	// An unfit leader whose publishes wait for heldUp takes none for up to awaitHeirFor, and then takes them for at least as long.
	heldUp, awaitHeirFor = 500 * time.Millisecond, 2500 * time.Millisecond
	// stepDownEvery keeps a member that wins the election after all from stepping down again and again.
	stepDownEvery = 30 * time.Second
	// A new leader spends its group's share of the links only after its lease has begun and the budget has settled.
	rampUp = leaseWait + time.Second
)

// SetFitness sets the node's judgement of itself. The report must not be changed afterwards.
func (n *Node) SetFitness(report *fitness.Report) { n.fitness = report }

// HurryFitness has the next tick tell the other nodes of the report, and begins to hand over a group that has been shed.
func (n *Node) HurryFitness(now time.Duration) {
	for _, g := range n.groups {
		m := g.member
		if m == nil {
			continue
		}
		g.askAt = 0
		if n.err == nil && g.busy == "" && m.phase == running && m.leadership != nil && m.leadership.leaveIfUnfit(now) {
			m.drive(now)
		}
	}
}

// leaveIfUnfit begins a handover on the members' last answers, and reports whether it did.
// A slow node does not wait for the next ones: each round trip through its queues holds up all trainers.
func (l *leadership) leaveIfUnfit(now time.Duration) bool {
	m := l.member
	if !m.unfit() || !m.established() || m.raft.BasicStatus().LeadTransferee != raft.None {
		return false
	}
	var lagging, longest uint64
	progress := l.progress()
	for place, s := range m.membership.Seats {
		h, answered := m.answers[s.Node]
		if !answered || h.ID != s.ID || h.differs || now-h.at >= 2*askIdly {
			continue
		}
		if l.beginHandover(now, h.answer) {
			return true
		}
		if p := progress[s.ID]; s.Voter && p.State == tracker.StateReplicate && p.Match > longest && l.wouldLeadBetter(now, h.answer, place) {
			lagging, longest = s.ID, p.Match
		}
	}
	if lagging == raft.None || !l.mayAwaitHeir(now) {
		return false
	}
	l.transfer(now, lagging)
	return true
}

// mayAwaitHeir reports whether a handover may go to a member that is behind. The leader takes no proposals during one, which is
// the only way for a member to catch up with a leader that cannot send as fast as it takes. So this is for a group that is held up already.
func (l *leadership) mayAwaitHeir(now time.Duration) bool {
	isHeldUp := now-max(l.fitAt, l.began) > 2*askIdly && now-l.began > settleTime && l.commitWait(now) > heldUp
	if isHeldUp && (l.awaitHeirUntil == 0 || now > l.awaitHeirUntil+awaitHeirFor) {
		l.awaitHeirUntil = now + awaitHeirFor
	}
	return now < l.awaitHeirUntil
}

// hasElectableHeir reports whether a fit voter has said that it has all that the leader has applied.
func (l *leadership) hasElectableHeir(now time.Duration) bool {
	m := l.member
	return slices.ContainsFunc(m.membership.Seats[:], func(s seat) bool { return l.isFitVoter(now, s) && m.answers[s.Node].Last.Index >= l.handed })
}

// FitnessOfOthers returns, by name, what the nodes that share a group with this one have lately said of themselves.
func (n *Node) FitnessOfOthers(now time.Duration) map[string]*fitness.Report {
	reports := map[string]*fitness.Report{}
	for node, heard := range n.othersFitness {
		if now-heard.at < absence {
			reports[node] = heard.report
		}
	}
	return reports
}

type heardFitness struct {
	report *fitness.Report
	at     time.Duration
}

// withFitness adds the node's report to the first question that goes to another node after it was made.
func (n *Node) withFitness(to string, q *question) *question {
	if n.toldFitness[to] == n.fitness {
		return q
	}
	n.toldFitness[to] = n.fitness
	extended := *q
	extended.Fitness = n.fitness
	return &extended
}

// unfit reports whether this node should leave the group to others.
func (g *group) unfit() bool {
	if g.node.fitness == nil {
		return false
	}
	if g.node.fitness.Yielding || slices.Contains(g.node.fitness.Shed, g.number) {
		return true
	}
	switch g.node.fitness.State {
	case fitness.Sick:
		return true
	case fitness.OnTrial:
		return g != g.node.trialGroup()
	}
	return false
}

// trialGroup is the one group that a node on trial may lead, or nil. It is one that
// would come back to the node anyway, and not group 0, which has other duties, if there is a choice.
func (n *Node) trialGroup() *group {
	for _, g := range slices.Backward(n.groups) {
		if g.known.Seats[0].Node == g.name() {
			return g
		}
	}
	return nil
}

// isFitVoter reports whether a seat has another node's voter, which is up and fit to lead.
func (l *leadership) isFitVoter(now time.Duration, s seat) bool {
	return s.Voter && l.member.seated(now, s.Node) && !l.member.answers[s.Node].Unfit
}

// hasSoundHeir reports whether some fit voter's machine has not lately been slow.
func (l *leadership) hasSoundHeir(now time.Duration) bool {
	m := l.member
	return slices.ContainsFunc(m.membership.Seats[:], func(s seat) bool {
		return l.isFitVoter(now, s) && !m.node.othersFitness[s.Node].report.IsSuspect()
	})
}

// hasBetterSuccessor reports whether a fit voter has clearly more room for the group than the one in some seat.
// One that could not take it at once counts only against a machine that is suspect.
func (l *leadership) hasBetterSuccessor(now time.Duration, place int) bool {
	m := l.member
	reportOf := func(s seat) *fitness.Report { return m.node.othersFitness[s.Node].report }
	report := reportOf(m.membership.Seats[place])
	return slices.ContainsFunc(m.membership.Seats[:], func(other seat) bool {
		if !l.isFitVoter(now, other) || !report.HasLessRoomThan(reportOf(other)) {
			return false
		}
		return m.answers[other.Node].Warm && l.keepsUp(other.ID) || report.IsSuspect() && !reportOf(other).IsSuspect()
	})
}

// mustStepDown reports whether an unfit leader has failed to hand over, and can safely leave.
//
// A handover first sends the successor the rest of the log, and that may be just what does not
// get through, while heartbeats do. But then the leader's log is the longest, and it will
// vote for nobody. So both other voters must be up, to elect one of themselves.
//
// The time counts from when there is a fit voter that has all that was applied, so it does not run while a handover is getting the log across.
// An election stops the group for a second, and a handover does not.
func (l *leadership) mustStepDown(now time.Duration) bool {
	m := l.member
	if !m.unfit() || now-max(l.fitAt, l.aloneAt) < handoverTimeout || now < m.election.mayStepDownAt {
		return false
	}
	others := 0
	for _, s := range m.membership.Seats {
		if s.Voter && m.seated(now, s.Node) {
			others++
		}
	}
	hasSuccessor := l.hasElectableHeir(now)
	return others == seats-1 && hasSuccessor
}

func (l *leadership) stepDown(now time.Duration) {
	m := l.member
	m.log.Warn("stepping down, since this node is sick and cannot hand the group over")
	m.election.mayStepDownAt = now + stepDownEvery
	m.restart(nil)
}

// dateWrites notes since when writes have been waiting, to within a tick.
func (n *Node) dateWrites(now time.Duration) {
	if n.queuedAt == 0 && len(n.queued) > 0 {
		n.queuedAt = now
	}
	if n.writingSince == 0 && n.writing {
		n.writingSince = now
	}
}

// timedApply measures one call of member.apply, for [fitness.Work].
type timedApply struct {
	asFollower bool
	bytes      int64
	// proposedAt has the times of the entries that somebody waits for, or else when their followers last hindered them.
	proposedAt []time.Duration
	// took is for how long the machine worked on them.
	took time.Duration
}

func (t *timedApply) addTo(work *fitness.Work, now time.Duration) {
	for _, at := range t.proposedAt {
		work.Published++
		work.Publishing += now - at
	}
	if t.asFollower {
		work.Followed += t.bytes
		work.Following += t.took
	} else {
		work.Led += t.bytes
	}
}

// Sample says how the node's part in the groups is going at this moment.
func (n *Node) Sample(now time.Duration) fitness.Sample {
	sample := fitness.Sample{Depositions: n.depositions, Work: n.work, InTouch: n.answeredAt > 0 && now-n.answeredAt < absence}
	if n.writingSince != 0 {
		sample.Disk = now - n.writingSince
	}
	var lags []time.Duration
	var ownWait time.Duration
	for _, g := range n.groups {
		if m := g.member; m != nil && m.leadership == nil && g.known.Seats[0].Node == g.name() {
			sample.Awaited = append(sample.Awaited, g.number)
		}
		switch m := g.member; {
		case m == nil || m.phase != running || m.admission == silent:
		case m.leadership != nil:
			sample.Commit = max(sample.Commit, m.leadership.commitWait(now))
			ownWait = max(ownWait, min(m.leadership.commitWait(now), now-m.leadership.hinderedAt))
			if m.leadership.isHindered {
				sample.Hindered = append(sample.Hindered, g.number)
			}
			if !m.leadership.hasSoundHeir(now) {
				sample.Heirless = append(sample.Heirless, g.number)
			}
			sample.LedShare += 1 / float64(len(n.groups))
			if now-m.leadership.began > rampUp {
				sample.Groups = append(sample.Groups, g.number)
				sample.Share += 1 / float64(len(n.groups))
			}
		case len(m.confirmations.confirmed) == 0:
			lags = append(lags, 0)
		default:
			lags = append(lags, now-m.confirmations.confirmed[0].asOf)
			sample.MissingEntries += m.confirmations.confirmed[len(m.confirmations.confirmed)-1].index - min(m.handed.Index, m.confirmations.confirmed[len(m.confirmations.confirmed)-1].index)
		}
	}
	sample.Excused = sample.Commit - ownWait
	if g := n.trialGroup(); g != nil {
		sample.AwaitsGroup = !slices.Contains(sample.Groups, g.number)
	}
	if len(lags) > 0 {
		sample.Follow = slices.Min(lags) // if only some groups lag, their leader is the likelier cause
	}
	return sample
}

// noteHindrance finds whether the group's waits are its followers' doing: some have lately reported, and all of those hinder this node.
func (l *leadership) noteHindrance(now time.Duration) {
	n, hindering, sound := l.member.node, 0, 0
	for _, s := range l.member.membership.Seats {
		switch heard := n.othersFitness[s.Node]; {
		case !s.Voter || n.fitness == nil || heard.report == nil || now-heard.at >= absence:
		case heard.report.Hinders(n.fitness):
			hindering++
		default:
			sound++
		}
	}
	if l.isHindered = hindering > 0 && sound == 0; l.isHindered {
		l.hinderedAt = now
	}
}

// commitWait is how long a leader's oldest publish, or its next proof of freshness, has been waiting.
func (l *leadership) commitWait(now time.Duration) time.Duration {
	since := max(l.member.confirmations.currentAsOf, l.began)
	if len(l.proposals) > 0 {
		since = min(since, l.proposals[0].at)
	}
	return now - since
}
