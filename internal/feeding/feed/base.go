package feed

import (
	"github.com/larkfeed/freshet/internal/feeding/priority"
	"github.com/larkfeed/freshet/internal/storage/store"
)

// base names an overwritten value that some receiver still holds, and that
// the next value can be coded against. Zero is none.
type base uint32

// bases keeps a partition's bases. Receivers that fell behind on the same
// change share one. A base is only a cache: without it the row goes raw.
type bases struct {
	account *account
	tables  []*tableBases // by number
	bytes   int64
}

// tableBases hands out the lowest record that is free, so that the slab can shrink after a cut.
type tableBases struct {
	// A record is a count of its users, then the value.
	*store.Slab
	numbers tickets
	// recent is above every number that was taken since the last shrink.
	recent uint32
}

// keep copies a value, if memory allows. The caller must retain the result.
func (b *bases) keep(table uint32, value []byte) base {
	for int(table) >= len(b.tables) {
		b.tables = append(b.tables, nil)
	}
	if b.tables[table] == nil {
		b.tables[table] = &tableBases{Slab: store.NewSlab(len(value) + 1)}
	}
	t := b.tables[table]
	ticket := t.numbers.take()
	number := uint32(ticket)
	if number == t.Len() {
		if b.account.free() <= int64(len(value)) {
			t.numbers.release(ticket)
			return 0
		}
		b.account.charge(int64(len(t.At(t.Allocate()))))
	}
	record := t.At(number)
	record[0] = 0
	b.bytes += int64(copy(record[1:], value))
	t.recent = max(t.recent, number+1)
	return base(number + 1)
}

func (b *bases) value(table uint32, name base) []byte {
	if name == 0 {
		return nil
	}
	return b.tables[table].At(uint32(name - 1))[1:]
}

// prefetch prepares for a release, or for a look at the whole value.
func (b *bases) prefetch(table uint32, name base, whole bool) {
	if name != 0 {
		b.tables[table].Prefetch(uint32(name-1), whole)
	}
}

// prefetchRoom prepares for so many calls of keep.
func (b *bases) prefetchRoom(table uint32, count int) {
	if int(table) >= len(b.tables) || b.tables[table] == nil {
		return
	}
	t := b.tables[table]
	for number := range t.numbers.upcoming(count) {
		if uint32(number) < t.Len() {
			t.Prefetch(uint32(number), true)
		}
	}
}

// retain adds a user, and reports whether there was room for one.
func (b *bases) retain(table uint32, name base) bool {
	users := &b.tables[table].At(uint32(name - 1))[0]
	if *users == 255 {
		return false
	}
	*users++
	return true
}

func (b *bases) release(table uint32, name base) {
	if name == 0 {
		return
	}
	record := b.tables[table].At(uint32(name - 1))
	record[0]--
	if record[0] == 0 {
		b.tables[table].numbers.release(priority.Ticket(name - 1))
		b.bytes -= int64(len(record) - 1)
	}
}

// shrink frees the ends of slabs that have lately been of no use, and returns the size of what is left.
func (b *bases) shrink() (size int64) {
	for _, t := range b.tables {
		if t == nil {
			continue
		}
		if needed := max(t.recent, uint32(t.numbers.end())); needed < t.Len()-t.Len()/16 {
			t.Truncate(needed)
		}
		t.recent = 0
		size += t.Bytes()
	}
	return size
}

func (b *bases) close() {
	for _, t := range b.tables {
		if t != nil {
			t.Close()
		}
	}
	b.tables = nil
}
