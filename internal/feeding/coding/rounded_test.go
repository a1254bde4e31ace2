package coding

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/larkfeed/freshet/internal/model/row"
)

var floatFormats = []row.Format{row.FP16, row.BF16, row.FP32}

// roundTo rounds as a trainer's client does. A grid of zero leaves the weights exact.
func roundTo(weights []float32, grid float64) []float32 {
	rounded := slices.Clone(weights)
	for i := 0; i < len(weights) && grid != 0; i++ {
		rounded[i] = float32(math.RoundToEven(float64(weights[i])/grid)*grid) + 0
	}
	return rounded
}

// gridPicker returns the grids of the i-th row, before and after.
type gridPicker func(i int, random *rand.Rand) (before, after float64)

func steady(exponent int) gridPicker {
	return changing(math.Ldexp(1, exponent), math.Ldexp(1, exponent))
}

func changing(before, after float64) gridPicker {
	return func(int, *rand.Rand) (float64, float64) { return before, after }
}

// mixed is a table between two steps, with a few rows that are much finer or exact.
func mixed(i int, random *rand.Rand) (before, after float64) {
	grid := math.Ldexp(1, -9-random.IntN(2))
	switch i % blockRows {
	case 7:
		grid = 0x1p-14
	case 31:
		grid = 0
	}
	return grid, grid
}

// drifting is a table in which a tenth of the rows have changed their step since they were last sent.
func drifting(_ int, random *rand.Rand) (before, after float64) {
	after = math.Ldexp(1, -9-random.IntN(2))
	if random.IntN(10) == 0 {
		return 0x3p-10 - after, after
	}
	return after, after
}

func onGrids(updates []update, pick gridPicker) []update {
	random := rand.New(rand.NewPCG(5, 6))
	updates = slices.Clone(updates)
	for i := range updates {
		u := &updates[i]
		u.gridBefore, u.gridAfter = pick(i, random)
		u.before, u.after = roundTo(u.before, u.gridBefore), roundTo(u.after, u.gridAfter)
	}
	return updates
}

// referenceSteps is the reference workload when no row waits: rows come as often as they are written in a second.
func referenceSteps(random *rand.Rand) (float64, func() float64) {
	const hottest, skew, rate = 0.00005, 1.05, 0.000175
	for {
		rank := hottest * math.Pow(1/hottest, random.Float64())
		writes := rate * math.Pow(rank, -skew)
		sent := -math.Expm1(-writes)
		if random.Float64() < sent*rank/0.0003 {
			return 0.03 * math.Exp(0.5*random.NormFloat64()) * math.Sqrt(writes/sent/(1+86400*writes)), random.NormFloat64
		}
	}
}

type gridCase struct {
	name string
	pick gridPicker
	// most bounds the bytes of a row beyond the entropy of its weights. A key and a version take 3.3 of them.
	most float64
}

var gridCases = []gridCase{
	{"2^-7", steady(-7), 5},
	{"2^-9", steady(-9), 5},
	{"2^-11", steady(-11), 5},
	{"mixed", mixed, 5},
	{"drifting", drifting, 5},
	{"finer", changing(0x1p-9, 0x1p-10), 5},
	{"much finer", changing(0x1p-7, 0x1p-11), 6},
	{"coarser", changing(0x1p-10, 0x1p-9), 5},
	{"from exact", changing(0, 0x1p-9), 7},
	{"to exact", changing(0x1p-9, 0), 5},
}

func TestRoundedRowsComeCloseToTheirEntropy(t *testing.T) {
	updates := synthetic(1000, 128, referenceSteps)
	for _, format := range floatFormats {
		for _, c := range gridCases {
			rounded := onGrids(updates, c.pick)
			s := newSample(format, rounded)
			_, got := s.blocks(new(Encoder))
			least := entropy(format, rounded)
			t.Logf("%v, %s: %.2f bytes a row, entropy %.2f", format, c.name, got, least)
			if got > least+c.most {
				t.Errorf("%v, %s: %.1f bytes a row, where the entropy is %.1f", format, c.name, got, least)
			}
		}
	}
}

