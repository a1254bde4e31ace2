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
//   - If the sender no longer has the receiver's version of a row, it sends the present one at once. A dense layer may
//     take minutes to cross, so the sender keeps hashes of its last versions, and sends none that is about to go anyway.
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
	// The repairs of a sender that is below the horizon were ignored; see Partition.repair.
	return asked && result.GetComplete() && row.Version(result.GetSenderFrontier()) >= rows.Horizon && !slices.ContainsFunc(rows.Tables(), missed)
}

// Verify takes a receiver's request for a verification. Any audit that is running gives way to it.
func (s *Sender) Verify() {
	s.audit.verifyWanted = true
	s.leaveJointAudit()
}

// rememberedStates is how many states of a layer a feed keeps. A receiver that crashes loses the last that it was sent.
const rememberedStates = 4

// rememberLayer lets a version of a dense layer be compared by value after it has been overwritten.
//
// Inside a site the layer is simply sent again. An unverified copy remembers none, since its receiver could have the same wrong value.
func (f *Feed) rememberLayer(ref priority.Ref, layer row.Row) {
	states := f.heldLayers[ref]
	known := slices.ContainsFunc(states, func(h holding) bool { return h.key == layer.Key && h.version == layer.Version })
	if known || layer.Deleted() || f.eager || f.partition.Unverified {
		return
	}
	if f.heldLayers == nil {
		f.heldLayers = map[priority.Ref][]holding{}
	}
	f.heldLayers[ref] = append(states[max(0, len(states)-rememberedStates+1):], everyValue.holding(layer))
}

// verification is what a comparison keeps if it is one.
type verification struct {
	// frontier is the sender's at the start.
	frontier row.Version
	// incomplete says that the receiver has a row that the sender cannot judge.
	incomplete bool
	// awaited is above the floor of each layer that was left for the backlog to replace.
	awaited row.Version
}

func (s *Sender) verifying() bool {
	return s.audit.running != nil && s.audit.running.verification != nil
}

// owesVerification reports whether the receiver is waiting for the result of one.
func (s *Sender) owesVerification() bool { return s.audit.verifyWanted || s.verifying() }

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
		return s.appendDigests(0, running, pace, nil, nil)[0] // it has no fill
	case running.done() && s.hasSentLayers(running.verification.awaited):
		s.audit.running, s.audit.owed, s.audit.earned = nil, 0, 0
		result := &wire.Verified{Complete: !running.verification.incomplete, SenderFrontier: uint64(running.verification.frontier)}
		return &wire.Message{Body: &wire.Message_Verified{Verified: result}}
	}
	return nil
}

// hasSentLayers reports whether every repair of a layer has been sent, and every waiting layer whose floor was below awaited.
func (s *Sender) hasSentLayers(awaited row.Version) bool {
	layers := &s.feed.order.layers
	repairing := slices.ContainsFunc(s.transfers, func(t transfer) bool { return t.repair != nil })
	return !repairing && !s.lostTombstone && (layers.len() == 0 || layers.first().floor >= awaited)
}

// noteTheirs follows a listed row that is newer than ours, or that we lack.
// If our frontier covers its version it was never published, and otherwise we cannot tell.
func (v *verification) noteTheirs(theirs holding, frontier row.Version) {
	if v != nil && theirs.version > frontier {
		v.incomplete = true
	}
}

// verified is correct for a verification.
func (c *comparison) verified(now time.Duration, f *Feed, ref priority.Ref, current row.Row, theirs holding) (repair bool) {
	if theirs.version > current.Version {
		c.verification.noteTheirs(theirs, f.partition.Rows.Frontier)
		return theirs.version <= f.partition.Rows.Frontier
	}
	entry, pending := f.backlog.Get(ref)
	if theirs == c.holding(current) || pending && theirs.version == 0 {
		return false // it has nothing wrong to serve
	}
	if !f.partition.table(ref).ID().Dense() {
		f.delivered(now, ref, scope{}.holding(current))
		return true
	}
	if pending && theirs.version == entry.Held && slices.Contains(f.heldLayers[ref], theirs) {
		return false
	}
	// A layer that holds the frontier back is under way, or is next. The version that crosses is above its floor, and so replaces theirs.
	if pending && !f.eager && theirs.version <= entry.Floor && entry.Floor <= f.sender.promised {
		c.verification.awaited = max(c.verification.awaited, entry.Floor+1)
		return false
	}
	// A layer counts as delivered only with its last piece, or the frontier could pass it.
	return true
}
