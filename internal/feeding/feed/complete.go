package feed

import (
	"time"

	"github.com/larkfeed/freshet/internal/feeding/frontier"
	"github.com/larkfeed/freshet/internal/feeding/priority"
	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/row"
)

// A copy is complete as of some time if it holds every row that had been sent into its region by then, to whichever
// relay. Nobody in the region can have served anything else. So a copy that has restarted, even on an old or empty
// disk, may answer once it is complete as of its start. On a full link that takes a moment, where waiting
// for the frontier to pass the start takes a whole target: most of the rows in between have not been sent to anyone.
//
// # From the origin
//
// Where a region is fed by the origin alone (model/catalog/direct.go), the leader's feed can tell. Its belief is the sum of all that it has
// sent, and each session begins by checking that belief against the receiver. What the belief cannot account for is
// put behind a fence: a version that the receiver's frontier must reach, which it can only do by holding those rows.
//
//   - An earlier leader may have sent any version that it had, and may be sending still. So when
//     a feed leaves standby, the fence goes to this copy's frontier, which covers all earlier terms.
//   - The feed has lost track of what it sent if a row is spilled, or if the receiver gets rows by way of checks.
//     Again the fence goes to this copy's frontier.
//   - A host answers for an absent row with its frontier. So the fence covers every frontier that a session was promised.
//   - A Gone leaves the receiver a tombstone at this copy's frontier, of which the belief keeps no record. So the
//     fence goes there when one is sent, and when a comparison finds a tombstone that an earlier one has left.
//   - The comparison finds a row that the receiver lacks. Say that the feed sent version 9 to relay A, which served it and
//     died, and that relay B has only version 8. The fence goes just above that row's floor, so B's frontier cannot reach it
//     until the row has been sent again. The floor is put back to B's frontier, which makes the row the first that is due.
//
// Once the frontier has reached the fence, the receiver holds all that this leader and every earlier one has sent.
// A later leader had sent nothing by the time of this one's last mark, since a mark confirms that there
// was none. So the Progress says complete, and the receiver is complete as of the last mark in that Progress.
//
// That alone would leave a new leader unable to prove anything for a whole target. So a relay that has been told complete gets
// a lease, which it keeps for as long as no other is fed, whoever leads (exporter/lease.go). Nobody in the region holds
// a row that the leaseholder lacks. Once a new leader has compared with it, the belief accounts for all, and the fence comes down.
//
// # Inside a region
//
// A session begins after its receiver's start. So if a relay is complete as of a time after the session began, and
// the receiver then catches up with it, the receiver is complete as of its own start. The Progress says that too.

// ProveCompleteness says that only the origin's leaders send this partition to the feed's region, and that this
// feed is one of theirs. It must be put on standby before its copy takes a version or a mark from a later leader.
func (f *Feed) ProveCompleteness() { f.provesCompleteness = true }

// FenceOff says that the region may have been sent any version that this copy holds, without the feed's knowing.
// A lease does not make up for that, so a session that was renewing one leaves the fence where it is.
func (f *Feed) FenceOff() {
	f.fence = max(f.fence, f.partition.Rows.Frontier)
	if f.sender != nil {
		f.sender.lease.renewal = false
	}
}

// AwaitLease holds back the session's rows and Progress until GrantLease.
// renewal says that the receiver holds the region's present lease.
func (s *Sender) AwaitLease(renewal bool) {
	// Checks and spilled rows both keep the comparison from recording all that the receiver holds.
	comparesAll := s.state != Checking && s.feed.spill.rows == 0
	s.lease = sessionLease{pending: true, renewal: renewal && comparesAll}
}

// goneAwaitsLease reports whether the next message must wait. A Gone gives the receiver a new version to answer with, as a row does.
func (s *Sender) goneAwaitsLease() bool {
	return s.lease.pending && len(s.outbox) > 0 && s.outbox[0].GetGone() != nil
}

