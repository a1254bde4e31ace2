package grid

import (
	"bytes"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/model/weight"
)

var formats = []row.Format{row.FP32, row.FP16, row.BF16}

func normalRow(random *rand.Rand, dimension int, size float64) []float32 {
	weights := make([]float32, dimension)
	for i := range weights {
		weights[i] = float32(size * random.NormFloat64())
	}
	return weights
}

func rms(weights []float32) float64 {
	squares := 0.0
	for _, w := range weights {
		squares += float64(w) * float64(w)
	}
	return math.Sqrt(squares / float64(len(weights)))
}

func TestExamples(t *testing.T) {
	negativeZero := float32(math.Copysign(0, -1))
	for _, test := range []struct {
		name          string
		step          float64
		weights, want []float32
	}{
		{"ties go to even", 0.25, []float32{0.125, 0.375, -0.625, 4}, []float32{0, 0.5, -0.5, 4}},
		{"no negative zero", 0.25, []float32{negativeZero, -0.1, 4}, []float32{0, 0, 4}},
		{"nor from narrowing", 0.25, []float32{-1e-8, 2e-8}, []float32{0, 0}},
		{"the grid comes before the format", 0.25, []float32{0.125 + 0x1p-20, 4}, []float32{0.25, 4}},
		{"a small row gets a finer step", 1, []float32{0.3, -0.2}, []float32{0.25, -0.25}},
		{"nothing overflows", 1024, []float32{65504, -65519, 64000}, []float32{65504, -65504, 63488}},
		{"exact leaves all", 0, []float32{negativeZero, 0.3}, []float32{negativeZero, 0.3}},
	} {
		got := Grid{Step: test.step}.Pack(nil, row.FP16, 1, test.weights)
		if !bytes.Equal(got, weight.Pack(nil, row.FP16, test.want)) {
			t.Errorf("%s: got %v, want %v", test.name, weight.Unpack(nil, row.FP16, got), test.want)
		}
	}
}

// checkRow compares Pack with the plainest arithmetic, and with what is promised of a row's step.
func checkRow(t *testing.T, g Grid, format row.Format, id uint64, weights []float32) {
	t.Helper()
	packed := g.Pack(nil, format, id, weights)
	isRefused := weight.Check(format, 0, weight.Pack(nil, format, weights)) != nil
	if isRefused != (weight.Check(format, 0, packed) != nil) {
		t.Fatalf("%v changes whether %s holds %v", g, format, weights)
	}
	if isRefused {
		return
	}
	step := g.RowStep(format, id, weights)
	if want := max(min(g.StepFor(id), halfRMS(weights)), Finest(format)); step != want {
		t.Fatalf("the short cut gave step %g, not %g, for %v", step, want, weights)
	}
	if half := rms(weights) / 2; half > 0 && (step > max(half*(1+1e-12), Finest(format)) || step < min(g.StepFor(id), 0.49*half)) {
		t.Fatalf("%v gave step %g to a row whose RMS is %g", g, step, 2*half)
	}
	want, onGrid := slices.Clone(weights), true
	for i, w := range weights {
		if math.Ceil(math.Abs(float64(w))/step)*step > largest(format) {
			onGrid = false
		} else if want[i] = float32(math.RoundToEven(float64(w)/step) * step); want[i] == 0 {
			want[i] = 0
		}
	}
	if !bytes.Equal(packed, weight.Pack(nil, format, want)) {
		t.Fatalf("%s on step %g: %v became %v, not %v", format, step, weights, weight.Unpack(nil, format, packed), want)
	}
	if found := StepOf(format, packed); onGrid && found != 0 && found < step {
		t.Fatalf("StepOf found %g in a row on %g", found, step)
	}
}

func TestRowsOfEverySize(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 30_000 {
		format := formats[random.IntN(len(formats))]
		least, most := math.Ilogb(Finest(format)), math.Ilogb(Coarsest(format))
		exponent := least + random.IntN(most-least+1)
		g := Grid{Step: math.Ldexp(1, exponent), FinerShare: random.Float64()}
		size := math.Ldexp(1+random.Float64(), exponent+int(8*random.NormFloat64()))
		checkRow(t, g, format, random.Uint64(), normalRow(random, 1+random.IntN(1+random.IntN(2*chunk)), size))
	}
}

func FuzzPack(f *testing.F) {
	f.Add(uint8(1), int8(-10), []byte{0, 0, 0x80, 0x7f, 1, 0, 0, 0x80})
	f.Fuzz(func(t *testing.T, format uint8, exponent int8, packed []byte) {
		if weights := weight.Unpack(nil, row.FP32, packed); len(weights) > 0 {
			chosen := formats[int(format)%len(formats)]
			checkRow(t, Grid{Step: min(math.Ldexp(1, int(exponent)), Coarsest(chosen))}, chosen, 1, weights)
		}
	})
}

func TestTheFinerShareIsEvenAndOnlyGrows(t *testing.T) {
	const rows = 10_000
	for _, stride := range []uint64{1, 24, 1 << 32} {
		finer := 0
		for i := range uint64(rows) {
			step := Grid{Step: 1, FinerShare: 0.3}.StepFor(i * stride)
			if step == 0.5 {
				finer++
			}
			if (Grid{Step: 1, FinerShare: 0.6}).StepFor(i*stride) > step || (Grid{Step: 1}).StepFor(i*stride) != 1 {
				t.Fatalf("id %d does not keep its place", i*stride)
			}
		}
		if math.Abs(float64(finer)/rows-0.3) > 0.01 {
			t.Errorf("with ids %d apart, %d of %d rows are in a share of 0.3", stride, finer, rows)
		}
	}
}

func TestStepOf(t *testing.T) {
	for _, format := range formats {
		for want, weights := range map[float64][]float32{
			0: {0, 0}, 0.25: {0, -0.75, 8}, 2: {6}, Finest(format): {1, float32(3 * Finest(format))},
		} {
			if got := StepOf(format, weight.Pack(nil, format, weights)); got != want {
				t.Errorf("%s %v: got %g, want %g", format, weights, got, want)
			}
		}
	}
}

func BenchmarkRow(b *testing.B) {
	weights := normalRow(rand.New(rand.NewPCG(1, 2)), 128, 0.1)
	for _, format := range formats {
		value, dst := weight.Pack(nil, format, weights), make([]byte, 0, 512)
		for name, work := range map[string]func(){
			"exact":     func() { Grid{}.Pack(dst, format, 1, weights) },
			"pack":      func() { Grid{Step: 0x1p-10}.Pack(dst, format, 1, weights) },
			"small-row": func() { Grid{Step: 1}.Pack(dst, format, 1, weights) },
			"repack":    func() { Grid{Step: 0x1p-10}.Repack(dst, format, 1, value) },
			"step-of":   func() { StepOf(format, value) },
		} {
			b.Run(format.String()+"/"+name, func(b *testing.B) {
				b.ReportAllocs()
				for b.Loop() {
					work()
				}
			})
		}
	}
}
