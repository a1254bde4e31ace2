// Package store holds one table's rows in one partition, in memory.
//
// Rows live in a slab, outside the Go heap, as fixed-width records:
//
//	| 8 bytes: key | 8 bytes: version | value | 4 bytes: checksum |
//
// Tombstones have a second slab, without room for a value; see narrow.go.
// An index of about ten bytes a row finds them by key and lists them in key order.
//
// Nothing here locks. Reads may run together; a write must run alone.
package store

import (
	"encoding/binary"
	"fmt"
	"iter"
	"slices"

	"github.com/larkfeed/freshet/internal/model/row"
)

const (
	versionOffset = 8
	valueOffset   = 16
	checksumBytes = 4
)

// Slot is where a row lives. A row keeps its slot until Remove frees it for reuse, or Compact moves it.
type Slot uint32

// Table is a set of rows, tombstones included.
type Table struct {
	id      row.Table
	records records
	index   index
	// live has a bit for each wide slot, set if the row has a value.
	live       []uint64
	tombstones int
	// current is nil, unless rows are stamped; see stamps.go.
	current *Stamp
	// newest is at or above the version of every row.
	newest row.Version
	// restamped is the least version of a row that has a value, whatever its record says; see Restamp.
	// No checksum covers it, so it is kept twice.
	restamped, restampedCopy row.Version
	// writes counts the changes to rows.
	writes uint64
	// layers holds a dense table's values, by slot. They are replaced and
	// never written to, so a reader may keep one after it lets go of its lock.
	layers     [][]byte
	layerBytes int64
	// total is from CountIn, and counted is this table's part of it.
	total   *Size
	counted Size
}

// NewTable returns an empty table. Close returns its memory.
func NewTable(id row.Table) *Table {
	t := &Table{id: id}
	t.records.Slab = *NewSlab(valueOffset + id.Width() + checksumBytes)
	t.index = newIndex(&t.records, func(Slot) {})
	return t
}

// ID returns which table this is.
func (t *Table) ID() row.Table { return t.id }

// Len returns the number of rows, tombstones included.
func (t *Table) Len() int { return t.index.count }

// Tombstones returns the number of rows that have no value.
func (t *Table) Tombstones() int { return t.tombstones }

// Newest returns a version at or above that of every row.
func (t *Table) Newest() row.Version { return t.newest }

// Writes returns a number that rises whenever a row is set or removed.
func (t *Table) Writes() uint64 { return t.writes }

// Bytes returns the memory that the table occupies.
func (t *Table) Bytes() int64 {
	return t.records.bytes() + t.index.bytes + t.layerBytes + 8*int64(cap(t.live))
}

// Close empties the table. No value of a fixed-width row may be used afterwards.
func (t *Table) Close() {
	t.records.close()
	*t = Table{id: t.id, records: t.records, index: newIndex(&t.records, t.index.onDamage), writes: t.writes + 1, total: t.total, counted: t.counted, current: t.current}
	t.recount()
}

// Find returns the slot of the row with that key. If a flipped bit may have hidden the row, it reports that; see OnDamage.
func (t *Table) Find(key row.Key) (Slot, bool) {
	s, position, found := t.index.seek(key)
	if found {
		return s.entries[position].slot(), true
	}
	if s.holds(position-1, prefixOf(key)) || s.holds(position, prefixOf(key)) {
		t.checkCandidates(key)
	}
	return 0, false
}

// TellingBits returns a number of leading bits in which a key that is present differs from all others.
func (t *Table) TellingBits(key row.Key) int { return t.index.tellingBits(key) }

// Insert adds a tombstone of version zero, which is not Intact until it is Set. The key must be absent.
// Its slot has room for a value.
func (t *Table) Insert(key row.Key) Slot { return t.InsertFor(key, false) }

// InsertFor is Insert, given whether the row is about to be Set as a tombstone, which needs no such room.
func (t *Table) InsertFor(key row.Key, isDelete bool) Slot {
	slot := t.allocate(key, isDelete)
	t.index.insert(key, slot)
	t.recount()
	return slot
}

// allocate is InsertFor, but leaves the index alone.
func (t *Table) allocate(key row.Key, isDelete bool) Slot {
	slot := t.newSlot(isDelete && !t.id.Dense())
	binary.LittleEndian.PutUint64(t.records.own(slot), uint64(key))
	t.tombstones++
	return slot
}

// newSlot takes a free slot, and makes room for all that is kept beside its record.
func (t *Table) newSlot(isNarrow bool) Slot {
	slot := t.records.allocate(isNarrow)
	if !isNarrow && int(slot/64) == len(t.live) {
		t.live = append(t.live, 0)
	}
	if s := t.records.shelfOf(slot); t.current != nil && int(slot.number()) == len(s.stamps) {
		s.stamps = append(s.stamps, *t.current)
	}
	if t.id.Dense() && int(slot) == len(t.layers) {
		t.layers = append(t.layers, nil)
	}
	return slot
}

// Set gives a row a version and a copy of value. A nil value makes it a
// tombstone; any other must be of the table's width.
func (t *Table) Set(slot Slot, version row.Version, value []byte) {
	if t.id.Dense() {
		value = slices.Clone(value)
	}
	t.Adopt(slot, version, value)
}

