package coding

import (
	"bytes"
	"math"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/larkfeed/freshet/internal/feeding/coding/simd"
	"github.com/larkfeed/freshet/internal/model/row"
)

// checkLevels checks that plain Go, AVX2 and AVX-512 make the same block of a sample, and that each decodes it.
func checkLevels(t rapid.TB, encoder *Encoder, decoder *Decoder, s sample) {
	var plain []byte
	var plainEstimates []int
	simd.Each(func(level simd.Level) {
		block := encoder.Append(nil, s.table, s.changes)
		var estimates []int
		for _, c := range s.changes {
			if s.table.Format() != row.Int8 { // whose sums may differ in their last bits
				_, estimate := Measure(s.table, c.Base, c.Value)
				estimates = append(estimates, estimate)
			}
		}
		if level == simd.Plain {
			plain, plainEstimates = slices.Clone(block), estimates
		}
		if !slices.Equal(estimates, plainEstimates) {
			t.Fatalf("%v: %v estimates %v, and plain Go %v", s.table, level, estimates, plainEstimates)
		}
		if rows, err := decoder.Decode(block, s.table, s.held); err != nil || !same(rows, s.changes) {
			t.Fatalf("%v: %v does not decode its own block: %v", s.table, level, err)
		}
		if !bytes.Equal(block, plain) {
			t.Fatalf("%v: the block of %v differs from that of plain Go", s.table, level)
		}
	})
}

func TestEveryLevelGivesTheSameBytesForAnyRows(t *testing.T) {
	encoder, decoder := &Encoder{Compress: true}, new(Decoder)
	rapid.Check(t, func(t *rapid.T) { checkLevels(t, encoder, decoder, drawSample(t)) })
}

func TestEveryLevelGivesTheSameBytesForTrainedRows(t *testing.T) {
	encoder, decoder := &Encoder{Compress: true}, new(Decoder)
	for _, dimension := range []int{7, 16, 24, 101, 128, 1024} {
		exact := slices.Concat(synthetic(4, dimension, mixedSteps), synthetic(3, dimension, heavySteps), synthetic(3, dimension, sparseSteps))
		updates := slices.Concat(exact, onGrids(exact, steady(-16)))
		for _, c := range gridCases {
			updates = append(updates, onGrids(exact, c.pick)...)
		}
		for _, format := range formats {
			s := newSample(format, updates)
			checkLevels(t, encoder, decoder, s)
			checkLevels(t, encoder, decoder, s.withoutBases())
		}
	}
}

// The short cut for rounded rows learns only after decoding a row that one of its weights has grown too large for it.
func TestARoundedWeightMayGrowToAnySize(t *testing.T) {
	encoder, decoder := new(Encoder), new(Decoder)
	for format, largest := range map[row.Format]int{row.FP16: 15, row.BF16: 127, row.FP32: 127} {
		const least = -4
		updates := onGrids(synthetic(4*(largest-least+1), 40, mixedSteps), steady(-8))
		for i, u := range updates {
			u.after[i%40] = float32(math.Ldexp([]float64{1, -1, 1.5, -1.5}[i%4], least+i/4))
		}
		checkLevels(t, encoder, decoder, newSample(format, updates))
	}
}
