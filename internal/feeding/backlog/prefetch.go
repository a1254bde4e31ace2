package backlog

import (
	"slices"

	"github.com/larkfeed/freshet/internal/feeding/frontier"
	"github.com/larkfeed/freshet/internal/storage/paged"
	"github.com/larkfeed/freshet/internal/storage/prefetch"
)

// A pending row is a chain: index, records, base. Each link says where the next one is, so a caller
// with a batch of rows asks for one link of all of them at a time. A batch has at most prefetch.Batch rows of one table.

// SharesWith reports whether two backlogs have their records together. PrefetchIndex and PrefetchRecords then serve both.
func (b *Backlog) SharesWith(other *Backlog) bool { return b.pool == other.pool }

// PrefetchIndex is the first step towards a Find or an Add.
func (b *Backlog) PrefetchIndex(table uint32, slots []uint32) { b.pool.index.prefetch(table, slots) }

// PrefetchRecords is the second. It waits for all but the last record of each row.
func (b *Backlog) PrefetchRecords(table uint32, slots []uint32) {
	records := make([]*record, 0, prefetch.Batch)
	for _, slot := range slots {
		records = b.pool.appendLinked(records, b.pool.index.get(table, slot))
	}
	for depth := 0; depth < lanes && len(records) > 0; depth++ {
		prefetch.Each(records, 1)
		asked := records
		records = records[:0]
		for _, r := range asked {
			records = b.pool.appendLinked(records, r.next)
		}
	}
}

func (p *pool) appendLinked(records []*record, link guarded) []*record {
	if link == 0 {
		return records
	}
	if r := p.records.Find(link.number()); r != nil {
		return append(records, r)
	}
	return records
}

// PrefetchTickets prepares for the Checked of any number of tickets.
func (b *Backlog) PrefetchTickets(tickets []Ticket) { paged.PrefetchEach(&b.pool.records, tickets) }

// PrefetchRemovals prepares for the Remove of any number of entries, whose records are in the cache.
// A backlog's counts of floors and its lists of free numbers are small, but a node has hundreds of them.
func (b *Backlog) PrefetchRemovals(tickets []Ticket) {
	for some := range slices.Chunk(tickets, prefetch.Batch) {
		counts, words := make([]*uint32, 0, prefetch.Batch), make([]*uint64, 0, 2*prefetch.Batch)
		for _, ticket := range some {
			r := b.pool.at(ticket)
			counts = append(counts, b.floors.Place(frontier.Counter(r.counters[b.lane].number())))
			words = append(words, b.pool.tickets.Place(uint32(ticket)))
			if t := b.store.bases.of(r.ref.Table); t != nil {
				words = append(words, t.numbers.Place(r.base.number()))
			}
		}
		prefetch.Each(counts, 1)
		prefetch.Each(words, 1)
	}
}

// PrefetchBases prepares for a look at some bases.
func (b *Backlog) PrefetchBases(table uint32, bases []Base) {
	numbers := make([]uint32, 0, 2*prefetch.Batch)
	for _, base := range bases {
		if base.Kept() {
			numbers = append(numbers, base.number())
		}
	}
	b.store.bases.prefetch(table, numbers)
}

// PrefetchRoom prepares for so many new records, and appends the tickets that they will have.
func (b *Backlog) PrefetchRoom(tickets []Ticket, table uint32, records int) []Ticket {
	numbers := b.pool.tickets.AppendUpcoming(make([]uint32, 0, prefetch.Batch), records)
	paged.PrefetchEach(&b.pool.records, numbers)
	for _, number := range numbers {
		tickets = append(tickets, Ticket(number))
	}
	if t := b.store.bases.of(table); t != nil {
		b.store.bases.prefetch(table, t.numbers.AppendUpcoming(numbers[:0], records))
	}
	return tickets
}
