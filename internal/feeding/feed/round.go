package feed

import (
	"slices"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/fanout"
	"github.com/larkfeed/freshet/internal/feeding/frontier"
	"github.com/larkfeed/freshet/internal/feeding/priority"
	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/storage/rowset"
	"github.com/larkfeed/freshet/internal/storage/store"
)

// A session that is off the log keeps only since when its receiver lacks changes, so it costs nothing while it waits (yield.go).
// Its catch-up is a round: it goes through the keys in order, and sends the rows whose stamps are that recent (epochs.go).
//
// A round has a tail, as a fill does, and so ends at the log's end (tail.go). If the receiver is too slow for
// that, the round goes on without, and another follows it. Each still moves the frontier to where ours was when it began.
//
// Invariant: each change that the receiver lacks is ahead of the round, the fill or the comparison, or is in the log from the
// cursor on, or is among those that it has missed.

// missed is the changes that this copy has made since some moment, by which it had all up to floor.
type missed struct {
	epoch fanout.Epoch
	floor frontier.Floor
}

// round sends what was missed.
type round struct {
	missed
	// tables has the keys that are left. The last goes first.
	tables []image
	// frontier and logged are this copy's frontier, and the bytes of all its blocks in their shortest form, when it began.
	frontier frontier.Floor
	logged   int64
	// sent is the bytes of its rows and its tail's.
	sent  int64
	began time.Duration
}

func (p *Partition) fromNowOn() missed {
	return missed{epoch: p.log.Epoch(), floor: frontier.NewFloor(p.Rows.Frontier)}
}

// awaitFill has a new session stay off the log until its fill is admitted.
func (s *Sender) awaitFill() {
	p := s.feed.partition
	s.forwarding, s.missed, s.heldUpTo = awaitingFill, p.fromNowOn(), frontier.NewFloor(p.Rows.Frontier)
}

// maybeBeginRound comes in each turn that may catch up. A comparison ends first, since nothing is promised until it has.
func (s *Sender) maybeBeginRound(now time.Duration) {
	p := s.feed.partition
	switch {
	case s.forwarding == awaitingFill:
		// The fill will come to all that has changed while it waited, but for tables that are newer than the session.
		s.beginRound(now, p.Rows.Tables()[s.tables:])
	case s.forwarding == offTheLog && s.round == nil && !s.Comparing():
		if s.beginRound(now, p.Rows.Tables()); s.round != nil && s.outpaced {
			s.missed = p.fromNowOn()
			return
		}
	default:
		return
	}
	s.beginTail(now, p.log.Join())
}

func (s *Sender) beginRound(now time.Duration, tables []*rowset.Table) {
	p := s.feed.partition
	s.round = &round{missed: s.missed, frontier: frontier.NewFloor(p.Rows.Frontier), logged: p.log.shortestBytes, began: now}
	for _, table := range tables {
		if !table.ID().Dense() && table.Len() > 0 {
			s.round.tables = append(s.round.tables, image{table: table})
		}
	}
	if len(s.round.tables) == 0 {
		s.round = nil
	}
}

// leavesToRound reports whether the next round will send a row that the comparison has found lacking above a floor.
// If so, nothing above that floor is promised until then.
func (s *Sender) leavesToRound(ref priority.Ref, version, floor row.Version) bool {
	p, table := s.feed.partition, s.feed.partition.table(ref)
	if s.forwarding != offTheLog || s.round != nil || table.ID().Dense() {
		return false
	}
	if version <= s.missed.floor.Version() || !table.Stamped(store.Slot(ref.Slot), p.log.stampsSince(s.missed.epoch)) {
		return false
	}
	s.heldUpTo = frontier.NewFloor(min(s.heldUpTo.Version(), floor))
	return true
}

// appendRound appends about a message's worth of the round, or nothing if it has looked at as many rows in vain.
func (s *Sender) appendRound(now time.Duration, pace Pace, scratch *Scratch, out []*wire.Message) []*wire.Message {
	p, r := s.feed.partition, s.round
	wanted := p.log.stampsSince(r.epoch)
	above := max(r.floor.Version(), s.feed.openingFrontier.Version())
	for left := 1.0; left > 0 && len(r.tables) > 0; {
		current := &r.tables[len(r.tables)-1]
		table, most, before := current.table, mostFillRows(current.table, pace), s.worked
		next, more := s.gather(now, table, table.ScanStamped(current.first(), wanted), wanted, above, scratch, func(_ row.Key, scanned int) bool {
			return len(scratch.changes) == most || scanned >= max(most, fillScanRows)
		})
		if current.next, current.nextCopy = next, next; !more {
			r.tables = slices.Delete(r.tables, len(r.tables)-1, len(r.tables))
		}
		if len(scratch.changes) > 0 {
			rows := s.encodeGathered(table, scratch)
			out, r.sent = append(out, &wire.Message{Body: &wire.Message_Rows{Rows: rows}}), r.sent+int64(len(rows.Block))
			s.earnAudit(now, len(rows.Block))
		}
		// A table with no changed row is work too. A turn that reported none would be the last until the next ping.
		s.worked += riderRows
		left -= float64(s.worked-before) / float64(most) // small tables share a turn
	}
	s.tail.gain(fillTurns * pace.Bytes)
	if len(r.tables) == 0 {
		s.endRound()
	}
	return out
}

// endRound follows the last row of a round. The receiver has been sent all that this copy had when that began.
func (s *Sender) endRound() {
	r := s.round
	s.round, s.heldUpTo = nil, frontier.NewFloor(max(s.heldUpTo.Version(), r.frontier.Version()))
	s.outpaced = s.feed.partition.log.shortestBytes-r.logged > r.sent
	if s.lagsFrom = 0; s.forwarding != offTheLog {
		return
	}
	s.roomInVain = float64(r.sent) / float64(max(s.feed.partition.log.shortestBytes-r.logged, 1))
	if s.roundsInVain++; s.outpaced {
		s.lagsFrom = r.logged
	}
}

// RoundsInVain counts the rounds that have not brought the session back to the log.
func (s *Sender) RoundsInVain() int { return s.roundsInVain }

// RoomInVain returns the bytes of the last of those, over those of the blocks that were logged meanwhile in their shortest form.
func (s *Sender) RoomInVain() float64 { return s.roomInVain }
