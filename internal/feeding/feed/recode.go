package feed

import (
	"github.com/larkfeed/freshet/internal/feeding/coding"
	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/storage/rowset"
	"github.com/larkfeed/freshet/internal/storage/store"
)

// A tail's raw rows may be several times as long as their blocks, and a narrow connection may have room only for those.
// So for such a connection each block is coded again as it arrives, without the keys that the session has yet to reach.
// That takes no more room than the original, so a receiver catches up if its connection has any more room than the blocks take.
//
// Invariant: the blocks that have been coded again are the first of those that the session has yet to send.
// A raw row has its newest value, which would be no base for one that came after it.

// mostRecodings is for how many sessions one block is coded again. Each holds up the copy for about as long as decoding it did.
const mostRecodings = 2

// recodedBlock stands in for an entry of the log. Its rows are nil if none is left.
type recodedBlock struct {
	number uint64
	rows   *wire.Rows
}

// recodeTails precedes the merging of a block's rows, whose likely slots are given. from is the feed, if any, whose receiver sent it.
// It returns the rows that it has coded again, which must be held to their checksums once they are merged.
func (p *Partition) recodeTails(table *rowset.Table, rows []row.Row, slots []store.Slot, from *Feed) (recoded []coding.Change) {
	recodings := 0
	for _, reader := range p.log.readers {
		if recodings < mostRecodings && reader.feed != from && reader.needsRecoding() {
			recoded = append(recoded, reader.recode(table, rows, slots)...)
			recodings++
		}
	}
	return recoded
}

// needsRecoding reports whether the next block should be. That spends CPU to save bytes, so it is not done while the sender is short of CPU.
func (s *Sender) needsRecoding() bool {
	wanted := s.forwarding == tailing && s.pace.Narrow && !s.pace.Strained && !s.pace.Yields
	return wanted && !s.cursor.failed && s.cursor.Next+uint64(len(s.tail.recoded)) == s.feed.partition.log.End()
}

// recode sets aside a block of those arriving rows whose keys the session has passed, and returns those rows.
func (s *Sender) recode(table *rowset.Table, rows []row.Row, slots []store.Slot) []coding.Change {
	p, unfilled := s.feed.partition, s.unfilledKeysOf(table)
	changes, isLogged := make([]coding.Change, 0, len(rows)), false
	for i, arriving := range rows {
		var held row.Row
		if slot, present := findRow(table, slots[i], arriving.Key); present {
			held = p.Rows.Read(table, slot)
		}
		if p.covers(table, arriving.Version) || arriving.Version <= held.Version {
			continue // the copy will ignore it
		}
		if isLogged = true; !unfilled.has(arriving.Key) {
			changes = append(changes, coding.Change{Row: arriving, Base: held.Value})
		}
	}
	if !isLogged || p.Rows.Damaged() {
		return nil
	}
	block := recodedBlock{number: p.log.End()}
	if len(changes) > 0 {
		s.feed.shortenKeys(table, changes)
		block.rows = p.log.encodeChanges(table.ID(), changes)
	}
	s.tail.recoded = append(s.tail.recoded, block)
	p.log.recodedBytes += int64(len(block.rows.GetBlock()))
	return changes
}

// appendRecoded takes the first block that was set aside. It has no names, since it is only a part of the block that has them.
func (s *Sender) appendRecoded(out []*wire.Message) (_ []*wire.Message, bytes int) {
	at, block := &s.cursor, s.tail.recoded[0]
	s.tail.recoded[0], s.tail.recoded = recodedBlock{}, s.tail.recoded[1:]
	bytes = len(block.rows.GetBlock())
	s.feed.partition.log.recodedBytes -= int64(bytes)
	switch {
	case block.number != at.Next: // the receiver has been spared it
	case block.rows == nil:
		at.Pass()
	default:
		forwarded := &wire.Forwarded{Rows: block.rows, Run: at.Began, Offset: at.Next - at.Began, WantsReceipt: true}
		out = append(out, &wire.Message{Body: &wire.Message_Forwarded{Forwarded: forwarded}})
		at.Next++
		at.awaited = at.Next
	}
	return out, bytes
}

func (s *Sender) dropRecoded() {
	for _, block := range s.tail.recoded {
		s.feed.partition.log.recodedBytes -= int64(len(block.rows.GetBlock()))
	}
	s.tail.recoded = nil
}

// encodeChanges returns a new block that is as short as the coder can make it.
func (l *blockLog) encodeChanges(table row.Table, changes []coding.Change) *wire.Rows {
	if l.encoder == nil {
		l.encoder = new(coding.Encoder)
	}
	l.encoder.Compress = true
	block := l.encoder.Append(nil, table, changes)
	l.encoder.Compress = false
	return &wire.Rows{Table: uint64(table), Block: block, UpperSum: l.encoder.UpperSum()}
}
