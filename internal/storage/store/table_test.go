package store

import (
	"bytes"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/larkfeed/freshet/internal/model/row"
)

// mirror applies every change to a table and to a map.
type mirror struct {
	*Table
	rows  map[row.Key]row.Row
	slots map[row.Key]Slot
}

type failer interface{ Fatalf(string, ...any) }

func newMirror(id row.Table) *mirror {
	table := NewTable(id)
	table.CountIn(new(Size))
	return &mirror{table, map[row.Key]row.Row{}, map[row.Key]Slot{}}
}

func (m *mirror) put(r row.Row) {
	slot, found := m.Find(r.Key)
	if !found {
		slot = m.InsertFor(r.Key, r.Deleted())
		m.slots[r.Key] = slot
	}
	m.Set(slot, r.Version, r.Value)
	m.rows[r.Key] = r
}

func (m *mirror) remove(key row.Key) {
	if slot, found := m.Find(key); found {
		m.Remove(slot)
	}
	delete(m.rows, key)
}

func (m *mirror) checkRange(t failer, first, last row.Key) {
	var got, want []row.Key
	for slot := range m.Scan(first, last) {
		got = append(got, m.Row(slot).Key)
	}
	for key := range m.rows {
		if first <= key && key <= last {
			want = append(want, key)
		}
	}
	if slices.Sort(want); !slices.Equal(got, want) {
		t.Fatalf("scan of %x..%x: %d keys, want %d, or in another order", first, last, len(got), len(want))
	}
}

func (m *mirror) check(t failer) {
	m.Prefetch(slices.Collect(maps.Keys(m.slots)))
	tombstones, deleted := 0, int64(0)
	for key, wantSlot := range m.slots {
		want, held := m.rows[key]
		slot, found := m.Find(key)
		if found != held || found && slot != wantSlot {
			t.Fatalf("key %x: slot %d, %v; want %d, %v", key, slot, found, wantSlot, held)
		}
		if !found {
			continue
		}
		got := m.Row(slot)
		if !m.Intact(slot) || got.Key != key || got.Version != want.Version || got.Deleted() != want.Deleted() || !bytes.Equal(got.Value, want.Value) {
			t.Fatalf("got %v, want %v", got, want)
		}
		if want.Deleted() {
			tombstones++
			if !slot.isNarrow() {
				deleted += int64(m.id.Width())
			}
		}
	}
	if m.Len() != len(m.rows) || m.Tombstones() != tombstones {
		t.Fatalf("%d rows and %d tombstones, want %d and %d", m.Len(), m.Tombstones(), len(m.rows), tombstones)
	}
	if want := (Size{m.Len() - tombstones, tombstones, m.Bytes(), min(m.total.Deleted, deleted)}); *m.total != want {
		t.Fatalf("the total is %+v, want %+v", *m.total, want)
	}
	m.checkRange(t, 0, math.MaxUint64)
}

func TestTableBehavesLikeAMap(t *testing.T) {
	keys := rapid.Custom(func(t *rapid.T) row.Key {
		corner := rapid.SampledFrom([]uint64{0, 1 << 32, 1 << 63, math.MaxUint64}).Draw(t, "corner")
		return row.Key(corner ^ rapid.Uint64Max(7).Draw(t, "offset")<<rapid.SampledFrom([]int{0, 31, 61}).Draw(t, "shift"))
	})
	rapid.Check(t, func(t *rapid.T) {
		id := row.NewTable("t", row.FP16, rapid.SampledFrom([]int{0, 1, 200}).Draw(t, "dimension"))
		values := rapid.SliceOfN(rapid.Byte(), id.Width(), id.Width())
		if id.Dense() {
			values = rapid.SliceOfN(rapid.Byte(), 1, 9)
		}
		m := newMirror(id)
		defer m.Close()
		version := func(t *rapid.T) row.Version { return row.Version(rapid.Uint64().Draw(t, "version")) }
		t.Repeat(map[string]func(*rapid.T){
			"put": func(t *rapid.T) {
				m.put(row.Row{Key: keys.Draw(t, "key"), Version: version(t), Value: values.Draw(t, "value")})
			},
			"delete": func(t *rapid.T) { m.put(row.Row{Key: keys.Draw(t, "key"), Version: version(t)}) },
			"remove": func(t *rapid.T) { m.remove(keys.Draw(t, "key")) },
			"scan":   func(t *rapid.T) { m.checkRange(t, keys.Draw(t, "first"), keys.Draw(t, "last")) },
			"":       func(t *rapid.T) { m.check(t) },
		})
	})
}

