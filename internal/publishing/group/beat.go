package group

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// A message costs little beside the system calls and wake-ups that carry it, and those are shared by all that leaves
// for one node together. So a node's routine messages, of all its groups, leave on the same ticks, which are its *beats*.
//
//	beat 1   leader ──► follower   a heartbeat, which confirms the leader and has its commit index
//	         leader ◄── follower   the response, and after every third a request for a confirmation of its own
//	beat 2   leader ──► follower   a heartbeat, which confirms that request too
//	         leader ◄── follower   the response
//	         leader ──► follower   the confirmation
//
// All of this only delays or drops messages, as the network may. See journal/fewer-messages.md.

// beatEvery is how often a leader sends heartbeats, and so renews its lease and dates its feeds.
const beatEvery = 2 * TickEvery

// rhythm is the schedule that all of a node's groups share.
type rhythm struct {
	// isBeat is of the present tick.
	isBeat bool
	// beatAt and askAt are the earliest times for the next beat, and for the next of the questions that idle members ask.
	beatAt, askAt time.Duration
}

// tick allows for a next tick that comes a little early.
func (r *rhythm) tick(now time.Duration) {
	r.isBeat = now >= r.beatAt || now >= r.askAt
	if r.isBeat {
		r.beatAt = now + beatEvery - TickEvery/2
	}
	if now >= r.askAt {
		r.askAt = now + askIdly - TickEvery/2
	}
}

// beat makes up for the ticks since the last one. Each step has Raft send heartbeats, of which withoutNeedless keeps the last.
func (l *leadership) beat(now time.Duration) {
	m := l.member
	m.confirmations.confirm(now, confirmation{isRoutine: true})
	for _, request := range l.heldRequests {
		_ = m.raft.Step(request) // it refuses only responses
	}
	l.heldRequests = nil
	for ; l.ticksOwed > 0; l.ticksOwed-- {
		m.raft.Tick()
	}
	// Raft gives a handover one election timeout, and then takes proposals again. A slow leader would never get to the end of its log.
	l.leaveIfUnfit(now)
}

// holdForBeat keeps a follower's request for a confirmation, in place of any earlier one.
func (l *leadership) holdForBeat(request *raftpb.Message) {
	l.heldRequests = slices.DeleteFunc(l.heldRequests, func(held *raftpb.Message) bool { return held.GetFrom() == request.GetFrom() })
	l.heldRequests = append(l.heldRequests, request)
}

// withoutNeedless filters, in place, the messages of one Ready. It drops each heartbeat that a later one replaces.
//
// After an acknowledgement it also drops the appends that have no entries. Those would only tell of the commit, and each would be
// answered: half of an entry's messages. Followers apply at their confirmations, and by then a heartbeat has told them.
func withoutNeedless(messages []*raftpb.Message, afterAcknowledgement bool) []*raftpb.Message {
	kept := messages[:0]
	for i, message := range messages {
		replaces := func(later *raftpb.Message) bool {
			return later.GetType() == raftpb.MsgHeartbeat && later.GetTo() == message.GetTo()
		}
		switch kind := message.GetType(); {
		case kind == raftpb.MsgHeartbeat && slices.ContainsFunc(messages[i+1:], replaces):
		case kind == raftpb.MsgApp && afterAcknowledgement && len(message.Entries) == 0:
		default:
			kept = append(kept, message)
		}
	}
	return kept
}

// isRoutineAcknowledgement reports whether nobody waits to hear of what a message may commit.
// Members do wait to hear of a new leader's first commit, and of a change of members.
func (m *member) isRoutineAcknowledgement(message *raftpb.Message) bool {
	isAcknowledgement := message.GetType() == raftpb.MsgAppResp && !message.GetReject()
	return isAcknowledgement && m.established() && len(m.pending) == 0
}
