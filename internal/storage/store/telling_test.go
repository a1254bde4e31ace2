package store

import (
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/larkfeed/freshet/internal/model/row"
)

func TestTellingBitsTellAKeyFromItsNeighbours(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	table := NewTable(0)
	defer table.Close()
	var keys []row.Key
	for range 10_000 {
		key := row.Key(random.Uint64())
		keys = append(keys, key)
		if random.IntN(10) == 0 {
			keys = append(keys, key^1<<random.IntN(40))
		}
	}
	for _, key := range keys {
		table.Insert(key)
	}
	slices.Sort(keys)
	for i := 1; i < len(keys)-1; i++ {
		want := 1 + max(bits.LeadingZeros64(uint64(keys[i]^keys[i-1])), bits.LeadingZeros64(uint64(keys[i]^keys[i+1])))
		if got := table.TellingBits(keys[i]); got != want {
			t.Fatalf("key %x needs %d bits, not %d", keys[i], want, got)
		}
	}
}
