package rowset

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/larkfeed/freshet/internal/model/row"
)

func TestACursorCoversEveryKeyOnceInShortStepsThoughKeysAreChosen(t *testing.T) {
	const rows, rowsInStep = 20_000, 100
	random := rand.New(rand.NewPCG(1, 2))
	for name, keyOf := range map[string]func(i uint64) uint64{
		"spread":     func(uint64) uint64 { return random.Uint64() },
		"lowest":     func(i uint64) uint64 { return i },
		"highest":    func(i uint64) uint64 { return ^i },
		"one prefix": func(i uint64) uint64 { return 0x5a5a5a5a<<32 | 6*i },
	} {
		t.Run(name, func(t *testing.T) {
			set := New()
			defer set.Close()
			table := set.Table(row.NewTable("items", row.FP16, 1))
			for i := range uint64(rows) {
				table.Set(table.Insert(row.Key(keyOf(i))), 1, []byte{1, 2})
			}
			var cursor Cursor
			for range 2 {
				steps, covered := 0, row.Key(math.MaxUint64)
				for ; ; steps++ {
					found, keys := cursor.Next(set, rowsInStep, func(*Table) bool { return true })
					if found == nil {
						break
					}
					first, last := keys.Keys()
					if has := len(slices.Collect(table.Scan(first, last))); first != covered+1 || has > 4*rowsInStep {
						t.Fatalf("the step after key %x begins at %x, and has %d rows", covered, first, has)
					}
					covered = last
				}
				if covered != math.MaxUint64 || steps == 0 || steps > 3*rows/rowsInStep {
					t.Errorf("%d steps got as far as key %x", steps, covered)
				}
			}
		})
	}
}
