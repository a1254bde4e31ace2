package store

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/larkfeed/freshet/internal/model/row"
)

var wideTable = row.NewTable("wide", row.FP16, 512)

func valueOf(version row.Version) []byte {
	return bytes.Repeat([]byte{byte(version)}, wideTable.Width())
}

// compact follows the rows that move, and takes up to some steps.
func (m *mirror) compact(t *testing.T, slack Slack, steps int) {
	for ; steps > 0 && m.Sparse(slack); steps-- {
		m.Compact(slack, func(from, to Slot) {
			key := m.Row(to).Key
			if m.slots[key] != from {
				t.Fatalf("key %x is said to have left slot %d, and had %d", key, from, m.slots[key])
			}
			m.slots[key] = to
		})
	}
}

func TestATombstoneHoldsNoRoomForAValue(t *testing.T) {
	const ids, mostForATombstone = 5000, 40
	for name, fill := range map[string]func(m *mirror){
		"of an absent id": func(m *mirror) {
			for id := range uint64(ids) {
				m.put(row.Row{Key: wideTable.Key(id), Version: 2})
			}
		},
		"of a deleted row": func(m *mirror) {
			for _, r := range []row.Row{{Version: 1, Value: valueOf(1)}, {Version: 2}} {
				for id := range uint64(ids) {
					r.Key = wideTable.Key(id)
					m.put(r)
				}
			}
			m.compact(t, Ample, 100)
		},
		"from an image": func(m *mirror) {
			loader := m.Load()
			for key := range row.Key(ids) {
				m.rows[key<<50] = row.Row{Key: key << 50, Version: 2}
				loader.Add(m.rows[key<<50])
			}
			loader.Finish()
			for key := range m.rows {
				m.slots[key], _ = m.Find(key)
			}
		},
	} {
		m := newMirror(wideTable)
		fill(m)
		if m.check(t); m.Tombstones() != ids || m.Bytes() > ids*mostForATombstone {
			t.Errorf("each of %d tombstones %s takes %d bytes", m.Tombstones(), name, m.Bytes()/ids)
		}
		m.Close()
	}
}

// The mirror fails if a row changes its slot in any other way than by Compact.
func TestRowsAreDeletedAndRevivedWhileBothSlabsAreCompacted(t *testing.T) {
	const ids = 8000
	random, m := rand.New(rand.NewPCG(2, 2)), newMirror(wideTable)
	defer m.Close()
	m.OnDamage(func(slot Slot) { t.Fatalf("slot %d is damaged", slot) })
	var version row.Version
	var staged Staged
	for _, livePercent := range []int{0, 100, 50, 5, 95, 0} {
		for range 30 {
			for range ids / 10 {
				version++
				r := row.Row{Key: wideTable.Key(random.Uint64N(ids)), Version: version}
				if random.IntN(100) < livePercent {
					r.Value = valueOf(version)
				}
				slot, present := m.Find(r.Key)
				switch kind := random.IntN(10); {
				case kind == 0:
					m.remove(r.Key)
				case kind < 5 && present:
					staged.Reset(wideTable, 1)
					staged.Name(0, r.Key, version, !r.Deleted(), new(row.Row))
					copy(staged.Value(0), r.Value)
					staged.Seal(0)
					m.SetStaged(slot, &staged, 0)
					m.rows[r.Key] = r
				default:
					m.put(r)
				}
			}
			m.compact(t, Ample, random.IntN(2))
		}
		m.check(t)
		var at SlotCursor
		if listed := slices.Concat(slices.Collect(m.InSlots(&at, 1, 2)), slices.Collect(m.InSlots(&at, 2, 2))); len(listed) != m.Len() {
			t.Fatalf("the slots have %d rows of %d", len(listed), m.Len())
		}
		m.compact(t, Tight, 100)
		if m.check(t); m.Sparse(Tight) || m.Bytes() > int64((m.Len()-m.Tombstones())*wideTable.Width()*21/20+ids*40+2*sparseBytes) {
			t.Fatalf("%d rows, with %d tombstones, take %d bytes", m.Len(), m.Tombstones(), m.Bytes())
		}
	}
}

