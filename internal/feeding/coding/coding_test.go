package coding

import (
	"bytes"
	"cmp"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/model/weight"
)

func byKey(a, b row.Row) int { return cmp.Compare(a.Key, b.Key) }

// same reports whether rows are exactly the changes, in any order.
func same(rows []row.Row, changes []Change) bool {
	var want []row.Row
	for _, c := range changes {
		want = append(want, c.Row)
	}
	slices.SortFunc(want, byKey)
	return slices.EqualFunc(slices.SortedFunc(slices.Values(rows), byKey), want, func(a, b row.Row) bool {
		return a.Key == b.Key && a.Version == b.Version && a.Deleted() == b.Deleted() && bytes.Equal(a.Value, b.Value)
	})
}

// drawValues returns a base and a value, from smooth training steps to any bytes at all.
func drawValues(t *rapid.T, table row.Table) (base, value []byte) {
	random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
	size := math.Ldexp(1, rapid.SampledFrom([]int{-140, -126, -22, -14, -3, 0, 14, 125}).Draw(t, "size"))
	step := size * math.Ldexp(1, rapid.IntRange(-26, 3).Draw(t, "step"))
	tails, moving := rapid.Float64Range(0, 4).Draw(t, "tails"), rapid.Float64Range(0, 2).Draw(t, "moving")
	before, after := make([]float32, table.Dimension()), make([]float32, table.Dimension())
	for i := range before {
		before[i] = float32(size * random.NormFloat64())
		if after[i] = before[i]; random.Float64() < moving {
			after[i] += float32(step * random.NormFloat64() * math.Exp(tails*random.NormFloat64()))
		}
	}
	if rapid.Bool().Draw(t, "rounded") {
		grid := math.Ldexp(size, rapid.IntRange(-14, 1).Draw(t, "grid"))
		before = roundTo(before, grid*rapid.SampledFrom([]float64{1, 1, 0, 0.5, 2, 64}).Draw(t, "earlier grid"))
		after = roundTo(after, grid)
	}
	base, value = weight.Pack(nil, table.Format(), before), weight.Pack(nil, table.Format(), after)
	for range rapid.SampledFrom([]int{0, 0, 1, 8, 4 * len(base)}).Draw(t, "scribbles") {
		target := [][]byte{base, value}[random.IntN(2)]
		at := random.IntN(len(target))
		copy(target[at:], [][]byte{{byte(random.Uint32())}, {0, 0, 0, 0}, {0xff, 0xff}, {0, 0x80}}[random.IntN(4)])
	}
	return base, value
}

func drawSample(t *rapid.T) sample {
	dimension := rapid.OneOf(rapid.IntRange(1, 70), rapid.Just(128), rapid.Just(1001)).Draw(t, "dimension")
	s := sample{table: row.NewTable("items", rapid.SampledFrom(formats).Draw(t, "format"), dimension)}
	for _, key := range slices.Sorted(slices.Values(rapid.SliceOfNDistinct(rapid.Uint64(), 0, 40, rapid.ID).Draw(t, "keys"))) {
		s.held = append(s.held, row.Row{Key: row.Key(key)})
	}
	for i := range s.held {
		base, value := drawValues(t, s.table)
		s.held[i].Value = base
		s.changes = append(s.changes, Change{
			Row: row.Row{
				Key:     s.held[i].Key,
				Version: row.Version(rapid.Uint64().Draw(t, "version")),
				Value:   rapid.SampledFrom([][]byte{value, value, value, base, nil}).Draw(t, "value"),
			},
			Base:   rapid.SampledFrom([][]byte{base, base, base, nil}).Draw(t, "base"),
			Prefix: rapid.SampledFrom([]int{s.held.prefix(i), keyBits, 0}).Draw(t, "prefix"),
		})
	}
	return s
}

func TestAnyRowsSurviveExactly(t *testing.T) {
	encoder, decoder := new(Encoder), new(Decoder) // shared, so that nothing may linger from block to block
	rapid.Check(t, func(t *rapid.T) {
		s := drawSample(t)
		encoder.Compress = rapid.Bool().Draw(t, "compress")
		encoder.Recent = row.Version(rapid.Uint64().Draw(t, "recent"))
		decoder.Recent = encoder.Recent
		block := encoder.Append([]byte("before"), s.table, s.changes)[len("before"):]
		if rows, err := decoder.Decode(block, s.table, s.held); err != nil || !same(rows, s.changes) {
			t.Fatalf("got %v, %v", rows, err)
		}
		if most := 32 + len(s.changes)*(s.table.Width()+19); len(block) > most {
			t.Fatalf("%d bytes is over %d", len(block), most)
		}
	})
}

func TestMeasureIsInRangeForAnyBytes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s := drawSample(t)
		for _, c := range s.changes {
			if _, size := Measure(s.table, c.Base, c.Value); size < briefBytes || size > fullBytes+s.table.Width() {
				t.Fatalf("%d bytes", size)
			}
		}
	})
}

