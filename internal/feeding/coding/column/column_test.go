package column

import (
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/larkfeed/freshet/internal/feeding/coding/bitstack"
)

func TestAnyValuesSurvive(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		floor := rapid.Uint64().Draw(t, "floor")
		excess := rapid.OneOf(rapid.Just[uint64](0), rapid.Uint64Max(rapid.Uint64().Draw(t, "most")))
		values := rapid.SliceOfN(excess, rapid.IntRange(0, 100).Draw(t, "count"), -1).Draw(t, "values")
		for i := range values {
			values[i] += floor
		}
		var w bitstack.Writer
		Push(&w, values)
		r := bitstack.NewReader(w.Finish(nil))
		if got := Pop(&r, nil, len(values)); !slices.Equal(got, values) || r.Height != 0 {
			t.Fatalf("got %v, with %d bits left", got, r.Height)
		}
	})
}

func TestEachCodeIsChosenWhereItIsShortest(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, c := range []struct {
		name string
		draw func() uint64
		bits float64
	}{
		{"constant", func() uint64 { return 12345 }, 0.03},
		{"uniform", func() uint64 { return 500_000 + random.Uint64N(10) }, 3.5},
		{"geometric", func() uint64 { return uint64(400 * random.ExpFloat64()) }, 10.3},
		{"logarithmic", func() uint64 { return random.Uint64() >> 48 >> random.UintN(16) }, 10.9},
		{"sparse", func() uint64 { return random.Uint64N(50) / 49 * 3 }, 0.4},
	} {
		values := make([]uint64, 1000)
		for i := range values {
			values[i] = c.draw()
		}
		var w bitstack.Writer
		Push(&w, values)
		if got := float64(w.Height()) / 1000; got > c.bits {
			t.Errorf("%s: %.2f bits a value, want at most %.2f", c.name, got, c.bits)
		}
	}
}
