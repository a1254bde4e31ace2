//go:build !purego

package weight

import (
	"bytes"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/larkfeed/freshet/internal/model/row"
)

// bothWays returns the results of plain Go and of vectors.
func bothWays[T any](work func() T) (plain, vector T) {
	available := vectors
	vectors = false
	plain = work()
	vectors = available
	return plain, work()
}

// An encoder picks a row's model from these sums, so otherwise two processors could make different blocks.
func TestVectorsSumStepsAsPlainGoDoes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var before, after []float32
	for range 300 {
		before, after = append(before, float32(random.NormFloat64())), append(after, float32(random.NormFloat64()))
		for _, format := range []row.Format{row.FP32, row.FP16, row.BF16} {
			a, b := Pack(nil, format, before), Pack(nil, format, after)
			if plain, vector := bothWays(func() Steps { return Compare(format, a, b) }); plain != vector {
				t.Fatalf("%v, %d weights: %v in plain Go, and %v with vectors", format, len(before), plain, vector)
			}
		}
	}
}

func TestVectorsConvertAnyBitsAsPlainGoDoes(t *testing.T) {
	var weights []float32
	for high := range uint32(1 << 16) {
		for _, low := range []uint32{0, 1, 0x7fff, 0x8000, 0x8001, 0xffff} {
			weights = append(weights, math.Float32frombits(high<<16|low))
		}
	}
	sameBits := func(a, b float32) bool { return math.Float32bits(a) == math.Float32bits(b) }
	for _, format := range []row.Format{row.FP32, row.BF16} {
		packed, vector := bothWays(func() []byte { return Pack(nil, format, weights[1:]) })
		if !bytes.Equal(packed, vector) {
			t.Errorf("%v is packed differently", format)
		}
		want, got := bothWays(func() []float32 { return Unpack(nil, format, packed) })
		if !slices.EqualFunc(want, got, sameBits) {
			t.Errorf("%v is unpacked differently", format)
		}
	}
}
