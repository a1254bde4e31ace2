package group

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

const (
	// A leader steps down when it has heard no quorum for one or two spans of quorumTicks.
	quorumTicks = 14
	// leaderSilence is how long followers stand by a leader that says nothing.
	leaderSilence = 800 * time.Millisecond
	// seatStagger keeps the seats from campaigning together and splitting the vote.
	seatStagger = 150 * time.Millisecond
	// mostLeaderlessTerms stops the doubling of the wait for an election at about a quarter of an hour.
	mostLeaderlessTerms = 11
)

// election decides when a follower campaigns. Raft's own timer is left unwound,
// because it draws on crypto/rand and so could not be replayed.
type election struct {
	member *member

	heardAt, campaignAt time.Duration
	term                uint64
	// leaderlessTerms counts terms since the last leader. Each doubles the next wait, so that it comes
	// to outlast the fsyncs of a vote. No term begins without a quorum's pre-votes, so a cut does not lengthen it.
	leaderlessTerms int
	// mayStepDownAt spaces out the times that an unfit leader leaves the others to elect a new one.
	mayStepDownAt time.Duration
	succession    succession
	// departureAt is when the member last applied a membership that took a node's seat away, or zero.
	departureAt time.Duration
}

func (e *election) resetTimer(now time.Duration) {
	m := e.member
	e.term = m.hard.Term
	e.postpone(now)
	if m.membership.Seats[0].ID == m.id && m.hard.Term == founding.Term {
		e.campaignAt = now // this spreads the first leaders evenly
	}
}

// postpone lets the warm members campaign first. A cold leader has no bases and
// finds its whole backlog due at once, which a full link cannot make up within the bound.
func (e *election) postpone(now time.Duration) {
	m := e.member
	turn := time.Duration(max(m.membership.seatOf(m.name()), 0)) * seatStagger
	if !m.warm() {
		turn += seats * seatStagger
	}
	if m.unfit() {
		turn += 2 * seats * seatStagger // after every fit member, even a cold one
	}
	if m.unfit() && now < e.mayStepDownAt {
		turn += 2 * seats * seatStagger // and after the unfit ones, if it has just stepped down
	}
	jitter := time.Duration(m.node.options.Random.Int64N(int64(seatStagger / 2)))
	e.campaignAt = now + leaderSilence<<max(e.leaderlessTerms-1, 0) + TickEvery + turn + jitter
}

// warm reports whether the member could feed the regions at once, and at no cost, if it led.
func (m *member) warm() bool { return m.condition.Warm && !m.rowCheck.unverified() }

// heed notes a message that Raft has just taken, if it came from the leader.
func (e *election) heed(now time.Duration, message *raftpb.Message) {
	switch message.GetType() {
	case raftpb.MsgApp, raftpb.MsgHeartbeat, raftpb.MsgSnap:
		if message.GetTerm() >= e.member.hard.Term {
			e.heardAt, e.leaderlessTerms, e.term = now, 0, message.GetTerm()
			e.postpone(now)
		}
	}
}

func (e *election) follow(now time.Duration) {
	m := e.member
	if m.leader != raft.None {
		if now-e.heardAt <= leaderSilence*m.node.crowd.slowdown(now) {
			return
		}
		_ = m.raft.ForgetLeader() // cannot fail
	}
	// At each call Raft would go through all that is still to be replayed, under the node's lock.
	if now >= e.campaignAt && m.last.compare(m.floor) >= 0 && !m.farFromApplied() {
		_ = m.raft.Campaign() // cannot fail; it starts with a pre-vote, which disturbs nobody
		e.campaignAt = now + seatStagger + time.Duration(m.node.options.Random.Int64N(int64(seatStagger)))
	}
}

// observe follows Raft's changes of term and role.
func (e *election) observe(now time.Duration) {
	m := e.member
	status := m.raft.BasicStatus()
	if e.term != m.hard.Term {
		e.term, e.leaderlessTerms = m.hard.Term, min(e.leaderlessTerms+1, mostLeaderlessTerms)
		m.changedAt = now
		e.postpone(now)
	}
	e.succession.note(now, m.hard.Term)
	m.leader = status.Lead
	leading := status.RaftState == raft.StateLeader
	if m.leadership != nil && (!leading || m.leadership.term != m.hard.Term) {
		if now > m.leadership.transferUntil {
			m.node.depositions++
		}
		m.abdicate()
		e.postpone(now)
	}
	if leading && m.leadership == nil {
		e.leaderlessTerms = 0
		m.takeLead(now)
	}
}
