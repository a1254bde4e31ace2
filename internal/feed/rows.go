package feed

import (
	"cmp"
	"slices"
	"time"

	"github.com/larkfeed/freshet/internal/coding"
	"github.com/larkfeed/freshet/internal/row"
	"github.com/larkfeed/freshet/internal/wire"
)

// Scratch is working memory, which the sessions of one connection share.
type Scratch struct {
	encoder coding.Encoder
	chosen  []lack
	changes []coding.Change
}

// appendRows takes a message's worth of rows off the queue, and appends a block for each table.
func (s *Sender) appendRows(now time.Duration, pace Pace, scratch *Scratch, out []*wire.Message) []*wire.Message {
	f := s.feed
	f.recall(now, min(pace.Bytes, maxBlockBytes))
	chosen := scratch.chosen[:0]
	for bytes, raw := 0, 0; bytes < pace.Bytes && raw < maxBlockBytes; {
		ticket, more := f.queue.Pop(now, pace.BytesPerSecond)
		if !more {
			break
		}
		entry := *f.backlog.at(ticket)
		f.prefetchForSending(entry)
		chosen = append(chosen, entry)
		bytes += int(entry.bytes)
		raw += f.partition.table(entry.ref).ID().Width()
	}
	scratch.chosen = chosen
	slices.SortStableFunc(chosen, func(a, b lack) int { return cmp.Compare(a.ref.Table, b.ref.Table) })
	for len(chosen) > 0 {
		run, most := 1, coding.MaxRows(f.partition.table(chosen[0].ref).ID())
		for run < min(len(chosen), most) && chosen[run].ref.Table == chosen[0].ref.Table {
			run++
		}
		out = append(out, s.pack(now, chosen[:run], scratch))
		chosen = chosen[run:]
	}
	return out
}

// maxBlockBytes bounds a block before coding, however cheap its rows were expected to be.
const maxBlockBytes = 256 << 10

// pack codes rows of one table, and takes them out of the backlog.
func (s *Sender) pack(now time.Duration, chosen []lack, scratch *Scratch) *wire.Message {
	f := s.feed
	table := f.partition.table(chosen[0].ref)
	// A prefix is only safe if we know every key that the receiver has.
	brief := f.partition.Rows.Frontier >= f.strangers
	changes := scratch.changes[:0]
	for _, entry := range chosen {
		change := coding.Change{Row: f.partition.row(entry.ref)}
		if entry.base != 0 {
			change.Base = f.partition.bases.value(entry.ref.Table, entry.base)
			table.PrefetchIndex(change.Key)
		}
		changes = append(changes, change)
	}
	// No prefix shorter than least would be cheaper to send.
	least := max(row.RangeBits(table.Len(), 2), 1)
	for i := range changes {
		if brief && changes[i].Base != nil {
			changes[i].Prefix = max(least, table.TellingBits(changes[i].Key))
		}
	}
	scratch.changes, scratch.encoder.Compress = changes, f.delta
	rows := &wire.Rows{Table: uint64(table.ID()), Block: scratch.encoder.Append(nil, table.ID(), changes)}
	for _, entry := range chosen {
		f.delivered(now, entry.ref, scope{}.holding(f.partition.row(entry.ref)))
	}
	s.sent++
	return &wire.Message{Body: &wire.Message_Rows{Rows: rows}}
}
