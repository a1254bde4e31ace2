package precision

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/larkfeed/freshet/internal/model/grid"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/model/weight"
)

// The estimate sees only the published bytes. It is compared with the distance from the true weights.
func TestTheRoundingErrorIsEstimatedFromTheBytes(t *testing.T) {
	const coarse, fine = 0x1p-7, 0x1p-9
	for name, c := range map[string]struct {
		dimension int
		grids     []grid.Grid // rows take them in turn
	}{
		"one grid":                      {128, []grid.Grid{{Step: coarse}}},
		"two steps":                     {128, []grid.Grid{{Step: coarse, FinerShare: 0.7}}},
		"some rows on an older grid":    {128, []grid.Grid{{Step: coarse}, {Step: fine}, {}, {}}},
		"short rows after a coarse one": {4, []grid.Grid{{Step: fine}}},
	} {
		record := Record{Table: row.NewTable("items", row.FP32, c.dimension), Coarsest: coarse}
		random, weights := rand.New(rand.NewPCG(1, 2)), make([]float32, c.dimension)
		var sums ErrorSums
		var added, squares float64
		for id := range 10_000 {
			for i := range weights {
				weights[i] = float32(0.1 * random.NormFloat64())
			}
			value := c.grids[id%len(c.grids)].Pack(nil, row.FP32, uint64(id), weights)
			sums.Add(record, value, 1)
			for i, published := range weight.Unpack(nil, row.FP32, value) {
				added += math.Pow(float64(published-weights[i]), 2)
				squares += math.Pow(float64(weights[i]), 2)
			}
		}
		if got, _ := sums.Over(sums); math.Abs(got/(added/squares)-1) > 0.05 {
			t.Errorf("%s: estimated %.3g, but it is %.3g", name, got, added/squares)
		}
	}
}

func TestWholeNumbersAreNotTakenForRounding(t *testing.T) {
	var sums ErrorSums
	sums.Add(Record{Table: row.NewTable("flags", row.FP32, 4)}, weight.Pack(nil, row.FP32, []float32{1, 0, 2, 1}), 1)
	if got, known := sums.Over(sums); got != 0 || !known {
		t.Errorf("a table that was never rounded has an error of %v", got)
	}
}
