package rowset

import (
	"testing"

	"github.com/larkfeed/freshet/internal/model/row"
)

func TestADigestSeesEveryPartOfALiveRowAndNoTombstone(t *testing.T) {
	one, other := row.NewTable("one", row.FP16, 1), row.NewTable("other", row.FP16, 1)
	digest := func(id row.Table, r row.Row) uint64 {
		set := New()
		defer set.Close()
		table := set.Table(id)
		table.Set(table.Insert(r.Key), r.Version, r.Value)
		return set.Digest(row.Range{})
	}
	seen := map[uint64]bool{}
	for _, sum := range []uint64{
		digest(one, row.Row{Key: 1, Version: 5, Value: []byte{1, 0}}),
		digest(other, row.Row{Key: 1, Version: 5, Value: []byte{1, 0}}),
		digest(one, row.Row{Key: 2, Version: 5, Value: []byte{1, 0}}),
		digest(one, row.Row{Key: 1, Version: 6, Value: []byte{1, 0}}),
		digest(one, row.Row{Key: 1, Version: 5, Value: []byte{1, 1}}),
		digest(one, row.Row{Key: 1, Version: 5}),
	} {
		seen[sum] = true
	}
	if len(seen) != 6 || digest(one, row.Row{Key: 1, Version: 5}) != New().Digest(row.Range{}) {
		t.Errorf("six different rows digest to %v", seen)
	}
}

// BenchmarkDigest reports how long a range of about 4 MiB holds up its group.
func BenchmarkDigest(b *testing.B) {
	const rows, bits = 1 << 20, 6
	id, set, value := row.NewTable("items", row.FP16, 128), New(), make([]byte, 256)
	defer set.Close()
	table := set.Table(id)
	for i := range uint64(rows) {
		table.Set(table.Insert(id.Key(i)), 1, value)
	}
	for i := uint64(0); b.Loop(); i++ {
		set.Digest(row.Range{Bits: bits, Prefix: i % (1 << bits)})
	}
}
