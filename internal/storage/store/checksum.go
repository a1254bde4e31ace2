package store

import (
	"encoding/binary"
	"iter"
	"math/bits"

	"github.com/zeebo/xxh3"

	"github.com/larkfeed/freshet/internal/model/row"
)

// Intact reports whether a row's key, version, value and tombstone flag are still as Set wrote them.
func (t *Table) Intact(slot Slot) bool {
	if slot.isNarrow() {
		return t.records.narrow.isIntact(slot) && t.restamped == t.restampedCopy
	}
	record := t.records.At(uint32(slot))
	return binary.LittleEndian.Uint32(record[len(record)-checksumBytes:]) == t.checksum(slot, record) && t.restamped == t.restampedCopy
}

// checksum is for a wide slot. It covers no value for a tombstone, so a flipped tombstone flag changes it too.
func (t *Table) checksum(slot Slot, record []byte) uint32 {
	switch {
	case t.id.Dense():
		return uint32(xxh3.Hash(record[:valueOffset]) + xxh3.Hash(t.layers[slot]))
	case t.hasValue(slot):
		return RecordSum(record[:len(record)-checksumBytes])
	}
	return RecordSum(record[:valueOffset])
}

// Candidates lists the slots that the index would have Find look at for a key: seldom more than
// the key's own. If Find fails because a bit of the stored key has flipped, the row is among these.
// If another row's key has led it astray, that one is.
func (t *Table) Candidates(key row.Key) iter.Seq[Slot] {
	return func(yield func(Slot) bool) {
		wanted := true
		t.index.seekBy(key, func(slot Slot) { wanted = wanted && yield(slot) })
	}
}

func (t *Table) checkCandidates(key row.Key) {
	for slot := range t.Candidates(key) {
		if !t.Intact(slot) {
			t.index.onDamage(slot)
		}
	}
}

// OnDamage sets the function that hears of damage which a search, a scan or a change has met. It is given
// the slot of a damaged row, or NoSlot for the index. Reads may call it together. From then
// on any row may seem to be absent, until Discard has been called.
func (t *Table) OnDamage(report func(Slot)) { t.index.onDamage = report }

// Discard is Remove for rows that may not be Intact, each given once. It trusts neither their keys nor their tombstone flags.
//
// If the index is damaged, or one of those keys is, it rebuilds the index, which reads every row.
// It then also removes the other rows that are not Intact, and returns their slots.
func (t *Table) Discard(slots []Slot) (others []Slot) {
	t.writes++
	for _, slot := range slots {
		t.index.remove(slot)
		t.erase(slot)
		t.records.shelfOf(slot).Free(slot.number())
	}
	if t.index.damaged.Load() || t.restamped != t.restampedCopy {
		others = t.rebuildIndex()
	}
	t.tombstones = t.index.count
	for _, word := range t.live {
		t.tombstones -= bits.OnesCount64(word)
	}
	if narrow := t.records.narrow; narrow != nil {
		t.tombstones -= narrow.revived.count()
	}
	t.recount()
	return others
}

// erase gives a slot the version zero, by which rebuildIndex knows that it holds no row.
func (t *Table) erase(slot Slot) {
	binary.LittleEndian.PutUint64(t.records.own(slot)[versionOffset:], 0)
	if slot.isNarrow() {
		t.records.narrow.revived.forget(slot)
		t.records.narrow.rows--
		return
	}
	t.live[slot/64] &^= 1 << (slot % 64)
	if t.id.Dense() {
		t.layerBytes -= int64(len(t.layers[slot]))
		t.layers[slot] = nil
	}
}

// rebuildIndex makes the index and the list of free slots again from the records. It returns the slots whose rows it
// gave up: those that are damaged, and the older of two that have one key, since a row that was hidden may have been inserted again.
func (t *Table) rebuildIndex() (lost []Slot) {
	changes := t.index.changes
	t.index = newIndex(&t.records, t.index.onDamage)
	t.index.changes = changes + 1
	for slot := range t.records.all {
		r := t.Row(slot)
		if !t.inUse(slot) {
			continue
		}
		if !t.Intact(slot) {
			lost = append(lost, slot)
			continue
		}
		if twin, twice := t.Find(r.Key); twice {
			if t.Row(twin).Version >= r.Version {
				lost = append(lost, slot)
				continue
			}
			lost = append(lost, twin)
			t.index.remove(twin)
		}
		t.index.insert(r.Key, slot)
	}
	for _, slot := range lost {
		t.erase(slot)
	}
	t.records.relistFree(func(number uint32) bool { return !t.inUse(Slot(number)) })
	if narrow := t.records.narrow; narrow != nil {
		narrow.rows = int(narrow.Len())
		narrow.relistFree(func(number uint32) bool {
			isFree := !t.inUse(firstNarrow + Slot(number))
			if isFree {
				t.erase(firstNarrow + Slot(number)) // which counts it, and frees a value that a flipped version has cut off
			}
			return isFree
		})
	}
	if t.restamped != t.restampedCopy {
		t.restamped, t.restampedCopy = 0, 0 // no row was Intact, so none is left
	}
	return lost
}

func (t *Table) inUse(slot Slot) bool { return t.Written(slot) != 0 }