func TestOneFinerRowDoesNotMakeItsBlockPay(t *testing.T) {
	updates := synthetic(blockRows, 128, referenceSteps)
	size := func(s sample) int { return len((&Encoder{Compress: true}).Append(nil, s.table, s.changes)) }
	for _, format := range floatFormats {
		for _, finer := range []float64{0x1p-10, 0x1p-16, 0} {
			odd := onGrids(updates[:1], changing(finer, finer))
			rest := onGrids(updates[1:], steady(-9))
			together, first, others := newSample(format, slices.Concat(odd, rest)), newSample(format, odd), newSample(format, rest)
			// Alone, the odd row has a block's overhead to itself, which is about 20 bytes.
			if got, apart := size(together), size(first)+size(others); got > apart-10 {
				t.Errorf("%v, one row on %g: %d bytes together, and %d apart", format, finer, got, apart)
			}
			if got, apart := size(together.withoutBases()), size(first.withoutBases())+size(others.withoutBases()); got > apart {
				t.Errorf("%v, one row on %g, no bases: %d bytes together, and %d apart", format, finer, got, apart)
			}
		}
	}
}

func TestRoundedRowsWithoutBasesGainFromTheGrid(t *testing.T) {
	// A weight of deviation 0.1 has an entropy of log2(0.1 * 4.133 / 2^-7) bits on this grid.
	const weightBytes = 128 * 5.725 / 8
	for _, format := range floatFormats {
		s := newSample(format, onGrids(synthetic(500, 128, mixedSteps), steady(-7))).withoutBases()
		if _, got := s.blocks(&Encoder{Compress: true}); got > weightBytes+fullBytes+1 {
			t.Errorf("%v: %.1f bytes a row, where the entropy is %.1f", format, got, weightBytes)
		}
	}
}

func TestExactRowsPayNothingForGrids(t *testing.T) {
	// What these rows take with an encoder that does not look for grids.
	withoutGrids := map[row.Format][]int{
		row.FP16: {18400, 17285, 3807},
		row.BF16: {12438, 11247, 3565},
		row.FP32: {44410, 43305, 5351},
		row.Int8: {10141, 8981, 3674},
	}
	for _, format := range formats {
		for i, steps := range []stepper{mixedSteps, heavySteps, sparseSteps} {
			blocks, _ := newSample(format, synthetic(500, 32, steps)).blocks(new(Encoder))
			if size := len(slices.Concat(blocks...)); size > withoutGrids[format][i] {
				t.Errorf("%v, sample %d: %d bytes, and %d without grids", format, i, size, withoutGrids[format][i])
			}
		}
	}
}

func TestMeasureIsNearTheRealSizeOfRoundedRows(t *testing.T) {
	for name, steps := range map[string]stepper{"reference": referenceSteps, "heavy": heavySteps, "sparse": sparseSteps, "tiny": gaussianSteps(0.0003)} {
		for _, dimension := range []int{16, 128, 150, 300} {
			updates := synthetic(200, dimension, steps)
			for _, format := range floatFormats {
				for _, c := range gridCases {
					s := newSample(format, onGrids(updates, c.pick))
					tolerance := 0.1
					if name == "sparse" && c.name == "coarser" {
						tolerance = 0.2 // the estimate is low for the one write that follows a doubling of the step
					}
					checkMeasure(t, fmt.Sprintf("%v[%d], %s, %s", format, dimension, name, c.name), s, tolerance)
					if c.name != "to exact" {
						checkMeasure(t, fmt.Sprintf("%v[%d], %s, no bases", format, dimension, c.name), s.withoutBases(), 0.1)
					}
				}
			}
		}
	}
}

func checkMeasure(t *testing.T, name string, s sample, tolerance float64) {
	var estimate float64
	for _, c := range s.changes {
		_, size := Measure(s.table, c.Base, c.Value)
		estimate += float64(size) / float64(len(s.changes))
	}
	if _, real := s.blocks(&Encoder{Compress: true}); math.Abs(estimate-real) > tolerance*real+1.5 {
		t.Errorf("%s: estimated %.1f bytes a row, took %.1f", name, estimate, real)
	}
}
