package vouch

import (
	"iter"
	"maps"
	"slices"
	"testing"

	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/storage/rowset"
)

// A receiver sums the rows of a Check under its partition's lock.
func TestChosenIDsMakeNoLongCheck(t *testing.T) {
	const rows, rowsAtOnce = 50_000, 4096
	firstCheck := func(keyOf func(i uint64) row.Key) (summed int) {
		offered := rowset.New()
		defer offered.Close()
		table := offered.Table(items)
		for i := range uint64(rows) {
			table.Set(table.Insert(keyOf(i)), 5, make([]byte, items.Width()))
		}
		check := NewChecker(Candidates{Rows: offered}, NewHasher(nil), []*wire.TableSize{{Table: uint64(items), Rows: rows}}, rowsAtOnce).Next()
		keys := row.Range{Bits: int(check.Bits)}
		for _, gap := range check.PrefixGaps {
			keys.Prefix += gap
			summed += len(slices.Collect(table.Scan(keys.Keys())))
		}
		return summed
	}
	if summed := firstCheck(items.Key); summed > 4*rowsAtOnce {
		t.Fatalf("even ordinary ids make a check of %d rows", summed)
	}
	if summed := firstCheck(func(i uint64) row.Key { return row.Key(6 * i) }); summed > 4*rowsAtOnce {
		t.Errorf("with chosen ids, one check sums %d rows, and should about %d", summed, rowsAtOnce)
	}
}

func TestChecksAcceptEachRowOnceHoweverKeysAreCrowded(t *testing.T) {
	const rows, rowsAtOnce = 30_000, 1024
	offered := rowset.New()
	defer offered.Close()
	table := offered.Table(items)
	for i := range uint64(rows) {
		for _, key := range []row.Key{items.Key(i), row.Key(1<<63 + 1<<40 + 6*i), ^row.Key(i)} {
			table.Set(table.Insert(key), 5, make([]byte, items.Width()))
		}
	}
	offered.Advance(5)
	hasher, accepted, looked := NewHasher(nil), map[row.Key]int{}, 0
	checker := NewChecker(Candidates{Rows: offered, Accept: func(_ row.Table, r row.Row) { accepted[r.Key]++ }},
		hasher, []*wire.TableSize{{Table: uint64(items), Rows: 3 * rows}}, rowsAtOnce)
	for checks := 0; !checker.Done(); checks++ {
		looked = 0
		answer, err := Answer(checker.Next(), hasher, func(keys row.Range) iter.Seq2[row.Row, row.Row] {
			return func(yield func(row.Row, row.Row) bool) {
				for slot := range table.Scan(keys.Keys()) {
					if looked++; !yield(table.Row(slot), table.Row(slot)) {
						return
					}
				}
			}
		})
		if err != nil || checker.Take(answer) != nil || looked > crowdedAt*rowsAtOnce || checks > 500 {
			t.Fatalf("check %d covers %d rows (%v)", checks, looked, err)
		}
	}
	if len(accepted) != 3*rows || slices.Max(slices.Collect(maps.Values(accepted))) != 1 {
		t.Errorf("%d of %d rows were accepted, or some twice", len(accepted), 3*rows)
	}
}
