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
	record := t.records.At(uint32(slot))
	return binary.LittleEndian.Uint32(record[len(record)-checksumBytes:]) == t.checksum(slot, record) && t.restamped == t.restampedCopy
}

// checksum covers no value for a tombstone, so a flipped tombstone flag changes it too.
func (t *Table) checksum(slot Slot, record []byte) uint32 {
	switch {
	case t.id.Dense():
		return uint32(xxh3.Hash(record[:valueOffset]) + xxh3.Hash(t.layers[slot]))
	case t.isLive(slot):
		return uint32(xxh3.Hash(record[:len(record)-checksumBytes]))
	}
	return uint32(xxh3.Hash(record[:valueOffset]))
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

// Discard is Remove for rows that may not be Intact. It trusts neither their
// keys nor their tombstone flags, so a damaged key costs a pass over the whole index.
// The slots must be in ascending order, each once.
func (t *Table) Discard(slots []Slot) {
	t.writes++
	t.index.removeSlots(slots)
	for _, slot := range slots {
		t.records.Free(uint32(slot))
		t.live[slot/64] &^= 1 << (slot % 64)
		if t.id.Dense() {
			t.layerBytes -= int64(len(t.layers[slot]))
			t.layers[slot] = nil
		}
	}
	t.tombstones = t.index.count
	for _, word := range t.live {
		t.tombstones -= bits.OnesCount64(word)
	}
}
