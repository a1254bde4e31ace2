package store

import (
	"iter"
	"math/bits"
	"slices"

	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/storage/prefetch"
)

// A table can stamp each row with when it was last written here, which its version does not say. The rows
// that have been written since some time are then found from the index and a byte for each, without reading the others.
//
// Invariant: whatever sets a row, a tombstone included, stamps it, and the stamp moves with the row.

// Stamp is the lowest seven bits of a count, and one that makes the parity odd.
type Stamp = uint8

// StampCycle is how many counts have different stamps.
const StampCycle = 128

// StampOf returns the stamp of a count.
func StampOf(count uint32) Stamp {
	low := uint8(count % StampCycle)
	return low<<1 | uint8(1-bits.OnesCount8(low)%2)
}

// Stamps is those of some consecutive counts. It also has every byte that is no stamp, so a flipped bit hides no row.
type Stamps struct{ first, more uint32 }

// EveryStamp has them all.
var EveryStamp = Stamps{more: StampCycle}

// StampsOf returns those of the counts from first to last.
func StampsOf(first, last uint32) Stamps { return Stamps{first: first, more: last - first} }

// Has reports whether a stamp is among them.
func (s Stamps) Has(stamp Stamp) bool {
	return (uint32(stamp>>1)-s.first)%StampCycle <= s.more || bits.OnesCount8(stamp)%2 == 0
}

// StampWith stamps every row with *current, and each that is set from now on with what that is then.
func (t *Table) StampWith(current *Stamp) {
	t.current, t.records.stamps = current, slices.Repeat([]Stamp{*current}, int(t.records.Len()))
	if narrow := t.records.narrow; narrow != nil {
		narrow.stamps = slices.Repeat([]Stamp{*current}, int(narrow.Len()))
	}
	t.recount()
}

// Stamped reports whether a row's stamp is among some. In a table that keeps none, every row's is.
func (t *Table) Stamped(slot Slot, wanted Stamps) bool {
	return t.current == nil || wanted.Has(*t.stampOf(slot))
}

func (t *Table) stampOf(slot Slot) *Stamp { return &t.records.shelfOf(slot).stamps[slot.number()] }

func (t *Table) stamp(slot Slot) {
	if t.current != nil {
		*t.stampOf(slot) = *t.current
	}
}

func (t *Table) prefetchStamp(slot Slot) {
	if t.current != nil {
		prefetch.Value(t.stampOf(slot))
	}
}

// mostSkipped is how many rows in a row ScanStamped may leave out. It passes them in about the time that one takes to read.
const mostSkipped = 128

// ScanStamped is Scan from a key on, for the rows of a table that keeps stamps and are Stamped. It lists one other row
// now and then, so that its caller can stop there. The loop's body must not change the table.
func (t *Table) ScanStamped(first row.Key, wanted Stamps) iter.Seq[Slot] {
	return t.scanFew(first, &wanted)
}

// ScanTombstones is the same for the tombstones of any table.
func (t *Table) ScanTombstones(first row.Key) iter.Seq[Slot] { return t.scanFew(first, nil) }

// scanFew lists the rows that have some stamps, or given nil the tombstones.
func (t *Table) scanFew(first row.Key, wanted *Stamps) iter.Seq[Slot] {
	return func(yield func(Slot) bool) {
		slots, skipped := make([]Slot, 0, prefetch.Batch), 0
		flush := func() (goOn bool) {
			t.PrefetchRows(slots)
			goOn = !slices.ContainsFunc(slots, func(slot Slot) bool { return !yield(slot) })
			slots = slots[:0]
			return goOn
		}
		for more := true; more && !t.index.damaged.Load(); {
			s, position, _ := t.index.seek(first)
			for ; position < len(s.entries); position++ {
				e := t.index.checked(s, position)
				if e == vacant {
					continue
				}
				isWanted := wanted != nil && wanted.Has(*t.stampOf(e.slot())) || wanted == nil && !t.isLive(e.slot())
				if skipped++; !isWanted && skipped <= mostSkipped {
					continue
				}
				if slots, skipped = append(slots, e.slot()), 0; len(slots) == cap(slots) && !flush() {
					return
				}
			}
			first, more = s.last+1, s.last+1 != 0
		}
		flush()
	}
}
