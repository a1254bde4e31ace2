package ans

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/larkfeed/freshet/internal/feeding/coding/bitstack"
)

func encode(tables *Tables, contexts []uint32, values []int32) []byte {
	var w bitstack.Writer
	var state State
	state.Encode(&w, tables, contexts, values, make([]bitstack.Field, len(values)))
	state.Push(&w)
	return w.Finish(nil)
}

func TestAnyValuesSurviveAnyOdds(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var tables Tables
		for context := range 2 {
			var odds Odds
			for range rapid.IntRange(1, symbols).Draw(t, "symbols") {
				odds[rapid.IntRange(0, escape).Draw(t, "symbol")] = rapid.Uint64Range(1, 1<<40).Draw(t, "odds")
			}
			tables[context] = NewTable(odds)
		}
		values := rapid.SliceOf(rapid.OneOf(rapid.Int32Range(-Reach-2, Reach+2), rapid.Int32())).Draw(t, "values")
		contexts := rapid.SliceOfN(rapid.Uint32Max(1), len(values), len(values)).Draw(t, "contexts")
		r, got := bitstack.NewReader(encode(&tables, contexts, values)), make([]int32, len(values))
		state := PopState(&r)
		if state.Decode(&r, &tables, contexts, got); !slices.Equal(got, values) || r.Height != 0 || state != (State{}) {
			t.Fatalf("got %v, with %d bits left", got, r.Height)
		}
	})
}

func TestValuesTakeLittleMoreThanTheirEntropy(t *testing.T) {
	for _, deviation := range []float64{0.2, 1, 7} {
		random := rand.New(rand.NewPCG(1, 2))
		values := make([]int32, 100_000)
		var odds Odds
		for i := range values {
			values[i] = int32(min(max(math.Round(deviation*random.NormFloat64()), -Reach), Reach))
			odds[values[i]+Reach]++
		}
		var entropy float64
		for _, value := range values {
			entropy += math.Log2(float64(len(values)) / float64(odds[value+Reach]))
		}
		size := 8 * len(encode(&Tables{NewTable(odds)}, make([]uint32, len(values)), values))
		if excess := (float64(size) - entropy) / float64(len(values)); excess > 0.01 {
			t.Errorf("deviation %v: %.4f bits a value over the entropy", deviation, excess)
		}
	}
}
