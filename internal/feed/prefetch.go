package feed

import (
	"github.com/larkfeed/freshet/internal/prefetch"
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
			feed.prefetchBases(table, slots, true)
		}
	}
}

func (f *Feed) prefetchTickets(table *rowset.Table, slots []store.Slot) {
	for _, slot := range slots {
		f.backlog.prefetch(refOf(table, slot))
	}
}

func (f *Feed) prefetchEntries(table *rowset.Table, slots []store.Slot) {
	for _, slot := range slots {
		ticket, waiting := f.backlog.find(refOf(table, slot))
		if waiting {
			f.backlog.lacks.Prefetch(uint32(ticket))
		}
		if !f.standby {
			f.queue.Prefetch(refOf(table, slot), ticket)
		}
	}
}

func (f *Feed) prefetchBases(table *rowset.Table, slots []store.Slot, whole bool) {
	for _, slot := range slots {
		if ticket, waiting := f.backlog.find(refOf(table, slot)); waiting {
			f.partition.bases.prefetch(table.Number, f.backlog.at(ticket).base, whole)
		}
	}
}

// prefetchBeliefs prepares for a look at what is believed of at most prefetch.Batch rows.
// It appends their likely slots.
func (f *Feed) prefetchBeliefs(slots []store.Slot, table *rowset.Table, keys []row.Key) []store.Slot {
	slots = table.Guess(slots, keys)
	for _, slot := range slots {
		table.PrefetchRow(slot, false)
	}
	f.prefetchTickets(table, slots)
	f.prefetchEntries(table, slots)
	return slots
}

// PrefetchReads prepares for the HandleRead of at most prefetch.Batch ranges that begin at these keys.
func (s *Sender) PrefetchReads(id row.Table, firsts []row.Key) {
	if table := s.feed.partition.Rows.Existing(id); table != nil {
		s.feed.prefetchBeliefs(make([]store.Slot, 0, prefetch.Batch), table, firsts)
	}
}

func (f *Feed) prefetchForSending(entry lack) {
	f.partition.table(entry.ref).PrefetchRow(store.Slot(entry.ref.Slot), true)
	f.partition.bases.prefetch(entry.ref.Table, entry.base, true)
	f.backlog.prefetch(entry.ref)
}
