package group

// A group commits on its leader and one follower. So a follower that is short of time should first serve the groups
// that wait for it. This file is the leader's half of that, and giveway.go the follower's.
//
//	leader ──► follower   each heartbeat says how much the group needs the follower, and how long its appends are taking
//	leader ◄── follower   each response says at what rate the follower takes the appends that are not needed
//
// See journal/slow-followers-give-way.md.

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// need is how much a group depends on one follower.
type need uint8

const (
	// needed is a follower that the next commit waits for. Nothing is held back from it.
	needed need = iota
	// wanted is one that is behind the other follower, while that or the leader is short of time. It is sent enough to keep up and
	// to gain slowly, so that it can stand in. Where all nodes are equally busy, no copy is therefore given up.
	wanted
	// spare is one that is behind two members which are doing well. It is sent only what it says that it has time for.
	spare
)

const (
	// A follower that has acknowledged nothing for standInSilence no longer stands in for the other.
	standInSilence = 700 * time.Millisecond
	// A stream may have a burst of its rate on the way at once.
	burst = 250 * time.Millisecond
)

// pacing rides on heartbeats and their responses.
type pacing struct {
	// need and trip are the leader's, and a snapshot's offer has them too.
	need need
	trip time.Duration
	// rate is the follower's, in bytes a second. Zero is no limit. isStrained says that it has lately had to lower that.
	rate       int
	isStrained bool
}

func (s *stream) need(now time.Duration) need {
	l, least := s.leadership, needed
	if now < l.transferUntil && l.heir == s.to {
		return needed
	}
	for _, other := range l.streams {
		switch seat, _ := l.member.membership.find(other.to); {
		case other == s || !seat.Voter || other.matched < s.matched || now-other.movedAt > standInSilence:
		case other.allowance.isStrained || other.trip(now) > promptTrip || l.member.node.giveWay.isStrained:
			least = max(least, wanted)
		default:
			least = spare
		}
	}
	return least
}

// report returns what goes with a heartbeat, or with the offer of a snapshot.
func (s *stream) report(now time.Duration, message *raftpb.Message) pacing {
	report := pacing{need: s.need(now), trip: s.trip(now)}
	if s.longestTrip = 0; message.GetType() == raftpb.MsgSnap {
		s.forget()
	}
	return report
}

// hear is given each message of the leader's term, before Raft is.
func (l *leadership) hear(now time.Duration, envelope Message) {
	switch message := envelope.raft; message.GetType() {
	case raftpb.MsgAppResp:
		s := l.stream(now, message.GetFrom())
		s.acknowledge(now, message)
		if !message.GetReject() {
			s.flow(now)
		}
	case raftpb.MsgHeartbeatResp:
		a := &l.stream(now, message.GetFrom()).allowance
		a.rate, a.isStrained = envelope.pacing.rate, envelope.pacing.isStrained
	}
}

// noteProposal is told of each entry that the leader is about to log.
func (l *leadership) noteProposal(now time.Duration, bytes int) {
	l.proposedAt = now
	for _, s := range l.streams {
		s.allowance.earn(bytes)
	}
}

// mayTake returns the bytes for the next append, which its last entry may exceed. Zero has it wait.
func (s *stream) mayTake(now time.Duration) int {
	a := &s.allowance
	if a.rate == 0 || s.need(now) == needed {
		return maxAppendBytes
	}
	if len(s.flights) >= maxAppendsInFlight {
		return 0
	}
	room := a.burstBytes()
	for _, f := range s.flights {
		room -= f.bytes
	}
	return min(a.earned+max(min(a.credit, room), 0), maxAppendBytes)
}

// allowance is two token buckets, in bytes. An entry that is larger than both leaves a debt of credit.
type allowance struct {
	// rate and isStrained are as the follower last said.
	rate       int
	isStrained bool
	// credit grows with time, at that rate. earned grows with the log, while the follower is wanted.
	credit, earned int
	need           need
	refilledAt     time.Duration
}

func (a *allowance) burstBytes() int { return bytesIn(burst, a.rate) }

func bytesIn(span time.Duration, rate int) int { return int(span.Seconds() * float64(rate)) }

func (a *allowance) refill(now time.Duration, need need) {
	a.credit = min(a.credit+bytesIn(now-a.refilledAt, a.rate), a.burstBytes())
	a.need, a.refilledAt = need, now
	if need == spare {
		a.earned = 0
	}
}

// earn is told of each entry that the leader logs. A wanted follower gains on the log by a quarter of its growth.
func (a *allowance) earn(bytes int) {
	if a.rate == 0 || a.need == spare {
		return
	}
	bytes += bytes / 4
	repaid := min(max(-a.credit, 0), bytes)
	a.credit, a.earned = a.credit+repaid, min(a.earned+bytes-repaid, maxAppendBytes)
}

func (a *allowance) spend(bytes int) {
	earned := min(a.earned, bytes)
	a.earned -= earned
	if a.rate == 0 {
		a.credit, a.earned = 0, 0
	} else if a.need != needed {
		a.credit -= bytes - earned
	}
}
