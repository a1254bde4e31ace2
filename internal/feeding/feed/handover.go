package feed

import (
	"slices"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/backlog"
	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/row"
)

// A relay that takes over the feed to another region has only each row's newest value. The older ones that the region
// holds are in the backlog of the sibling that fed it. Without them the whole backlog would cross uncoded,
// on a link that may be full. So the sibling hands them over.
//
// Invariant: a handover changes no belief. The new feed finds out what its receiver lacks by its own comparison, and
// then only adds bases to those entries. A wrong base makes a block fail its checksum, which costs a new session.

// Handover is a walk that reads a feed's bases.
type Handover struct {
	feed *Feed
	walk backlog.Walk
}

// HandOver begins a handover. It must not be used once the feed is closed.
func (f *Feed) HandOver() *Handover {
	h := &Handover{feed: f}
	h.walk.Begin(f.backlog)
	return h
}

// Done reports whether Next has returned every base.
func (h *Handover) Done() bool { return !h.walk.Running() }

// Next returns about a message's worth of bases. One step of the walk may find none.
func (h *Handover) Next(pace Pace) (bases []*wire.Base) {
	p, pending := h.feed.partition, h.feed.backlog
	left, bytes := p.step, 0
	for ticket := range h.walk.Tickets(pending, &left) {
		entry := pending.At(ticket)
		if !entry.Base.Kept() || pending.IsOrphan(ticket) {
			continue
		}
		const overhead = 40
		value := slices.Clone(pending.Base(&entry))
		bases = append(bases, &wire.Base{
			Table: uint64(p.table(entry.Ref).ID()), Key: uint64(p.row(entry.Ref).Key),
			From: uint64(entry.Held), To: uint64(max(entry.Held, entry.Floor)), Value: value,
		})
		bytes += overhead + len(value)
		if bytes >= min(pace.Bytes, maxBlockBytes) {
			break
		}
	}
	return bases
}

// Adopt gives a pending row the base that a sibling has handed over, if the row has none and the receiver holds that value.
func (f *Feed) Adopt(now time.Duration, base *wire.Base) {
	table := f.partition.Rows.Existing(row.Table(base.Table))
	if !f.delta || table == nil || table.ID().Dense() || len(base.Value) != table.ID().Width() {
		return
	}
	slot, present := table.Find(row.Key(base.Key))
	if !present {
		return
	}
	ticket, pending := f.backlog.Find(refOf(table, slot))
	if !pending {
		return
	}
	entry, importance := f.backlog.At(ticket), f.backlog.Importance(ticket)
	holdsIt := !entry.HeldDeleted && row.Version(base.From) <= entry.Held && entry.Held <= row.Version(base.To)
	if entry.Base != backlog.NoBase || !holdsIt {
		return
	}
	f.remove(ticket)
	if f.damaged() {
		return // the entry may have been read with a flipped bit
	}
	ticket = f.backlog.Add(&entry, base.Value)
	if importance > 0 {
		f.backlog.AddImportance(ticket, importance)
	}
	f.order.reschedule(now, ticket)
}