func TestLargeTablesOfAnyKeys(t *testing.T) {
	const rows = 3 * splitAt
	for name, keyOf := range map[string]func(i, random uint64) uint64{
		"uniform":     func(_, random uint64) uint64 { return random },
		"ascending":   func(i, _ uint64) uint64 { return i * (math.MaxUint64 / rows) },
		"descending":  func(i, _ uint64) uint64 { return ^(i * (math.MaxUint64 / rows)) },
		"one cluster": func(_, random uint64) uint64 { return ^(random >> 22) },
		"few prefixes": func(_, random uint64) uint64 {
			return random &^ (1<<57 - 1<<32)
		},
	} {
		t.Run(name, func(t *testing.T) {
			random := rand.New(rand.NewPCG(1, 2))
			m := newMirror(row.NewTable("t", row.FP16, 1))
			defer m.Close()
			var keys []row.Key
			for i := range uint64(rows) {
				keys = append(keys, row.Key(keyOf(i, random.Uint64())))
				m.put(row.Row{Key: keys[i], Version: row.Version(i), Value: []byte{byte(i), byte(i >> 8)}})
			}
			m.check(t)
			for slot := range m.Scan(0, math.MaxUint64) {
				if r := m.Row(slot); r.Version%3 == 0 {
					m.remove(r.Key)
				}
			}
			if m.Len() != rows/3*2 {
				t.Fatalf("a scan that removes every third row left %d of %d", m.Len(), rows)
			}
			m.check(t)
			for range 100 {
				key, span := keys[random.IntN(rows)], row.Key(math.MaxUint64)>>random.IntN(64)
				m.checkRange(t, key&^span, key|span)
				m.checkRange(t, key, key+span)
			}
		})
	}
}

func TestOverheadIsUnderAnEighthAtEverySize(t *testing.T) {
	id := row.NewTable("t", row.FP16, 128)
	table := NewTable(id)
	defer table.Close()
	for i := range uint64(100_000) {
		table.Insert(id.Key(i))
		if ratio := float64(table.Bytes()) / float64(table.Len()*id.Width()); i > 100 && ratio > 1.125 {
			t.Fatalf("%d rows take %.3f times their bytes", table.Len(), ratio)
		}
	}
}

func TestALayerOutlivesItsReplacement(t *testing.T) {
	table := NewTable(row.NewTable("tower", row.FP16, 0))
	slot := table.Insert(1)
	table.Set(slot, 1, []byte{1, 1})
	held := table.Row(slot).Value
	table.Set(slot, 2, []byte{2, 2})
	table.Close()
	if !bytes.Equal(held, []byte{1, 1}) {
		t.Fatalf("the old layer became %v", held)
	}
}

func TestSlabReusesRecordsAndNeedsFewMappings(t *testing.T) {
	const width, records = 1 << 10, 1 << 20
	slab := NewSlab(width)
	defer slab.Close()
	for i := range uint32(records) {
		if number := slab.Allocate(); number != i {
			t.Fatalf("record %d got number %d", i, number)
		}
	}
	if len(slab.mappings) > 6 {
		t.Errorf("%d mappings for 1 GiB", len(slab.mappings))
	}
	slab.At(records - 1)[width-1] = 1
	slab.Free(records - 1)
	if number := slab.Allocate(); number != records-1 || !bytes.Equal(slab.At(number), make([]byte, width)) {
		t.Errorf("got record %d, want the freed one, cleared", number)
	}
}
