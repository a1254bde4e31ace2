package backlog

import (
	"math/bits"

	"github.com/larkfeed/freshet/internal/feeding/priority"
	"github.com/larkfeed/freshet/internal/storage/prefetch"
)

const (
	// pageSlots bounds the pause in which a page changes its form.
	pageSlots = 1 << 14
	// A page becomes an array once one slot in denseFrom has a value, and a map again below one in sparseBelow.
	denseFrom, sparseBelow = 32, 128
)

// index gives the first record of each pending row, by table and slot. The zero value is empty.
//
// Where many rows are pending it is a plain array, so that a row costs one cache miss, which can be prefetched.
// Where few are, it is a Go map. So a region that lacks a tenth of the model is
// cheap in time, and a host that lacks a few rows is cheap in memory.
type index struct {
	slabs [][]page // by priority.Ref.Place
	bytes int64
}

// page holds the values of pageSlots neighbouring slots. Those at offsets below len(dense) are in dense, and the rest in sparse.
type page struct {
	dense  []guarded
	sparse map[uint16]guarded
	// count is how many values are not zero, and peak the most that were since the last trim.
	count, peak int32
}

func (x *index) page(table, slot uint32) *page {
	slab, number := priority.Ref{Table: table, Slot: slot}.Place()
	if slab >= len(x.slabs) || int(number/pageSlots) >= len(x.slabs[slab]) {
		return nil
	}
	return &x.slabs[slab][number/pageSlots]
}

// get returns a row's value.
func (x *index) get(table, slot uint32) (value guarded) {
	p, offset := x.page(table, slot), int(slot%pageSlots)
	switch {
	case p == nil:
		return value
	case offset < len(p.dense):
		return p.dense[offset]
	}
	return p.sparse[uint16(offset)]
}

// prefetch prepares for a get or a set of at most prefetch.Batch rows.
func (x *index) prefetch(table uint32, slots []uint32) {
	places := make([]*guarded, 0, prefetch.Batch)
	for _, slot := range slots {
		if p, offset := x.page(table, slot), int(slot%pageSlots); p != nil && offset < len(p.dense) {
			places = append(places, &p.dense[offset])
		}
	}
	prefetch.Each(places, 1)
}

// set replaces a row's value. The zero value deletes it.
func (x *index) set(table, slot uint32, value guarded) {
	var old guarded
	p, offset := x.page(table, slot), int(slot%pageSlots)
	if p == nil {
		p = x.addPage(table, slot)
	}
	if offset < len(p.dense) {
		old = p.dense[offset]
		p.dense[offset] = value
	} else {
		old = p.sparse[uint16(offset)]
		x.bytes -= p.bytes()
		p.setSparse(uint16(offset), value)
		x.bytes += p.bytes()
	}
	if old != 0 {
		p.count--
	}
	if value != 0 {
		p.count++
		p.peak = max(p.peak, p.count)
	}
}

func (x *index) addPage(table, slot uint32) *page {
	slab, _ := priority.Ref{Table: table, Slot: slot}.Place()
	for slab >= len(x.slabs) {
		x.slabs = append(x.slabs, nil)
	}
	for x.page(table, slot) == nil {
		x.slabs[slab] = append(x.slabs[slab], page{})
	}
	return x.page(table, slot)
}

func (p *page) setSparse(offset uint16, value guarded) {
	length := 1 << bits.Len16(offset) // of the shortest array that would hold it
	switch {
	case value == 0:
		delete(p.sparse, offset)
	case int(p.count+1)*denseFrom >= length:
		p.growDense(length)
		p.dense[offset] = value
	case p.sparse == nil:
		p.sparse = map[uint16]guarded{offset: value}
	default:
		p.sparse[offset] = value
	}
}

func (p *page) growDense(length int) {
	dense := make([]guarded, length)
	copy(dense, p.dense)
	for offset, value := range p.sparse {
		if int(offset) < length {
			dense[offset] = value
			delete(p.sparse, offset)
		}
	}
	p.dense = dense
	if len(p.sparse) == 0 {
		p.sparse = nil
	}
}

func (p *page) makeSparse() {
	if p.sparse == nil {
		p.sparse = make(map[uint16]guarded, p.count)
	}
	for offset, value := range p.dense {
		if value != 0 {
			p.sparse[uint16(offset)] = value
		}
	}
	p.dense = nil
}

func (p *page) bytes() int64 {
	const denseBytes, sparseBytes = 4, 18
	return int64(len(p.dense)*denseBytes + len(p.sparse)*sparseBytes)
}

// deleteTable deletes the values of all a table's rows.
func (x *index) deleteTable(table uint32) {
	slabs := priority.SlabsOf(x.slabs, table)
	for _, pages := range slabs {
		for _, p := range pages {
			x.bytes -= p.bytes()
		}
	}
	clear(slabs)
}

// trim frees the arrays that have been nearly empty since the last call. Call it now and then.
func (x *index) trim() {
	scansLeft := 64 // which take about a millisecond
	for _, pages := range x.slabs {
		for i := range pages {
			p := &pages[i]
			switch {
			case p.peak == 0:
				x.bytes -= p.bytes()
				*p = page{}
			case int(p.peak)*sparseBelow < len(p.dense) && scansLeft > 0:
				scansLeft--
				x.bytes -= p.bytes()
				p.makeSparse()
				x.bytes += p.bytes()
			}
			p.peak = p.count
		}
	}
}
