package client

import (
	"context"
	"fmt"
	"sync/atomic"
)

// Buffers is a caller's own memory for [Reader.LookupInto]. Each column has the first query's rows, then the second's, and so on.
// A column may be longer than is needed, and the rest is left as it is. None holds pointers, so they may lie outside Go's heap.
type Buffers struct {
	// Values gets the rows end to end, each as wide as its table's, with zeros for a row that was not found.
	Values []byte
	// Versions gets what [Rows.Versions] would have.
	Versions []uint64
	Found    []bool
	// Answered is false for a row that no host answered for. It may be nil, if an error is all that the caller wants to know.
	Answered []bool
	// Validity gets that of the stalest row, for a caller that hands the rows on later. It may be nil.
	Validity *Validity
	// Discard may be nil. A caller that wants none of the rows any more sets it, and then cancels the context.
	// The lookup then returns at once, however large it is, and leaves the columns in any state.
	Discard *atomic.Bool
}

// LookupInto is [Reader.LookupMany] into memory that the caller has, which need not be cleared first. It does not take dense tables.
//
// If it returns an error, each row that no host answered for is zeros and not found. But if a table is unknown or
// a column too short, nothing has been written. It never touches the queries or the buffers after it has returned.
func (r *Reader) LookupInto(ctx context.Context, queries []Query, into Buffers) error {
	view, all, err := r.prepare(queries)
	if err != nil {
		return err
	}
	if err := into.lendTo(all); err != nil {
		return err
	}
	l := newLookup(ctx, view, &r.hedgeDelay, all)
	defer l.release()
	l.discard = into.Discard
	err = r.run(ctx, l)
	if err != nil || into.Answered != nil {
		l.markAnswered(into.Answered)
	}
	if l.isDiscarded() {
		return context.Canceled
	}
	if into.Validity != nil {
		*into.Validity = l.validity()
	}
	return err
}

// markAnswered fills that column, which may be nil, and clears the rows that have no answer.
func (l *lookup) markAnswered(answered []bool) {
	position := 0
	for _, rows := range l.rows {
		for i := range rows.IDs {
			if l.isDiscarded() {
				return
			}
			has := l.has(position)
			if !has {
				rows.forget(i)
			}
			if answered != nil {
				answered[position] = has
			}
			position++
		}
	}
}

// validity returns that of the stalest answer which some row still has.
func (l *lookup) validity() (shortest Validity) {
	for _, r := range l.answered {
		if r.answer.validity.endsBefore(shortest) && l.hasAnyFrom(r) {
			shortest = r.answer.validity
		}
	}
	return shortest
}

// lendTo gives each query its part of the columns, unless they are too short.
func (b Buffers) lendTo(all results) error {
	count, bytes := all.count(), 0
	for _, rows := range all {
		if rows.Table.Dimension == 0 {
			return fmt.Errorf("table %q is dense, and only a host knows a layer's size: use Lookup or LookupLayerAfter", rows.Table.Name)
		}
		bytes += len(rows.IDs) * rows.Table.Width()
	}
	if len(b.Values) < bytes || len(b.Versions) < count || len(b.Found) < count || b.Answered != nil && len(b.Answered) < count {
		return fmt.Errorf("the buffers are too short: give %d bytes of Values, and %d entries of each other column", bytes, count)
	}
	values, versions, found := b.Values, b.Versions, b.Found
	for _, rows := range all {
		count, bytes := len(rows.IDs), len(rows.IDs)*rows.Table.Width()
		rows.Values, values = values[:bytes:bytes], values[bytes:]
		rows.Versions, versions = versions[:count:count], versions[count:]
		rows.Found, found = found[:count:count], found[count:]
		rows.isLent = true
	}
	return nil
}