// Adopt is Set, but keeps a layer's very bytes, to which nobody may write afterwards. Any other value is still copied.
func (t *Table) Adopt(slot Slot, version row.Version, value []byte) {
	if value != nil && !t.id.Dense() && len(value) != t.id.Width() {
		panic(fmt.Sprintf("store: a value of %d bytes in table %v", len(value), t.id))
	}
	if slot.isNarrow() {
		t.setNarrow(slot, uint64(version), value, RecordSum)
		t.noteSet(slot, version)
		return
	}
	record := t.records.At(uint32(slot))
	if t.id.Dense() {
		t.layerBytes += int64(len(value) - len(t.layers[slot]))
		t.layers[slot] = value
		t.recount()
	} else {
		copy(record[valueOffset:], value)
	}
	binary.LittleEndian.PutUint64(record[versionOffset:], uint64(version))
	t.setLive(slot, value != nil)
	t.noteSet(slot, version)
	binary.LittleEndian.PutUint32(record[len(record)-checksumBytes:], t.checksum(slot, record))
}

// noteSet follows the writing of a record.
func (t *Table) noteSet(slot Slot, version row.Version) {
	t.stamp(slot)
	t.writes++
	t.newest = max(t.newest, version)
}

// Row returns the row in a slot. The value of a fixed-width row is the store's
// own memory: it is good until the next write to that slot.
func (t *Table) Row(slot Slot) (found row.Row) {
	found.Key, found.Version, found.Value = t.Fields(slot)
	return found
}

// Fields is Row in three parts, which are returned in registers.
func (t *Table) Fields(slot Slot) (key row.Key, version row.Version, value []byte) {
	record := t.records.own(slot)
	key = row.Key(binary.LittleEndian.Uint64(record))
	version = row.Version(binary.LittleEndian.Uint64(record[versionOffset:]))
	switch {
	case t.id.Dense():
		value = t.layers[slot]
	case slot.isNarrow():
		if record = t.records.narrow.revived.record(slot); record != nil {
			end := len(record) - checksumBytes
			value = record[valueOffset:end:end]
		}
	case t.hasValue(slot):
		end := len(record) - checksumBytes
		value = record[valueOffset:end:end]
	}
	if version < t.restamped && value != nil {
		version = t.restamped
	}
	return key, version, value
}

// Version returns the version that Row would, and whether the row has a value.
func (t *Table) Version(slot Slot) (version row.Version, live bool) {
	if version, live = t.Written(slot), t.isLive(slot); live {
		version = max(version, t.restamped)
	}
	return version, live
}

// Restamp raises every row that has a value to a version, unless it is newer. It visits
// none, so a damaged one stays damaged. No value may be Set at an older version afterwards.
func (t *Table) Restamp(version row.Version) {
	if t.Len() == t.tombstones || t.restamped != t.restampedCopy {
		return
	}
	t.restamped = max(t.restamped, version)
	t.restampedCopy = t.restamped
	t.newest = max(t.newest, version)
	t.writes++
}

// Restamped returns the version to which Restamp has raised the rows, or zero.
func (t *Table) Restamped() row.Version { return t.restamped }

// Written returns the version that a row was Set at, whatever Restamp has done since.
func (t *Table) Written(slot Slot) row.Version {
	return versionOf(t.records.own(slot))
}

// Remove forgets a row, leaving no tombstone. The row must be Intact; see Discard.
func (t *Table) Remove(slot Slot) {
	t.unlist(slot)
	t.records.shelfOf(slot).Free(slot.number())
}

// Retire is Remove for a table that is being emptied. The slot is never used again, and so
// its memory can go back to the system with that of its neighbours. Bytes still counts it.
func (t *Table) Retire(slot Slot) {
	t.unlist(slot)
	t.records.shelfOf(slot).Retire(slot.number())
}

func (t *Table) unlist(slot Slot) {
	t.Set(slot, 0, nil)
	t.tombstones--
	t.index.remove(slot)
	t.erase(slot)
	t.recount()
}

// RemoveUpTo forgets every intact row up to a version, and reports whether that was all
// of them. If so it visits none, and returns their memory.
func (t *Table) RemoveUpTo(version row.Version) (emptied bool) {
	if t.newest <= version {
		t.Close()
		return true
	}
	for slot := range t.Scan(row.Range{}.Keys()) {
		if t.Row(slot).Version <= version && t.Intact(slot) {
			t.Remove(slot)
		}
	}
	return false
}

// Scan lists the rows with first <= key <= last in ascending order of key, at
// a cost in proportion to their number. The loop's body may change the table:
// the scan goes on from the next higher key.
func (t *Table) Scan(first, last row.Key) iter.Seq[Slot] {
	return func(yield func(Slot) bool) { t.index.scan(first, last, yield) }
}

func (t *Table) isLive(slot Slot) bool {
	if slot.isNarrow() {
		return t.records.narrow.revived.record(slot) != nil
	}
	return t.hasValue(slot)
}

// hasValue is isLive for a wide slot.
func (t *Table) hasValue(slot Slot) bool {
	return t.tombstones == 0 || t.live[slot/64]>>(slot%64)&1 == 1
}

// setLive is for a wide slot.
func (t *Table) setLive(slot Slot, live bool) {
	if live != t.hasValue(slot) {
		t.live[slot/64] ^= 1 << (slot % 64)
		t.noteLive(!live, live)
	}
}

func (t *Table) noteLive(was, is bool) {
	switch {
	case is && !was:
		t.tombstones--
	case was && !is:
		t.tombstones++
	}
	t.recount()
}
