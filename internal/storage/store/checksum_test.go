package store

import (
	"bytes"
	"slices"
	"testing"

	"github.com/larkfeed/freshet/internal/model/row"
)

func TestEveryFlippedBitIsFoundAndItsRowCanBeDiscarded(t *testing.T) {
	id := row.NewTable("items", row.FP16, 4)
	const recordBits = 8 * (valueOffset + 8 + checksumBytes)
	for bit := range recordBits + 1 {
		m := newMirror(id)
		for n := range uint64(300) {
			m.put(row.Row{Key: id.Key(n), Version: 7, Value: bytes.Repeat([]byte{byte(n)}, 8)})
		}
		m.put(row.Row{Key: id.Key(300), Version: 8})
		key := id.Key(uint64(bit))
		slot := m.slots[key]
		if bit < recordBits {
			m.records.At(uint32(slot))[bit/8] ^= 1 << (bit % 8)
		} else {
			m.live[slot/64] ^= 1 << (slot % 64)
		}

		if m.Intact(slot) {
			t.Fatalf("bit %d flipped unnoticed", bit)
		}
		if !slices.Contains(slices.Collect(m.Candidates(key)), slot) || !slices.Contains(slices.Collect(m.Scan(key.Range(8).Keys())), slot) {
			t.Fatalf("with bit %d flipped, a lookup or a scan would pass over the row", bit)
		}
		m.Discard([]Slot{slot})
		delete(m.rows, key)
		m.checkRange(t, 0, ^row.Key(0))
		if m.Len() != 300 || m.Tombstones() != 1 {
			t.Fatalf("after bit %d there are %d rows, with %d tombstones", bit, m.Len(), m.Tombstones())
		}
		m.Close()
	}
}
