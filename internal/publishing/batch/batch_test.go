package batch

import (
	"bytes"
	"math"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
)

func TestBadBatchesNameTheField(t *testing.T) {
	rows, layers := row.NewTable("rows", row.FP16, 2), row.NewTable("layers", row.FP32, 0)
	one, two := []uint64{7}, []uint64{7, 8}
	for want, b := range map[string]Batch{
		"values: got 3 bytes for 1 ids: send 4": {Table: rows, IDs: one, Values: make([]byte, 3)},
		"values: got 4 bytes for 0 ids":         {Table: layers, Values: make([]byte, 4)},
		"values: id 8: row 1, weight 0 is +Inf": {Table: rows, IDs: two, Values: []byte{0, 0, 0, 0, 0, 0x7c, 0, 0}},
		"values: 6 bytes are not a layer":       {Table: layers, IDs: one, Values: make([]byte, 6)},
		"values: 0 bytes are not a layer":       {Table: layers, IDs: one},
		"over a dense layer's limit":            {Table: layers, IDs: one, Values: make([]byte, row.MaxDenseBytes+4)},
		"ids: got 2 for a table of dense":       {Table: layers, IDs: two, Values: make([]byte, 8)},
		"ids: 7 appears twice":                  {Table: rows, IDs: one, Values: make([]byte, 4), Deletes: two},
		"importance: got 2 for 1 ids":           {Table: rows, IDs: one, Values: make([]byte, 4), Importance: []float32{1, 2}},
		"importance: id 7 has NaN":              {Table: rows, IDs: one, Values: make([]byte, 4), Importance: []float32{float32(math.NaN())}},
	} {
		if err := b.Check(); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
	if err := (Batch{Table: rows, Deletes: make([]uint64, MaxRows+1)}).CheckSize(); err == nil {
		t.Error("an oversized batch passed")
	}
}

func TestSplitPutsEachRowInOnePartOfItsGroup(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		ids := rapid.SliceOfDistinct(rapid.Uint64(), rapid.ID).Draw(t, "ids")
		writes, limit := rapid.IntRange(0, len(ids)).Draw(t, "writes"), rapid.IntRange(1, 5).Draw(t, "limit")
		shape := partition.Shape{Partitions: 7, Groups: rapid.IntRange(1, 7).Draw(t, "groups")}
		whole := Batch{Table: row.NewTable("rows", row.FP16, 1), IDs: ids[:writes], Deletes: ids[writes:]}
		for i := range writes {
			whole.Values, whole.Importance = append(whole.Values, byte(i), 0), append(whole.Importance, float32(i))
		}
		seen := map[int]bool{}
		for _, part := range whole.Split(shape, limit) {
			if err := part.Check(); err != nil || part.Len() > limit || part.Len() != len(part.Rows) {
				t.Fatalf("%+v: %v", part, err)
			}
			for i, at := range part.Rows {
				if seen[at] || part.ID(i) != whole.ID(at) || !bytes.Equal(part.Value(i), whole.Value(at)) ||
					whole.Group(at, shape) != part.Group || at < writes && part.Importance[i] != float32(at) {
					t.Fatalf("row %d is wrong in %+v", at, part)
				}
				seen[at] = true
			}
		}
		if len(seen) != len(ids) {
			t.Fatalf("the parts have %d of %d rows", len(seen), len(ids))
		}
	})
}

// These ids all had one place in the set that finds duplicates, while its hash was a known multiple of the key.
func TestChosenIDsAreCheckedAboutAsQuicklyAsOthers(t *testing.T) {
	const rows, inverse = 200_000, 0xf1de83e19937733d // of 0x9e3779b97f4a7c15
	table := row.NewTable("rows", row.FP16, 1)
	check := func(idOf func(i uint64) uint64) time.Duration {
		b := Batch{Table: table}
		for i := range uint64(rows) {
			b.Deletes = append(b.Deletes, idOf(i))
		}
		began := time.Now()
		if err := b.Check(); err != nil {
			t.Fatal(err)
		}
		return time.Since(began)
	}
	usual, chosen := check(func(i uint64) uint64 { return i }), check(func(i uint64) uint64 { return table.ID(row.Key(i * inverse)) })
	if chosen > 100*usual+5*time.Second {
		t.Errorf("%d ids took %v to check, and %v when they were chosen", rows, usual, chosen)
	}
}
