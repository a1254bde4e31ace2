package backlog

import (
	"math"

	"github.com/larkfeed/freshet/internal/storage/paged"
	"github.com/larkfeed/freshet/internal/storage/prefetch"
	"github.com/larkfeed/freshet/internal/storage/store"
)

// Base names an overwritten value that some receiver still holds, and that the next value
// can be coded against. A base is only a cache: without it the row crosses whole.
type Base uint32

const (
	// NoBase says that nothing is known of the value.
	NoBase Base = 0
	// hashedBase says that there was no room for the value. Its hash is kept, so that the receiver's copy can still be verified.
	hashedBase Base = math.MaxUint32
)

// Kept reports whether the value itself is kept.
func (b Base) Kept() bool { return b != NoBase && b != hashedBase }

func (b Base) number() uint32 { return uint32(b) - 1 }

// bases keeps a partition's bases. Each belongs to one record.
type bases struct {
	account Account
	tables  []*tableBases // by number
	// bytes is the size of those in use.
	bytes int64
}

// tableBases hands out the lowest record of its slab that is free, so that the slab can shrink after a cut.
type tableBases struct {
	*store.Slab
	width   int
	numbers paged.Numbers
}

// keep copies a value, if memory allows.
func (b *bases) keep(table uint32, value []byte) (base Base, kept bool) {
	for int(table) >= len(b.tables) {
		b.tables = append(b.tables, nil)
	}
	if b.tables[table] == nil {
		b.tables[table] = &tableBases{Slab: store.NewSlab(len(value)), width: len(value)}
	}
	t := b.tables[table]
	if t.numbers.Count() == t.Len() {
		if pressureOf(b.account) == critical {
			return NoBase, false
		}
		t.Allocate()
		b.account.Charge(int64(t.width))
	}
	number := t.numbers.Take()
	b.bytes += int64(copy(t.At(number), value))
	return Base(number + 1), true
}

func (b *bases) value(table uint32, base Base) []byte {
	if !base.Kept() {
		return nil
	}
	return b.tables[table].At(base.number())
}

func (b *bases) release(table uint32, base Base) {
	if base.Kept() {
		b.tables[table].numbers.Release(base.number())
		b.bytes -= int64(b.tables[table].width)
	}
}

// compact moves a base to the lowest free place, if it lies beyond where the table's bases would end without gaps.
func (b *bases) compact(table uint32, base Base) Base {
	t := b.tables[table]
	if base.number() < t.numbers.Count() {
		return base
	}
	number := t.numbers.Take()
	copy(t.At(number), t.At(base.number()))
	t.numbers.Release(base.number())
	return Base(number + 1)
}

// prefetch asks for some records of a table's slab, which need not exist.
func (b *bases) prefetch(table uint32, numbers []uint32) {
	t := b.of(table)
	if t == nil {
		return
	}
	starts := make([]*byte, 0, 2*prefetch.Batch)
	for _, number := range numbers {
		if number < t.Len() {
			starts = append(starts, &t.At(number)[0])
		}
	}
	prefetch.Each(starts, t.width)
}

// of returns a table's bases, or nil if it has never had one.
func (b *bases) of(table uint32) *tableBases {
	if int(table) >= len(b.tables) {
		return nil
	}
	return b.tables[table]
}

// trim frees the ends of slabs that have lately been of no use.
func (b *bases) trim() {
	for _, t := range b.tables {
		if t == nil {
			continue
		}
		if needed := t.numbers.TakeRecentEnd(); needed < t.Len()-t.Len()/32 {
			t.Truncate(needed)
		}
	}
}

func (b *bases) close() {
	for _, t := range b.tables {
		if t != nil {
			t.Close()
		}
	}
	b.tables, b.bytes = nil, 0
}
