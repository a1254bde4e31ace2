package feed

import (
	"time"

	"github.com/larkfeed/freshet/internal/feeding/coding"
	"github.com/larkfeed/freshet/internal/feeding/frontier"
	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/storage/prefetch"
	"github.com/larkfeed/freshet/internal/storage/rowset"
	"github.com/larkfeed/freshet/internal/storage/store"
)

// A session may forward blocks while it still has a backlog. If it had to empty that first, it would
// have to send raw rows faster than they change, and a connection may have room only for the coded ones.
//
// The receiver cannot decode a change to a row that it lacks. So just before this copy applies a block, the block's
// pending rows leave the backlog. Their present values are the block's bases, and are sent raw just ahead of it.
// Say that a host has row A at version 3, and its relay at 7. A block changes A from 7 to 9.
// The host is sent A at 7 and then the block, and can decode every later change to A.
//
// So no block adds to the backlog, each row that was missed is sent raw once, and a receiver
// catches up if its connection has any more room than the blocks take. If the bases come too fast for it, see recode.go.
//
// Invariant: a row that has left the backlog in this way holds the frontier at its floor until it is sent.

// blockBases is the rows that a session must send ahead of one block.
type blockBases struct {
	// block is that block's number in the log.
	block uint64
	table *rowset.Table
	// rows has their values. missed names them, in case they have to go back to the backlog.
	rows   *wire.Rows
	missed []missedRow
	// floor is the lowest of their floors.
	floor      frontier.Floor
	setAsideAt time.Duration
	// replacesBlock says that rows is no bases, but the block itself without its pending rows; see recode.go.
	replacesBlock bool
}

// missedRow is a row of which the receiver has the changes up to floor.
type missedRow struct {
	key   row.Key
	floor frontier.Floor
}

func (b *blockBases) size() int64 {
	const missedRowBytes, overhead = 24, 192
	return int64(len(b.rows.Block) + missedRowBytes*len(b.missed) + overhead)
}

// setBasesAside precedes the merging of a block's rows, whose likely slots are given. from is the feed, if any, whose receiver sent it.
// It returns the rows that it has coded again, which must be held to their checksums once they are merged.
func (p *Partition) setBasesAside(now time.Duration, table *rowset.Table, rows []row.Row, slots []store.Slot, from *Feed) (recoded []coding.Change) {
	recodings := 0
	for _, reader := range p.log.readers {
		switch {
		case !reader.feed.hasPendingRows():
		case reader.feed != from && reader.needsRecoding(now) && recodings < mostRecodings:
			recoded = append(recoded, reader.recode(now, table, rows, slots)...)
			recodings++
		default:
			reader.setBasesAside(now, table, rows, slots, reader.feed == from)
		}
	}
	return recoded
}

// setBasesAside does that for one session. A receiver that has sent the block itself needs none of its bases.
func (s *Sender) setBasesAside(now time.Duration, table *rowset.Table, rows []row.Row, slots []store.Slot, isOwnBlock bool) {
	f, p := s.feed, s.feed.partition
	bases, lowest := blockBases{block: p.log.End(), table: table, setAsideAt: now}, p.Rows.Frontier
	var changes []coding.Change
	for i, arriving := range rows {
		if i%prefetch.Batch == 0 {
			prefetchEntries(f, table, slots[i:min(i+prefetch.Batch, len(slots))])
		}
		slot, present := findRow(table, slots[i], arriving.Key)
		if !present {
			continue
		}
		entry, pending := f.backlog.Get(refOf(table, slot))
		if !pending {
			continue
		}
		base := p.Rows.Read(table, slot)
		if arriving.Version <= base.Version {
			continue // the copy will ignore it
		}
		f.forget(entry.Ref)
		if !isOwnBlock {
			changes = append(changes, coding.Change{Row: base})
			bases.missed = append(bases.missed, missedRow{key: base.Key, floor: frontier.NewFloor(entry.Floor)})
			lowest = min(lowest, entry.Floor)
		}
	}
	if len(changes) == 0 || p.Rows.Damaged() {
		return
	}
	bases.floor = frontier.NewFloor(lowest)
	bases.rows = &wire.Rows{Table: uint64(table.ID()), Block: p.log.encodeRaw(table.ID(), changes)}
	s.checkLeaving(table.ID(), changes)
	s.setAside(bases)
}

func (s *Sender) setAside(bases blockBases) {
	s.bases = append(s.bases, bases)
	s.feed.partition.log.baseBytes += bases.size()
}

// hasBasesToSend reports whether some bases must go ahead of the next block.
func (s *Sender) hasBasesToSend() bool {
	return len(s.bases) > 0 && s.bases[0].block <= s.cursor.Next && !s.bases[0].replacesBlock
}

// takeBases returns those. To the receiver they are raw rows like any others.
func (s *Sender) takeBases() *wire.Rows {
	s.sent++
	return s.takeSetAside()
}

// takeBlock returns the block at the cursor, in the form that this receiver can decode. Its bases must have been taken.
func (s *Sender) takeBlock() *wire.Rows {
	if len(s.bases) > 0 && s.bases[0].block == s.cursor.Next {
		return s.takeSetAside()
	}
	return s.feed.partition.log.At(s.cursor.Next).Block.rows
}

func (s *Sender) takeSetAside() *wire.Rows {
	first := s.bases[0]
	s.bases[0] = blockBases{}
	s.bases = s.bases[1:]
	s.feed.partition.log.baseBytes -= first.size()
	return first.rows
}

// returnBases puts the rows of all unsent bases back in the backlog.
func (s *Sender) returnBases(now time.Duration) {
	for _, bases := range s.bases {
		for _, missed := range bases.missed {
			s.feed.recordMissed(now, bases.table, missed.key, missed.floor.Version())
		}
	}
	s.dropBases()
}

// dropBases frees all unsent bases.
func (s *Sender) dropBases() {
	for _, bases := range s.bases {
		s.feed.partition.log.baseBytes -= bases.size()
	}
	s.bases = nil
}