func TestNoFlippedBitOfANarrowSlotPassesUnnoticed(t *testing.T) {
	id := row.NewTable("items", row.FP16, 4)
	key := id.Key(7)
	for name, damage := range map[string]struct {
		value  []byte
		target func(r *records, slot Slot) []byte
	}{
		"a tombstone":                   {nil, (*records).own},
		"a revived row":                 {make([]byte, id.Width()), (*records).whole},
		"a revived row's narrow record": {make([]byte, id.Width()), func(r *records, slot Slot) []byte { return r.own(slot)[:valueOffset] }},
	} {
		for bit, bits := 0, 1; bit < bits; bit++ {
			m := newMirror(id)
			for n := range uint64(20) {
				m.put(row.Row{Key: id.Key(n), Version: 8})
			}
			m.put(row.Row{Key: id.Key(8), Version: 16, Value: make([]byte, id.Width())})
			m.put(row.Row{Key: key, Version: 16, Value: damage.value})
			slot := m.slots[key]
			target := damage.target(&m.records, slot)
			target[bit/8] ^= 1 << (bit % 8)
			if bits = 8 * len(target); m.Intact(slot) {
				t.Fatalf("bit %d of %s flipped unnoticed", bit, name)
			}
			m.Discard([]Slot{slot})
			delete(m.rows, key)
			if m.check(t); m.records.narrow.rows != m.Len() {
				t.Fatalf("after bit %d of %s it counts %d narrow rows of %d", bit, name, m.records.narrow.rows, m.Len())
			}
		}
	}
}

func TestARevivedRowThatLosesItsValueIsNoTombstone(t *testing.T) {
	m := newMirror(wideTable)
	m.put(row.Row{Key: 1, Version: 1})
	m.put(row.Row{Key: 1, Version: 2, Value: valueOf(2)})
	if clear(m.records.narrow.revived.numbers); m.Intact(m.slots[1]) {
		t.Error("it passes for a delete")
	}
}

func TestRevivedRowsThatAreDeletedOnceMoreGiveTheirMemoryBack(t *testing.T) {
	const ids, kept = 5000, 10
	m := newMirror(wideTable)
	defer m.Close()
	for _, r := range []row.Row{{Version: 1}, {Version: 2, Value: valueOf(2)}, {Version: 3}} {
		for id := range uint64(ids) {
			if r.Key = wideTable.Key(id); r.Version < 3 || id%(ids/kept) != 0 {
				m.put(r)
			}
		}
	}
	m.compact(t, Ample, 100)
	if m.check(t); m.Bytes() > int64(ids*40+kept*wideTable.Width()) {
		t.Errorf("%d rows and %d tombstones take %d bytes", kept, m.Tombstones(), m.Bytes())
	}
}

func TestARevivedRowNeverGetsTheValueOfAnother(t *testing.T) {
	m := newMirror(wideTable)
	defer m.Close()
	for key := range row.Key(2) {
		m.put(row.Row{Key: key, Version: 1})
		m.put(row.Row{Key: key, Version: 2, Value: valueOf(row.Version(key))})
	}
	m.records.narrow.revived.numbers[m.slots[0]] ^= 1
	if m.Intact(m.slots[0]) || m.Row(m.slots[0]).Value != nil {
		t.Fatal("a flipped bit of its record's number went unnoticed")
	}
	m.Discard([]Slot{m.slots[0]})
	delete(m.rows, 0)
	m.check(t)
}

// A step forgets which records are free, so those among the rows that it left behind would never be used again.
func TestOnceRevivedRowsBeginToMoveNoneIsLeftBehind(t *testing.T) {
	const ids, revived = 100_000, 2000 // a step leaves too few to begin another
	m := newMirror(wideTable)
	defer m.Close()
	for id := range uint64(ids) {
		m.put(row.Row{Key: wideTable.Key(id), Version: 1})
	}
	for id := range uint64(revived) {
		m.put(row.Row{Key: wideTable.Key(id), Version: 2, Value: valueOf(row.Version(id))})
	}
	m.compact(t, Ample, 100)
	if m.check(t); m.records.narrow.revived.slab != nil {
		t.Errorf("%d of %d rows are left behind", m.records.narrow.revived.count(), revived)
	}
}

// No collector would free it.
func TestClosingATableReturnsTheSlabOfItsRevivedRows(t *testing.T) {
	m := newMirror(wideTable)
	m.put(row.Row{Key: 1, Version: 1})
	m.put(row.Row{Key: 1, Version: 2, Value: valueOf(2)})
	slab := m.records.narrow.revived.slab
	if m.Close(); slab.Bytes() != 0 {
		t.Errorf("it still takes %d bytes", slab.Bytes())
	}
}