// GrantLease says that the session's lease is in the log. The receiver is given it once it is complete.
func (s *Sender) GrantLease(id uint64) {
	s.lease.pending = false
	s.lease.undelivered = id
}

// sessionLease is a session's part in the lease of its region.
type sessionLease struct {
	pending bool
	// renewal is true until the fence has been lowered for a receiver that held the lease already.
	renewal bool
	// undelivered is the lease, until a Progress has carried it.
	undelivered uint64
}

// lowerFenceForLeaseholder precedes each Progress. Before the first, the comparison has ended, and has raised the
// belief to all that the receiver holds. Whatever it could not account for has called FenceOff.
func (s *Sender) lowerFenceForLeaseholder() {
	if s.lease.renewal {
		s.feed.fence = s.promised
	}
	s.lease.renewal = false
}

// fenceBehind follows a comparison's finding that the receiver lacks a row. believed is the version that it was believed to hold.
func (f *Feed) fenceBehind(now time.Duration, ref priority.Ref, believed, theirFrontier row.Version) {
	ticket, waiting := f.backlog.find(ref)
	if !f.provesCompleteness || !waiting {
		return // it was spilled, or is below the frontier and is sent at once
	}
	entry := *f.backlog.at(ticket)
	if entry.held < believed && entry.floor > theirFrontier {
		f.forget(ref)
		entry.floor = theirFrontier
		f.enter(now, entry)
	}
	f.fence = max(f.fence, entry.floor+1)
}

// completion is how far a session inside a region is with making its receiver complete.
type completion uint8

const (
	// senderIncomplete: this copy is not yet known to be complete as of the session's start.
	senderIncomplete completion = iota
	// senderComplete: it is, but the receiver has not caught up with it since.
	senderComplete
	// receiverComplete: it has, and every Progress says so.
	receiverComplete
)

// NoteComplete says that this copy is complete as of some time after the session began.
func (s *Sender) NoteComplete() {
	if s.completion == senderIncomplete {
		s.completion = senderComplete
	}
}

// addCompleteness finishes a Progress.
func (s *Sender) addCompleteness(progress *wire.Progress) {
	if s.feed.provesCompleteness {
		progress.Complete = s.promised >= s.feed.fence && len(progress.MarkAgesMs) > 0
		if progress.Complete {
			progress.Lease = s.lease.undelivered
			s.lease.undelivered = 0
		}
		return
	}
	if s.completion == senderComplete && s.hasCaughtUpSinceComplete() {
		s.completion = receiverComplete
	}
	progress.Complete = s.completion == receiverComplete
}

// hasCaughtUpSinceComplete is hasCaughtUp, for a moment after NoteComplete.
func (s *Sender) hasCaughtUpSinceComplete() bool {
	if s.forwarding != forwarding {
		return s.Idle()
	}
	at := &s.cursor
	if at.completeAt == 0 && s.lacksOnlyBlocks() {
		at.completeAt = s.feed.partition.log.end()
	}
	return at.completeAt != 0 && at.unacknowledged >= at.completeAt
}

// Complete reports whether the last Progress said complete. From the origin, that is as of the
// time returned. Inside a region it is as of the session's start, and the time means nothing.
func (r *Receiver) Complete() (asOf time.Duration, complete bool) { return r.completeAsOf, r.complete }

// followCompleteness follows a Progress that has been applied.
func (r *Receiver) followCompleteness(context Context, progress *wire.Progress) {
	// A frontier that is below the sender's horizon is held back, and so may not have reached the fence.
	r.complete = progress.Complete && r.partition.Rows.Frontier >= max(r.promised, r.horizon)
	if r.complete && progress.Lease != 0 {
		r.Lease = progress.Lease
	}
	r.completeAsOf = frontier.Never
	if ages := progress.MarkAgesMs; len(ages) > 0 && context.PingSent != frontier.Never {
		r.completeAsOf = frontier.Anchor(ages[len(ages)-1], context.PingSent)
	}
}
