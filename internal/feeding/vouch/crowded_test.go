package vouch

import (
	"slices"
	"testing"

	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/storage/rowset"
	"github.com/larkfeed/freshet/knownbug"
)

// A receiver sums the rows of a Check under its partition's lock.
func TestChosenIDsMakeNoLongCheck(t *testing.T) {
	if knownbug.StillFails(t, `with chosen ids, one check sums \d+ rows`) {
		return
	}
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
