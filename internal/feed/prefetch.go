package feed

import (
	"github.com/larkfeed/freshet/internal/prefetch"
	"github.com/larkfeed/freshet/internal/priority"
	"github.com/larkfeed/freshet/internal/row"
	"github.com/larkfeed/freshet/internal/rowset"
	"github.com/larkfeed/freshet/internal/store"
)

// A row's state is a chain: index, record, ticket, entry, base. Each link says
// where the next one is, so a batch asks for one link of all its rows at a time.

// cachedRows is the longest backlog that is not worth prefetching.
const cachedRows = 128

// Prefetch prepares for the Merge of at most prefetch.Batch rows.
func (p *Partition) Prefetch(table *rowset.Table, keys []row.Key) {
	slots := table.Guess(make([]store.Slot, 0, prefetch.Batch), keys)
	for _, slot := range slots {
		table.PrefetchRow(slot, true)
		p.planner.Prefetch(refOf(table, slot))
	}
	for _, feed := range p.feeds {
		if feed.backlog.rows > cachedRows {
			feed.prefetchTickets(table, slots)
		}
	}
	for _, feed := range p.feeds {
		if feed.backlog.rows > cachedRows && !feed.standby {
			feed.prefetchEntries(table, slots)
		}
	}
}

func (f *Feed) prefetchTickets(table *rowset.Table, slots []store.Slot) {
	for _, slot := range slots {
		f.backlog.prefetch(refOf(table, slot))
	}
}

// prefetchEntries follows prefetchTickets. Only a feed that orders its rows reads the whole of a base.
func (f *Feed) prefetchEntries(table *rowset.Table, slots []store.Slot) {
	waiting := make([]priority.Ticket, 0, prefetch.Batch)
	for _, slot := range slots {
		ticket, found := f.backlog.find(refOf(table, slot))
		if found {
			waiting = append(waiting, ticket)
			f.backlog.lacks.Prefetch(uint32(ticket))
		}
		if !f.standby {
			f.queue.Prefetch(refOf(table, slot), ticket)
		}
	}
	for _, ticket := range waiting {
		f.partition.bases.prefetch(table.Number, f.backlog.at(ticket).base, !f.standby)
	}
}

func (f *Feed) prefetchForSending(entry lack) {
	f.partition.table(entry.ref).PrefetchRow(store.Slot(entry.ref.Slot), true)
	f.partition.bases.prefetch(entry.ref.Table, entry.base, true)
	f.backlog.prefetch(entry.ref)
}
