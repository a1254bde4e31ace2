package feed

import (
	"slices"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/fanout"
	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/row"
)

// Inside a site, a receiver that holds a position in its sender's log needs no comparison of its rows. Its session
// rejoins the log there, whichever relay gave it the position. Package fanout has the rule. This file has what it leaves to us:
//
//   - Every change of a row is in the log, or is noted as a gap. Like the redo log, it is held to Partition.Changed,
//     so a change that was made in a way that nobody thought of costs a comparison, and cannot leave a hole.
//   - Dense layers are compared as in any session, and deletes below the sender's horizon rule out rejoining.
//   - A position whose blocks are gone still says since when its holder lacks changes, so that session begins with a round.

// BranchLog begins a new branch of a relay's log, so that others can rejoin that.
// Call it before each subscription, with a seed that is never used again.
func (p *Partition) BranchLog(seed uint64) {
	p.KeepLog()
	p.log.Branch(seed)
}

// AskToRejoin adds the copy's positions to a request from Subscribe, and has it take forwarded blocks.
func (p *Partition) AskToRejoin(request *wire.Subscribe) {
	request.TakesForwarded, request.Held = true, p.log.Held()
}

// digestOf returns a hash of a block's table and rows, however they are coded.
func digestOf(block *wire.Rows) fanout.Digest { return fanout.Digest(block.GetUpperSum()) }

// noteGap must precede each use of the copy's own position.
func (p *Partition) noteGap() {
	if p.log.changed != p.Changed {
		p.log.changed = p.Changed
		p.log.Gap(fanout.Digest(p.changeSum >> 32))
	}
}

// Rejoined reports whether the session began at a position in the log, and so has compared only dense layers.
func (s *Sender) Rejoined() bool { return s.rejoined }

// rejoin has a new session go on from the receiver's position, if this copy remembers that.
func (s *Sender) rejoin(now time.Duration, request *wire.Subscribe) bool {
	p := s.feed.partition
	if row.Version(request.Frontier) < p.Rows.Horizon {
		return false
	}
	p.noteGap()
	if place, found := p.log.Resume(request.Held); found {
		s.rejoined = true
		s.readLogFrom(now, place)
	} else if epoch, found := p.log.EpochOf(request.Held); found {
		s.forwarding, s.missed = offTheLog, missed{epoch: epoch}
	} else {
		return false
	}
	s.positioned = true
	s.opening.todo = slices.DeleteFunc(s.opening.todo, func(whole stretch) bool { return !whole.table.ID().Dense() })
	return true
}

// lacksOnlyBlocks reports whether the receiver has been sent all of this copy's rows, but for dense layers and the rest of the log.
func (s *Sender) lacksOnlyBlocks() bool {
	f := s.feed
	knowsAll := !s.ComparesRows() && !f.damaged() && !s.BelowHorizon()
	// No feed is told of the rows that an override restamps.
	sentAll := len(s.outbox) == 0 && !f.hasPendingRows() && f.partition.Rows.Frontier >= f.partition.restampedTo
	return s.Forwarding() && knowsAll && sentAll
}

// heldByReceiver returns this copy's positions if the receiver lacks none of its rows, and otherwise none.
// That is how a receiver learns of them while no blocks flow to it, as an importer does from its sibling.
func (s *Sender) heldByReceiver() fanout.Held {
	p := s.feed.partition
	if !s.lacksOnlyBlocks() || s.cursor.Unacknowledged < p.log.End() {
		return nil
	}
	p.noteGap()
	return p.log.Held()
}

// hold takes the sender's word that this copy holds some positions. Below the sender's
// horizon it does not: another sender could still bring back a row whose delete left no tombstone.
func (r *Receiver) hold(positions fanout.Held) {
	if r.partition.Rows.Frontier >= r.horizon {
		r.partition.log.Hold(positions)
	}
}
