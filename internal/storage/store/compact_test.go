package store

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/larkfeed/freshet/internal/model/row"
)

// Rows are written, deleted and removed between the steps.
func TestCompactingKeepsEveryRowAndReturnsTheFreeSlots(t *testing.T) {
	random, id := rand.New(rand.NewPCG(1, 1)), row.NewTable("items", row.FP16, 128)
	table, model := NewTable(id), map[row.Key]row.Row{}
	defer table.Close()
	table.OnDamage(func(slot Slot) { t.Fatalf("slot %d is damaged", slot) })
	var version row.Version
	write := func(key row.Key) {
		version++
		r := row.Row{Key: key, Version: version}
		if random.IntN(10) > 0 {
			r.Value = bytes.Repeat([]byte{byte(version)}, id.Width())
		}
		slot, present := table.Find(key)
		if !present {
			slot = table.InsertFor(key, r.Deleted())
		}
		table.Set(slot, r.Version, r.Value)
		model[key] = r
	}
	remove := func(key row.Key) {
		if slot, present := table.Find(key); present {
			table.Remove(slot)
			delete(model, key)
		}
	}
	const ids = 100_000
	for _, keptPercent := range []int{10, 60, 0, 1} {
		for i := range uint64(ids) {
			write(id.Key(i))
		}
		for i := range uint64(ids) {
			if random.IntN(100) >= keptPercent {
				remove(id.Key(i))
			}
		}
		for table.Sparse(Ample) {
			writes := table.Writes()
			if table.Compact(Ample, func(_, _ Slot) {}); table.Writes() == writes {
				t.Fatal("a step did not count as a write")
			}
			for range keptPercent {
				remove(id.Key(random.Uint64N(ids)))
				write(id.Key(random.Uint64N(ids)))
			}
		}
		if slots := int(table.records.Len()); slots > len(model)*21/20+10 {
			t.Errorf("%d rows have %d slots", len(model), slots)
		}
		scanned, tombstones := 0, 0
		for slot := range table.Scan(row.Range{}.Keys()) {
			got := table.Row(slot)
			if want := model[got.Key]; !table.Intact(slot) || got.Version != want.Version || !bytes.Equal(got.Value, want.Value) {
				t.Fatalf("slot %d has %v, not %v", slot, got, want)
			}
			if scanned++; got.Deleted() {
				tombstones++
			}
		}
		if scanned != len(model) || table.Len() != scanned || table.Tombstones() != tombstones {
			t.Errorf("of %d rows it lists %d, and counts %d", len(model), scanned, table.Len())
		}
	}
}

func TestCompactingMovesNoDamagedRow(t *testing.T) {
	id := row.NewTable("items", row.FP16, 128)
	table, reported := NewTable(id), NoSlot
	defer table.Close()
	table.OnDamage(func(slot Slot) { reported = slot })
	for i := range uint64(1000) {
		table.Set(table.Insert(id.Key(i)), 1, make([]byte, id.Width()))
	}
	for slot := range Slot(900) {
		table.Remove(slot)
	}
	table.Row(950).Value[0] ^= 1
	if table.Compact(Ample, func(_, _ Slot) {}); reported != 950 || table.Intact(950) || table.Len() != 100 {
		t.Errorf("slot %d was reported, and %d rows are left", reported, table.Len())
	}
}
