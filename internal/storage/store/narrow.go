package store

import (
	"bytes"
	"encoding/binary"
)

// A tombstone needs no room for a value, so a table has a second slab, of narrow records:
//
//	| 8 bytes: key | 8 bytes: version | 4 bytes: checksum |
//
// One index lists the rows of both slabs, so no search or scan can miss a delete.
//
// Invariant: only Compact gives a row another slot, since feeds name rows by slot. So a write can leave a row misplaced.
// A row that is deleted keeps its wide slot until then. A tombstone that gets a value again, and so is
// revived, keeps its narrow slot, and has its wide record aside; see revived.go. Compact moves each to the other slab.

const (
	narrowShift = 30
	// firstNarrow is the lowest slot of the narrow slab.
	firstNarrow Slot = 1 << narrowShift
	narrowBytes      = valueOffset + checksumBytes
)

// Slabs is how many a table has.
const Slabs = 2

// Place returns a slot's slab, and its number there. Those are dense from zero, so they can index other state about a row.
func (s Slot) Place() (slab int, number uint32) { return int(s >> narrowShift), s.number() }

// SlotAt is the inverse of Place.
func SlotAt(slab int, number uint32) Slot { return Slot(slab)<<narrowShift | Slot(number) }

func (s Slot) number() uint32 { return uint32(s &^ firstNarrow) }
func (s Slot) isNarrow() bool { return s >= firstNarrow }

// shelf is a slab of a table, with what is kept beside it.
type shelf struct {
	Slab
	// stamps has one for each record, if the table keeps them; see stamps.go.
	stamps []Stamp
	// compactFrom is how far a Compact that is under way has filled the free records, or zero.
	compactFrom uint32
}

// narrowShelf is made for a table's first tombstone.
type narrowShelf struct {
	shelf
	// rows counts the records that are in use.
	rows int
	// revived has the wide records of revived rows. The narrow record of each has the same key and
	// version, and a checksum that is wrong on purpose, so that it can never pass for a tombstone.
	revived revivedRows
}

// records is a table's two shelves.
type records struct {
	shelf
	narrow *narrowShelf
}

func (r *records) shelfOf(slot Slot) *shelf {
	if slot.isNarrow() {
		return &r.narrow.shelf
	}
	return &r.shelf
}

// own returns a slot's record in its slab, which begins with the row's key and version.
func (r *records) own(slot Slot) []byte { return r.shelfOf(slot).record(slot.number()) }

// whole returns the record that has a row's checksum, and its value if there is one.
func (r *records) whole(slot Slot) []byte {
	if slot.isNarrow() {
		return r.narrow.whole(slot)
	}
	return r.record(uint32(slot))
}

func (n *narrowShelf) whole(slot Slot) []byte {
	if record := n.revived.record(slot); record != nil {
		return record
	}
	return n.record(slot.number())
}

// allocate returns a free slot of one of the slabs.
func (r *records) allocate(isNarrow bool) Slot {
	var first Slot
	if isNarrow {
		if r.narrow == nil {
			r.narrow = &narrowShelf{shelf: shelf{Slab: *NewSlab(narrowBytes)}}
		}
		first = firstNarrow
		r.narrow.rows++
	}
	number := Slot(r.shelfOf(first).Allocate())
	if number >= firstNarrow-1 { // the last would read as a vacancy
		panic("store: 2^30 rows of one table in one partition; the cluster needs more partitions")
	}
	return first + number
}

// ends returns, for each slab, its first slot and one above its last.
func (r *records) ends() (ends [Slabs]struct{ first, end Slot }) {
	ends[0].end, ends[1].first, ends[1].end = Slot(r.Len()), firstNarrow, firstNarrow
	if r.narrow != nil {
		ends[1].end += Slot(r.narrow.Len())
	}
	return ends
}

// all yields every slot, free or not.
func (r *records) all(yield func(Slot) bool) {
	for _, slab := range r.ends() {
		for slot := slab.first; slot < slab.end; slot++ {
			if !yield(slot) {
				return
			}
		}
	}
}

func (r *records) bytes() int64 {
	total := r.Bytes() + int64(cap(r.stamps))
	if n := r.narrow; n != nil {
		total += n.Bytes() + int64(cap(n.stamps)) + n.revived.bytes()
	}
	return total
}

func (r *records) close() {
	r.Close()
	if r.narrow != nil {
		r.narrow.Close()
		r.narrow.revived.close()
	}
	*r = records{shelf: shelf{Slab: r.Slab}}
}

// setNarrow writes the row of a narrow slot. sum makes its checksum from its whole record, less the place for that.
func (t *Table) setNarrow(slot Slot, version uint64, value []byte, sum func(record []byte) uint32) {
	n := t.records.narrow
	own := n.record(slot.number())
	binary.LittleEndian.PutUint64(own[versionOffset:], version)
	record := n.revived.record(slot)
	wasLive := record != nil
	if value == nil {
		n.revived.forget(slot)
		record = own
	} else {
		if !wasLive {
			record = n.revived.add(slot, t.records.stride)
		}
		copy(record, own[:valueOffset])
		copy(record[valueOffset:], value)
		binary.LittleEndian.PutUint32(own[valueOffset:], ^RecordSum(own[:valueOffset]))
	}
	end := len(record) - checksumBytes
	binary.LittleEndian.PutUint32(record[end:], sum(record[:end]))
	t.noteLive(wasLive, value != nil)
}

// isIntact reports whether a narrow slot's records are as setNarrow wrote them.
func (n *narrowShelf) isIntact(slot Slot) bool {
	record := n.whole(slot)
	end := len(record) - checksumBytes
	return binary.LittleEndian.Uint32(record[end:]) == RecordSum(record[:end]) && bytes.Equal(record[:valueOffset], n.record(slot.number())[:valueOffset])
}
