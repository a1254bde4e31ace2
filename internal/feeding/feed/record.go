package feed

import (
	"time"

	"github.com/larkfeed/freshet/internal/feeding/coding"
	"github.com/larkfeed/freshet/internal/feeding/priority"
	"github.com/larkfeed/freshet/internal/model/row"
)

// change is one write, on its way past all of a partition's feeds.
type change struct {
	Arrival
	table    row.Table
	ref      priority.Ref
	old, new row.Row
	// step is the squared distance from old to new, once stepped is set.
	step    float32
	stepped bool
}

// record tells a roll's feeds of a write.
func (p *Partition) record(r *roll, c *change) {
	var waiting, behind feedSet
	for _, entry := range r.chain(r.first(c.ref)) {
		waiting |= entry.feeds
	}
	for f := range r.each(r.members) {
		if f.fallsBehind(c, waiting&f.backlog.bit != 0) {
			behind |= f.backlog.bit
		}
	}
	if behind != 0 {
		entry := p.lackOf(c, c.old.Version)
		if r.bases != nil && !c.old.Deleted() && !c.table.Dense() {
			entry.base = p.bases.keep(c.ref.Table, c.old.Value)
		}
		p.add(r, behind, entry)
	}
	for ticket, entry := range r.chain(r.first(c.ref)) {
		if c.Importance > 0 {
			*r.importances.At(uint32(ticket)) += c.Importance
		}
		if ordering := entry.feeds &^ r.standby; ordering != 0 {
			p.schedule(c.Now, r, ordering, ticket, p.measure(c, entry))
		}
	}
}

// fallsBehind reports whether the receiver held the value that a write replaces, and
// now needs an entry. It deals with the other cases itself.
func (f *Feed) fallsBehind(c *change, waiting bool) bool {
	p := f.partition
	ahead, isAhead := f.ahead[c.ref]
	if isAhead && ahead <= c.new.Version {
		delete(f.ahead, c.ref)
	}
	switch {
	case f == c.From || ahead >= c.new.Version:
		f.forget(c.ref)
	case waiting || f.spill.has(c.ref):
	case !f.admits(c.ref, p.Rows.Frontier):
		f.spill.add(c.ref, p.Rows.Frontier, f.spilledBytes(c.ref))
	case isAhead:
		f.add(p.lackOf(c, ahead))
	default:
		return true
	}
	return false
}

func (p *Partition) lackOf(c *change, held row.Version) lack {
	return lack{ref: c.ref, floor: p.Rows.Frontier, held: held, heldDeleted: c.old.Deleted(), bytes: uint32(rawBytes(c.new))}
}

// measure describes a write to the queues of an entry's feeds.
func (p *Partition) measure(c *change, entry *lack) priority.Item {
	item := priority.Item{Ref: c.ref, Born: c.Born, Importance: c.Importance, HasBase: entry.base != 0, New: entry.heldDeleted}
	if item.HasBase {
		item.Distance, item.Bytes = coding.Measure(c.table, p.bases.value(c.ref.Table, entry.base), c.new.Value)
	} else {
		if !c.stepped && !c.table.Dense() {
			c.step, _ = coding.Measure(c.table, c.old.Value, c.new.Value)
		}
		item.Distance, item.Bytes, c.stepped = c.step, rawBytes(c.new), true
	}
	if c.new.Deleted() {
		item.Distance = 0 // it would dwarf every step; a delete goes early because it is cheap
	}
	return item
}

const keyAndVersionBytes = 10

// rawBytes is about what a row costs with no base.
func rawBytes(r row.Row) int { return keyAndVersionBytes + len(r.Value) }

// add gives some of a roll's feeds an entry. It is not yet in their queues.
func (p *Partition) add(r *roll, feeds feedSet, entry lack) priority.Ticket {
	entry.feeds = feeds
	ticket := r.add(entry)
	p.reserve(r, ticket)
	if p.table(entry.ref).ID().Dense() {
		for f := range r.each(feeds) {
			f.layers = append(f.layers, ticket)
		}
	}
	return ticket
}

func (f *Feed) add(entry lack) priority.Ticket {
	return f.partition.add(f.backlog.roll, f.backlog.bit, entry)
}

// schedule puts an entry in some of its feeds' queues, or brings it up to date there.
func (p *Partition) schedule(now time.Duration, r *roll, feeds feedSet, ticket priority.Ticket, item priority.Item) {
	r.setBytes(r.at(ticket), item.Bytes)
	if !p.table(item.Ref).ID().Dense() {
		for f := range r.each(feeds &^ r.standby) {
			f.queue.Put(now, ticket, item)
		}
	}
}

func (f *Feed) schedule(now time.Duration, ticket priority.Ticket, item priority.Item) {
	f.partition.schedule(now, f.backlog.roll, f.backlog.bit, ticket, item)
}
