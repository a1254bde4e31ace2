package feed

import (
	"sync/atomic"

	"github.com/larkfeed/freshet/internal/store"
)

// Memory limits the bytes that all of a node's partitions spend on bases.
type Memory struct {
	Limit int64
	used  atomic.Int64
}

// Used returns the bytes now spent.
func (m *Memory) Used() int64 { return m.used.Load() }

// base names an overwritten value that some receiver still holds, and that
// the next value can be coded against. Zero is none.
type base uint32

// bases keeps a partition's bases. Receivers that fell behind on the same
// change share one. A base is only a cache: without it the row goes raw.
type bases struct {
	memory *Memory
	// slabs is indexed by table number. A record is a count of its users, then the value.
	slabs []*store.Slab
}

// keep copies a value, if memory allows. The caller must retain the result.
func (b *bases) keep(table uint32, value []byte) base {
	if b.memory.Used()+int64(len(value)) > b.memory.Limit {
		return 0
	}
	b.memory.used.Add(int64(len(value)))
	for int(table) >= len(b.slabs) {
		b.slabs = append(b.slabs, nil)
	}
	if b.slabs[table] == nil {
		b.slabs[table] = store.NewSlab(len(value) + 1)
	}
	number := b.slabs[table].Allocate()
	copy(b.slabs[table].At(number)[1:], value)
	return base(number + 1)
}

func (b *bases) value(table uint32, name base) []byte {
	if name == 0 {
		return nil
	}
	return b.slabs[table].At(uint32(name - 1))[1:]
}

// prefetch prepares for a release, or for a look at the whole value.
func (b *bases) prefetch(table uint32, name base, whole bool) {
	if name != 0 {
		b.slabs[table].Prefetch(uint32(name-1), whole)
	}
}

// retain adds a user, and reports whether there was room for one.
func (b *bases) retain(table uint32, name base) bool {
	users := &b.slabs[table].At(uint32(name - 1))[0]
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
	record := b.slabs[table].At(uint32(name - 1))
	if record[0]--; record[0] == 0 {
		b.slabs[table].Free(uint32(name - 1))
		b.memory.used.Add(-int64(len(record) - 1))
	}
}

func (b *bases) close() {
	for _, slab := range b.slabs {
		if slab != nil {
			slab.Close()
		}
	}
	b.slabs = nil
}
