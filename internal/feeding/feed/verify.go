package feed

import (
	"slices"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/priority"
	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/storage/rowset"
)

// A file's checksum shows only that it is as it was written. A bit may have flipped on a row's way into it, and
// a session's opening comparison looks at no values. So a copy that has loaded rows from a disk is Unverified,
// and has a sender compare every value before it serves any (replica/verify.go).
//
// That is an audit which somebody is waiting for, so it differs in three ways:
//
//   - It does not pause.
//   - If the sender no longer has the receiver's version of a row, it sends the present one at once.
//   - If the receiver has a row that the sender has yet to get, the result is incomplete, and the receiver asks again.

// AskToVerify returns the message that begins a verification. The session must be Streaming, and have no other under way.
func (r *Receiver) AskToVerify() *wire.Message {
	r.verifiedTables = map[row.Table]bool{}
	return &wire.Message{Body: &wire.Message_Verify{Verify: &wire.Verify{}}}
}

// Verifying reports whether the answer to AskToVerify is still to come.
func (r *Receiver) Verifying() bool { return r.verifiedTables != nil }

// HandleVerified reports whether every row that the copy held when it asked has now been found right, or been replaced.
func (r *Receiver) HandleVerified(result *wire.Verified) bool {
	rows, asked, compared := r.partition.Rows, r.Verifying(), r.verifiedTables
	r.verifiedTables = nil
	missed := func(table *rowset.Table) bool { return table.Len() > table.Tombstones() && !compared[table.ID()] }
	// The mends of a sender that is below the horizon were ignored; see Partition.mend.
	return asked && result.GetComplete() && row.Version(result.GetSenderFrontier()) >= rows.Horizon && !slices.ContainsFunc(rows.Tables(), missed)
}

// Verify takes a receiver's request for a verification. It follows any audit that is running.
func (s *Sender) Verify() { s.audit.verifyWanted = true }

// verification is what a comparison keeps if it is one.
type verification struct {
	// frontier is the sender's at the start.
	frontier row.Version
	// incomplete says that the receiver has a row that the sender cannot judge.
	incomplete bool
}

func (s *Sender) verifying() bool {
	return s.audit.running != nil && s.audit.running.verification != nil
}

func (s *Sender) beginVerification() {
	rows := s.feed.partition.Rows
	s.audit.verifyWanted = false
	s.audit.running = newComparison(rows, everyValue)
	s.audit.running.verification = &verification{frontier: rows.Frontier}
}

func (s *Sender) continueVerification(pace Pace) *wire.Message {
	running := s.audit.running
	switch {
	case running.canAsk():
		return &wire.Message{Body: &wire.Message_Digests{Digests: running.ask(s.feed, pace)}}
	case running.done() && !slices.ContainsFunc(s.transfers, func(t transfer) bool { return t.mend != nil }):
		s.audit.running, s.audit.owed = nil, 0
		result := &wire.Verified{Complete: !running.verification.incomplete, SenderFrontier: uint64(running.verification.frontier)}
		return &wire.Message{Body: &wire.Message_Verified{Verified: result}}
	}
	return nil
}

// noteTheirs follows a listed row that is newer than ours, or that we lack.
// If our frontier covers its version it was never published, and otherwise we cannot tell.
func (v *verification) noteTheirs(theirs holding, frontier row.Version) {
	if v != nil && theirs.version > frontier {
		v.incomplete = true
	}
}

// verified is correct for a verification.
func (c *comparison) verified(now time.Duration, f *Feed, ref priority.Ref, current row.Row, theirs holding) (mend bool) {
	if theirs.version > current.Version {
		c.verification.noteTheirs(theirs, f.partition.Rows.Frontier)
		return theirs.version <= f.partition.Rows.Frontier
	}
	if _, lacked := f.lacking(ref); theirs == c.holding(current) || lacked && theirs.version == 0 {
		return false // it has nothing wrong to serve
	}
	// A layer counts as delivered only with its last piece, or the frontier could pass it.
	if !f.partition.table(ref).ID().Dense() {
		f.delivered(now, ref, scope{}.holding(current))
	}
	return true
}
