package ledger

import (
	"math/rand/v2"
	"testing"

	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/publishing/batch"
	"github.com/larkfeed/freshet/internal/publishing/entry"
)

// The slots of several parts are found before the first is applied, and the earlier parts then create and delete those very rows.
func TestMergedPartsOfAnySizeDoWhatTheyWouldAlone(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	together, alone := newFixture(t), newFixture(t)
	tables := []row.Table{table, row.NewTable("users", row.FP16, 2)}
	for round := range 200 {
		var parts [][]byte
		for range 1 + random.IntN(20) {
			b := batch.Batch{Table: tables[random.IntN(2)]}
			for _, id := range random.Perm(80 + 5*round)[:1+random.IntN(1<<random.IntN(7))] {
				if random.IntN(5) == 0 {
					b.Deletes = append(b.Deletes, uint64(id))
				} else {
					b.IDs, b.Values = append(b.IDs, uint64(id)), append(b.Values, byte(random.IntN(3)), 0, 0, 0)
				}
			}
			var by entry.Stamp
			if random.IntN(10) == 0 {
				by = stamp(9, 1) // it was never opened, so the part is refused
			}
			part, err := entry.EncodePublish(noon, by, b, shape, 0)
			if err != nil {
				t.Fatal(err)
			}
			parts = append(parts, entry.WithFlags(part, entry.SkipUnchanged))
		}
		_, _ = together.Apply(0, entry.Merge(0, parts))
		for i, part := range parts {
			if version, _ := alone.Apply(0, part); version != together.Outcomes()[i].Version {
				t.Fatalf("a part takes version %d alone, and has the outcome %v when it is merged", version, together.Outcomes()[i])
			}
		}
	}
	together.Confirm(0)
	alone.Confirm(0)
	begin := alone.BeginDigest(7)
	if got, want := together.digest(begin), alone.digest(begin); got != want || got.Comparison != 7 {
		t.Errorf("the rows have the digest %v, and %v when each part is applied alone", got, want)
	}
}