func TestDamageOrAWrongBaseNeverGivesAWrongRow(t *testing.T) {
	decoder := new(Decoder)
	rapid.Check(t, func(t *rapid.T) {
		s := drawSample(t)
		block := (&Encoder{Compress: true}).Append(nil, s.table, s.changes)
		targets := [][]byte{block}
		for i := range s.held {
			s.held[i].Value = slices.Clone(s.held[i].Value)
			targets = append(targets, block, s.held[i].Value)
		}
		for range 20 {
			target := rapid.SampledFrom(targets).Draw(t, "target")
			at, flip := rapid.IntRange(0, len(target)-1).Draw(t, "at"), rapid.ByteMin(1).Draw(t, "flip")
			target[at] ^= flip
			if rows, err := decoder.Decode(block, s.table, s.held); err == nil && !same(rows, s.changes) {
				t.Fatalf("got %v", rows)
			}
			target[at] ^= flip
		}
	})
}

func TestBasesThatDoNotMatchAreReportedAsSuch(t *testing.T) {
	s := newSample(row.FP16, synthetic(1, 128, mixedSteps))
	change := s.changes[0]
	block := new(Encoder).Append(nil, s.table, s.changes)
	for name, bases := range map[string]held{
		"missing":       nil,
		"another value": {{Key: change.Key, Value: change.Value}},
		"another key":   {{Key: change.Key ^ 1, Value: change.Base}},
		"two keys":      {{Key: change.Key &^ 1, Value: change.Base}, {Key: change.Key | 1, Value: change.Base}},
	} {
		if _, err := new(Decoder).Decode(block, s.table, bases); !errors.Is(err, ErrBase) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestGaussianStepsComeCloseToTheirEntropy(t *testing.T) {
	// Beyond the entropy of its weights, a row has a key, a version, a scale,
	// and a share of its block's overhead.
	overheads := map[row.Format]float64{row.FP16: 4.5, row.BF16: 4.6, row.FP32: 4.5, row.Int8: 10}
	for _, steps := range []stepper{mixedSteps, gaussianSteps(0.001), gaussianSteps(0.3)} {
		updates := synthetic(500, 128, steps)
		for format, overhead := range overheads {
			_, got := newSample(format, updates).blocks(new(Encoder))
			if least := entropy(format, updates); got > least+overhead {
				t.Errorf("%v: %.1f bytes a row, where the entropy is %.1f", format, got, least)
			}
		}
	}
}

func TestOtherRowsAreCheapToo(t *testing.T) {
	for _, c := range []struct {
		name     string
		sample   sample
		compress bool
		most     float64
	}{
		{"heavy tails", newSample(row.FP16, synthetic(500, 128, heavySteps)), false, 127},
		{"heavy tails, rounded", newSample(row.BF16, synthetic(500, 128, heavySteps)), false, 79},
		{"few weights moved", newSample(row.FP16, synthetic(500, 128, sparseSteps)), false, 19},
		{"none moved", newSample(row.FP16, synthetic(500, 128, gaussianSteps(0))), false, 3.6},
		{"no base", newSample(row.FP16, synthetic(500, 128, mixedSteps)).withoutBases(), true, 227},
	} {
		if _, got := c.sample.blocks(&Encoder{Compress: c.compress}); got > c.most {
			t.Errorf("%s: %.1f bytes a row, want at most %.1f", c.name, got, c.most)
		}
	}
}

func TestNoiseCostsNoMoreThanRawRows(t *testing.T) {
	noise := rand.NewChaCha8([32]byte{})
	for _, format := range formats {
		s := newSample(format, synthetic(500, 128, mixedSteps))
		for _, c := range s.changes {
			noise.Read(c.Value)
		}
		_, coded := s.blocks(&Encoder{Compress: true})
		if width := float64(s.table.Width()); coded > width+briefBytes {
			t.Errorf("%v: %.1f bytes a row of %.0f", format, coded, width)
		}
	}
}

func TestMeasureIsNearTheRealSize(t *testing.T) {
	for _, format := range formats {
		for _, steps := range []stepper{mixedSteps, heavySteps, sparseSteps, gaussianSteps(0), gaussianSteps(0.001)} {
			s := newSample(format, synthetic(200, 128, steps))
			for _, s := range []sample{s, s.withoutBases()} {
				var estimate float64
				for _, c := range s.changes {
					_, size := Measure(s.table, c.Base, c.Value)
					estimate += float64(size) / float64(len(s.changes))
				}
				if _, real := s.blocks(new(Encoder)); math.Abs(estimate-real) > 0.1*real+3 {
					t.Errorf("%v: estimated %.1f bytes a row, took %.1f", format, estimate, real)
				}
			}
		}
	}
}
