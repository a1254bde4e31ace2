package store

import (
	"encoding/binary"
	"slices"
	"unsafe"

	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/storage/prefetch"
)

// Staged is a batch of rows that are made ready for a table of fixed width without touching it. Each is built in place
// as the record that the table will hold, and given that record's checksum. So the row is under one checksum from then on,
// and storing it is one copy. The zero value is ready for Reset.
type Staged struct {
	// records has each row's key, version and value, end to end.
	records []byte
	stride  int
	// live is false for a tombstone.
	live []bool
	sums []uint32
}

// Reset makes room for so many rows, each of which must then be named and sealed. It ends the life of all earlier ones.
func (s *Staged) Reset(table row.Table, rows int) {
	s.stride = valueOffset + table.Width()
	s.records = slices.Grow(s.records[:0], rows*s.stride)[:rows*s.stride]
	s.live = slices.Grow(s.live[:0], rows)[:rows]
	s.sums = slices.Grow(s.sums[:0], rows)[:rows]
}

func (s *Staged) record(i int) []byte { return s.records[i*s.stride:][:s.stride:s.stride] }

// Value returns the room for a row's value.
func (s *Staged) Value(i int) []byte { return s.record(i)[valueOffset:] }

// Name begins the i'th row, and sets named to it. The row is a tombstone unless it is live. named then aliases s.
//
// The row is written field by field, and not returned. A copy of a struct that has just been written waits for every earlier store.
func (s *Staged) Name(i int, key row.Key, version row.Version, live bool, named *row.Row) {
	record := s.record(i)
	binary.LittleEndian.PutUint64(record, uint64(key))
	binary.LittleEndian.PutUint64(record[versionOffset:], uint64(version))
	s.live[i], named.Key, named.Version = live, key, version
	if live {
		named.Value = record[valueOffset:]
	} else {
		named.Value = nil
	}
}

// Seal finishes a row that has been named, and whose Value has been filled unless it is a tombstone.
func (s *Staged) Seal(i int) { s.sums[i] = s.checksum(i, s.record(i)) }

// checksum is what Table.checksum will be once the row is stored.
func (s *Staged) checksum(i int, record []byte) uint32 {
	if !s.live[i] {
		return RecordSum(record[:valueOffset])
	}
	return RecordSum(record)
}

// Holds reports whether r is the row that Name made, and no bit of it or its record has flipped since it was sealed.
func (s *Staged) Holds(i int, r *row.Row) bool {
	record := s.record(i)
	var value *byte
	if s.live[i] {
		value = &record[valueOffset]
	}
	return binary.LittleEndian.Uint64(record) == uint64(r.Key) && binary.LittleEndian.Uint64(record[versionOffset:]) == uint64(r.Version) &&
		unsafe.SliceData(r.Value) == value && s.sums[i] == s.checksum(i, record)
}

// SetStaged is Set for the i'th row of a batch, whose key must be the slot's. The row keeps the checksum
// that it was sealed with, so it is not Intact if a bit has flipped since, or if the slot is another row's.
func (t *Table) SetStaged(slot Slot, from *Staged, i int) {
	staged := from.record(i)
	if !from.live[i] {
		staged = staged[:valueOffset]
	}
	if slot.isNarrow() {
		var value []byte
		if from.live[i] {
			value = staged[valueOffset:]
		}
		t.setNarrow(slot, uint64(versionOf(staged)), value, func([]byte) uint32 { return from.sums[i] })
	} else {
		record := t.records.At(uint32(slot))
		copy(record[versionOffset:], staged[versionOffset:])
		binary.LittleEndian.PutUint32(record[from.stride:], from.sums[i])
		t.setLive(slot, from.live[i])
	}
	t.noteSet(slot, versionOf(staged))
}

// Overwrite is SetStaged for a run of rows from first on, given the likely slot of each row of the batch. It returns where the run ended.
//
// The run ends at any row but the usual one. That has a value and a version above covered. Its slot is wide, and holds an older
// value of the same key, which is Intact and no newer than ceiling.
func (t *Table) Overwrite(likely []Slot, from *Staged, first int, covered, ceiling row.Version) (end int) {
	if t.restamped != t.restampedCopy {
		return first
	}
	for end = first; end < len(likely) && likely[end] < firstNarrow && from.live[end] && t.hasValue(likely[end]); end++ {
		// The rows of a long block have left the nearest caches since they were decoded.
		if later := end + rowsAhead; later < len(likely) && likely[later] < firstNarrow {
			prefetch.Bytes(t.records.record(uint32(likely[later])))
			t.prefetchStamp(likely[later])
		}
		record, staged := t.records.record(uint32(likely[end])), from.record(end)
		version, held, sum := versionOf(staged), max(versionOf(record), t.restamped), record[len(staged):]
		if keyOf(record) != keyOf(staged) || version <= max(covered, held) || held > ceiling ||
			binary.LittleEndian.Uint32(sum) != RecordSum(record[:len(staged)]) {
			break
		}
		copy(record[versionOffset:], staged[versionOffset:])
		binary.LittleEndian.PutUint32(sum, from.sums[end])
		t.newest = max(t.newest, version)
		t.stamp(likely[end])
	}
	t.writes += uint64(end - first)
	return end
}

func keyOf(record []byte) row.Key { return row.Key(binary.LittleEndian.Uint64(record)) }

func versionOf(record []byte) row.Version {
	return row.Version(binary.LittleEndian.Uint64(record[versionOffset:]))
}

// rowsAhead is how many rows' work it takes to hide one row's wait for memory.
const rowsAhead = 8

// PrefetchAhead is called before the work on each of the rows that Locate has found, in turn. It asks for the whole of
// a later row, so that memory and the processor work together. Asking for many rows at once has each wait for the other.
func (t *Table) PrefetchAhead(slots []Slot, i int) {
	if i == 0 {
		t.PrefetchRows(slots[:min(rowsAhead, len(slots))])
	}
	if later := i + rowsAhead; later < len(slots) && slots[later] != NoSlot {
		t.PrefetchRow(slots[later], true)
	}
}
