package store

import (
	"math"
	"slices"
	"unsafe"

	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/storage/prefetch"
)

// Finding a row is a chain of four reads: directory, segment, entry, record. In a large table each
// misses the cache, and says where the next one is. So a batch takes one step for all its keys before the next.

// NoSlot is the slot of no row.
const NoSlot Slot = math.MaxUint32

// locateBatch is how many keys take each step together.
const locateBatch = 128

// probeBytes is how much of a segment is asked for, from a key's home on. Few keys lie further.
const probeBytes = 64

// Locate sets each of slots to the likely slot of the same key, or of a row just after it, or to NoSlot.
// It asks for the key and version of each such row, but waits for none. So the caller must check the key.
func (t *Table) Locate(slots []Slot, keys []row.Key) {
	var tables [locateBatch]*Table
	for i := range min(len(keys), locateBatch) {
		tables[i] = t
	}
	for len(keys) > 0 {
		count := min(len(keys), locateBatch)
		locate(slots[:count], tables[:count], keys[:count])
		slots, keys = slots[count:], keys[count:]
	}
}

// Locate is Table.Locate for keys that each have a table of their own, which may be nil.
func Locate(slots []Slot, tables []*Table, keys []row.Key) {
	for len(keys) > 0 {
		count := min(len(keys), locateBatch)
		locate(slots[:count], tables[:count], keys[:count])
		slots, tables, keys = slots[count:], tables[count:], keys[count:]
	}
}

// noSegment stands for the segment of a table that does not exist.
var noSegment segment

func locate(slots []Slot, tables []*Table, keys []row.Key) {
	var segments [locateBatch]*segment
	askForHomes(&segments, tables, keys)
	records := make([]*byte, 0, locateBatch)
	for i, key := range keys {
		slots[i] = segments[i].guess(prefixOf(key))
		if slots[i] != NoSlot {
			records = append(records, &tables[i].records.own(slots[i])[0])
		}
	}
	prefetch.Each(records, valueOffset)
}

// askForHomes finds each key's segment, and asks for the entries at which a search of it will begin.
func askForHomes(segments *[locateBatch]*segment, tables []*Table, keys []row.Key) {
	for i, t := range tables {
		segments[i] = &noSegment
		if t != nil {
			segments[i] = t.index.directory[t.index.place(keys[i])]
		}
	}
	prefetch.Each(segments[:len(keys)], int(unsafe.Sizeof(noSegment)))

	homes := make([]*entry, 0, locateBatch)
	for i, key := range keys {
		segments[i] = segments[i].covering(key)
		if !segments[i].covers(key) {
			segments[i] = &noSegment // Find will say so, if the index is damaged
		}
		if s := segments[i]; s.count > 0 {
			homes = append(homes, &s.entries[s.home(prefixOf(key))])
		}
	}
	prefetch.Each(homes, probeBytes)
}

// PrefetchIndexes is PrefetchIndex for many keys, whose waits then overlap.
func (t *Table) PrefetchIndexes(keys []row.Key) {
	var tables [locateBatch]*Table
	var segments [locateBatch]*segment
	for some := range slices.Chunk(keys, locateBatch) {
		for i := range some {
			tables[i] = t
		}
		askForHomes(&segments, tables[:len(some)], some)
	}
}

// Holds reports whether a slot from Locate is that of a key. No row may have been removed in between.
func (t *Table) Holds(slot Slot, key row.Key) bool {
	return slot != NoSlot && t.index.key(slot) == key
}

// FindValues is Find and Row for many keys of a table of fixed width. A key that is absent gets NoSlot and no value.
func (t *Table) FindValues(slots []Slot, values [][]byte, keys []row.Key) {
	t.Locate(slots, keys)
	end := t.records.width - checksumBytes
	for i, key := range keys {
		values[i] = nil
		if !t.Holds(slots[i], key) {
			var present bool
			if slots[i], present = t.Find(key); !present {
				slots[i] = NoSlot
				continue
			}
		}
		if slots[i].isNarrow() {
			_, _, values[i] = t.Fields(slots[i])
		} else if t.hasValue(slots[i]) {
			values[i] = t.records.record(uint32(slots[i]))[valueOffset:end:end]
		}
	}
}

// PrefetchIndex asks for the part of the index that holds a key.
func (t *Table) PrefetchIndex(key row.Key) { t.index.prefetch(key) }

// PrefetchRow asks for a row's key and version, or for the whole of it.
func (t *Table) PrefetchRow(slot Slot, whole bool) {
	t.records.shelfOf(slot).Prefetch(slot.number(), whole)
}

// PrefetchRows asks for the whole of each row that Locate has found.
func (t *Table) PrefetchRows(slots []Slot) {
	records := make([]*byte, 0, prefetch.Batch)
	for _, slot := range slots {
		if slot != NoSlot {
			records = append(records, &t.records.own(slot)[0])
		}
	}
	prefetch.Each(records, t.records.stride)
}

// Prefetch starts to move the rows of a batch into the processor's cache, so
// that the calls to Find and Row that follow wait for memory once, not each in
// turn. It pays best for a few dozen keys at a time.
func (t *Table) Prefetch(keys []row.Key) {
	for _, slot := range t.Guess(make([]Slot, 0, prefetch.Batch), keys) {
		t.PrefetchRow(slot, true)
	}
}

// Guess appends the slots that Locate finds, and leaves out the keys for which it finds none.
func (t *Table) Guess(slots []Slot, keys []row.Key) []Slot {
	start := len(slots)
	slots = slices.Grow(slots, len(keys))[:start+len(keys)]
	t.Locate(slots[start:], keys)
	found := slices.DeleteFunc(slots[start:], func(slot Slot) bool { return slot == NoSlot })
	return slots[:start+len(found)]
}
