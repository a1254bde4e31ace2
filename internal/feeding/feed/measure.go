package feed

import (
	"github.com/larkfeed/freshet/internal/feeding/backlog"
	"github.com/larkfeed/freshet/internal/feeding/coding"
	"github.com/larkfeed/freshet/internal/feeding/priority"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/model/weight"
)

// measurement is how far a row's new value is from a base, and about what it costs to send.
type measurement struct {
	base     backlog.Base
	distance float32
	bytes    int32
	// sampling is that of the entry with that base, as it was before this change.
	sampling priority.Sampling
}

// changed takes in a change to the row of an entry. pending says that the entry was there before.
func (o *order) changed(c *change, ticket backlog.Ticket, pending bool) {
	if o.standby {
		return
	}
	if o.policy == priority.OldestFirst && !o.delta && !c.table.Dense() {
		o.changedUnmeasured(c, ticket, pending)
		return
	}
	o.inflow.changes++
	entry := new(backlog.Entry)
	o.backlog.Load(ticket, entry)
	skipped, taken := uint8(0), true
	if pending && entry.Base.Kept() && c.Importance == 0 && !c.new.Deleted() && !c.old.Deleted() {
		skipped, taken = c.sample(o.backlog, ticket, entry)
	}
	if !taken {
		return
	}
	item := &priority.Item{Skipped: skipped}
	o.measure(c, entry, item)
	if !pending {
		o.inflow.sized++
		o.inflow.bytes += item.Bytes
	}
	if entry.Floor > c.floor {
		item.Born = o.born(entry.Floor)
	}
	o.schedule(c.Now, ticket, item)
}

// changedUnmeasured is changed for raw rows in order of age. How far such a row has moved changes neither its place nor its size.
func (o *order) changedUnmeasured(c *change, ticket backlog.Ticket, pending bool) {
	if pending && len(c.old.Value) == len(c.new.Value) {
		return
	}
	item := &priority.Item{Ref: c.ref, Born: c.Born, Bytes: rawBytes(c.new)}
	if floor := o.backlog.At(ticket).Floor; floor > c.floor {
		item.Born = o.born(floor)
	}
	o.schedule(c.Now, ticket, item)
}

// sample decides whether the queue hears of a change to a row that was pending; see priority.Sampling.
// Feeds that share the entry decide alike.
func (c *change) sample(pending *backlog.Backlog, ticket backlog.Ticket, entry *backlog.Entry) (skipped uint8, taken bool) {
	if earlier := c.measuredFrom(entry.Base); earlier != nil {
		return earlier.sampling.Skipped(), true
	}
	sampling := pending.Sampling(ticket)
	if !sampling.Takes(writeNumber(c.floor, c.ref.Slot)) {
		return 0, false
	}
	pending.SetSampling(ticket, sampling.Next())
	c.measureFrom(pending, entry).sampling = sampling
	return sampling.Skipped(), true
}

// writeNumber names a write to a slot, by the copy's frontier before it.
func writeNumber(floor row.Version, slot uint32) uint64 { return uint64(floor) ^ uint64(slot)<<32 }

// measuredFrom returns the measurement that has been made from a base, or nil.
func (c *change) measuredFrom(base backlog.Base) *measurement {
	for i := range min(c.measurements, len(c.measured)) {
		if c.measured[i].base == base {
			return &c.measured[i]
		}
	}
	return nil
}

// measure fills in what the queue needs to know of a change, given the row's entry.
func (o *order) measure(c *change, entry *backlog.Entry, item *priority.Item) {
	measured := c.measureFrom(o.backlog, entry)
	item.Ref, item.Born, item.Importance, item.New = c.ref, c.Born, c.Importance, entry.HeldDeleted
	item.HasBase, item.Distance, item.Bytes = entry.Base.Kept(), measured.distance, int(measured.bytes)
	if !item.HasBase {
		item.Bytes = o.bytesWithoutBase(c.table, c.new)
	}
}

// measureFrom does the part of measure that is the same for all feeds with the entry's base.
func (c *change) measureFrom(pending *backlog.Backlog, entry *backlog.Entry) *measurement {
	if earlier := c.measuredFrom(entry.Base); earlier != nil {
		return earlier
	}
	m := &c.measured[c.measurements%len(c.measured)]
	c.measurements++
	*m = measurement{base: entry.Base}
	switch {
	case entry.Base.Kept():
		distance, bytes := coding.Measure(c.table, pending.Base(entry), c.new.Value)
		m.distance, m.bytes = distance, int32(bytes)
	case !c.table.Dense():
		m.distance = weight.Compare(c.table.Format(), c.old.Value, c.new.Value).Squares
	}
	if c.new.Deleted() {
		m.distance = 0 // it would dwarf every step; a delete goes early because it is cheap
	}
	return m
}

const keyAndVersionBytes = 10

// bytesWithoutBase is about what a row costs this feed with no base.
func (o *order) bytesWithoutBase(table row.Table, r row.Row) int {
	if !o.delta || table.Dense() {
		return rawBytes(r)
	}
	_, bytes := coding.Measure(table, nil, r.Value)
	return bytes
}

// rawBytes is about what a row costs if it is not coded.
func rawBytes(r row.Row) int { return keyAndVersionBytes + len(r.Value) }
