package feed

import (
	"github.com/larkfeed/freshet/internal/feeding/priority"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/storage/prefetch"
	"github.com/larkfeed/freshet/internal/storage/rowset"
	"github.com/larkfeed/freshet/internal/storage/store"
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
	for _, r := range p.rolls {
		if r.count > cachedRows {
			r.prefetchFirsts(table, slots)
		}
	}
	for _, r := range p.rolls {
		if r.count > cachedRows {
			r.prefetchWrites(table, slots)
		}
	}
}

func (r *roll) prefetchFirsts(table *rowset.Table, slots []store.Slot) {
	for _, slot := range slots {
		r.prefetchFirst(refOf(table, slot))
	}
}

func (r *roll) prefetchFirst(ref priority.Ref) {
	if int(ref.Table) < len(r.firsts) {
		r.firsts[ref.Table].prefetch(ref.Slot)
	}
}

// prefetchChains asks for the entries of some rows, and visits each when it has had time to arrive.
func (r *roll) prefetchChains(table *rowset.Table, slots []store.Slot, visit func(i int, ticket priority.Ticket, entry *lack)) {
	tickets := make([]priority.Ticket, 0, prefetch.Batch)
	for _, slot := range slots {
		tickets = append(tickets, r.first(refOf(table, slot)))
	}
	for more := true; more; {
		more = false
		for _, ticket := range tickets {
			if ticket != priority.NoTicket {
				r.lacks.Prefetch(uint32(ticket))
			}
		}
		for i, ticket := range tickets {
			if ticket != priority.NoTicket {
				entry := r.at(ticket)
				visit(i, ticket, entry)
				tickets[i], more = entry.next, true
			}
		}
	}
}

// prefetchWrites asks for the entries that writes will change or make.
func (r *roll) prefetchWrites(table *rowset.Table, slots []store.Slot) {
	var waiting [prefetch.Batch]feedSet
	r.prefetchChains(table, slots, func(i int, ticket priority.Ticket, entry *lack) {
		waiting[i] |= entry.feeds
		if entry.feeds&^r.standby != 0 {
			r.prefetchPlaces(entry.feeds, ticket)
			r.bases.prefetch(table.Number, entry.base)
		}
	})
	made := 0
	for i, slot := range slots {
		if behind := r.members &^ waiting[i]; behind != 0 {
			made++
			for f := range r.each(behind &^ r.standby) {
				f.queue.PrefetchRow(refOf(table, slot))
			}
		}
	}
	for ticket := range r.tickets.upcoming(made) {
		r.lacks.Prefetch(uint32(ticket))
		r.prefetchPlaces(r.members, ticket)
	}
	if r.bases != nil {
		r.bases.prefetchRoom(table.Number, made)
	}
}

func (r *roll) prefetchPlaces(feeds feedSet, ticket priority.Ticket) {
	for f := range r.each(feeds &^ r.standby) {
		f.queue.Prefetch(ticket)
	}
}

// prefetchBeliefs prepares for a look at what is believed of at most prefetch.Batch rows.
func (f *Feed) prefetchBeliefs(table *rowset.Table, keys []row.Key) {
	r, slots := f.backlog.roll, table.Guess(make([]store.Slot, 0, prefetch.Batch), keys)
	for _, slot := range slots {
		table.PrefetchRow(slot, false)
		r.prefetchFirst(refOf(table, slot))
		f.queue.PrefetchRow(refOf(table, slot))
	}
	r.prefetchChains(table, slots, func(_ int, ticket priority.Ticket, entry *lack) {
		r.prefetchPlaces(entry.feeds&f.backlog.bit, ticket)
	})
}

// PrefetchReads prepares for the HandleRead of at most prefetch.Batch ranges that begin at these keys.
func (s *Sender) PrefetchReads(id row.Table, firsts []row.Key) {
	if table := s.feed.partition.Rows.Existing(id); table != nil {
		s.feed.prefetchBeliefs(table, firsts)
	}
}

func (f *Feed) prefetchForSending(entry lack) {
	f.partition.table(entry.ref).PrefetchRow(store.Slot(entry.ref.Slot), true)
	f.partition.bases.prefetch(entry.ref.Table, entry.base)
	f.backlog.roll.prefetchFirst(entry.ref)
}

func (f *Feed) prefetchForSaving(entry *lack) {
	f.partition.table(entry.ref).PrefetchRow(store.Slot(entry.ref.Slot), false)
	if f.backlog.leads(entry) {
		f.partition.bases.prefetch(entry.ref.Table, entry.base)
	}
}
