package packing

import (
	"bytes"
	"encoding/hex"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/zeebo/xxh3"

	"github.com/larkfeed/freshet/internal/feeding/coding/simd"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/model/weight"
)

var formats = []row.Format{row.FP32, row.FP16, row.BF16}

// rounded returns weights of about a size, which are multiples of a step.
func rounded(random *rand.Rand, format row.Format, count int, size, step float64) []byte {
	floats := make([]float32, count)
	for i := range floats {
		floats[i] = float32(math.Round(random.NormFloat64()*size/step) * step)
		if floats[i] == 0 {
			floats[i] = 0 // not negative
		}
	}
	return weight.Pack(nil, format, floats)
}

func pack(format row.Format, values []byte) []byte {
	room := make([]byte, 2*len(values))
	length, _ := Pack(room, format, values)
	return room[:length]
}

// roundTrip checks that every level of vectors packs values to the same bytes, and expands those to the values.
func roundTrip(t *testing.T, format row.Format, values []byte) (packed []byte) {
	t.Helper()
	simd.Each(func(level simd.Level) {
		made := pack(format, values)
		if _, fits := Pack(make([]byte, len(made)-1), format, values); fits || packed != nil && !bytes.Equal(made, packed) {
			t.Fatalf("%v, %v: %d bytes pack to %d, which are not those of the plain code, or fit in fewer", format, level, len(values), len(made))
		}
		packed = made
		expanded := make([]byte, len(values))
		if ok := Expand(expanded, format, made); !ok || !bytes.Equal(expanded, values) {
			t.Fatalf("%v, %v: %x came back as %x (%v)", format, level, values, expanded, ok)
		}
	})
	return packed
}

func TestWeightsOfEverySizeAndStepComeBack(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, format := range formats {
		for exponent := -150; exponent <= 128; exponent++ {
			for _, steps := range []int{-3, 0, 3, 7, 8, 11, 12, 13, 14, 22, 28, 40} {
				roundTrip(t, format, rounded(random, format, 256+random.IntN(600), math.Ldexp(1, exponent), math.Ldexp(1, exponent-steps)))
			}
		}
	}
}

func TestOneOddWeightInAGroupComesBack(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for _, format := range formats {
		for bits := range 1 << 16 {
			if bits%61 != 0 && bits&0x3f != 0 { // keeps the zeros, the infinities and the powers of two
				continue
			}
			values := rounded(random, format, 256, 0.1, 0x1p-8)
			odd := values[random.IntN(256)*format.WeightBytes():][:format.WeightBytes()]
			clear(odd)
			odd[len(odd)-2], odd[len(odd)-1] = byte(bits), byte(bits>>8)
			roundTrip(t, format, values)
		}
	}
}

func TestRoundedWeightsTakeTheBitsOfTheirIntegers(t *testing.T) {
	values := rounded(rand.New(rand.NewPCG(5, 6)), row.FP16, 1<<16, 0.1, 0x1p-11)
	if bits := 8 * float64(len(roundTrip(t, row.FP16, values))) / (1 << 16); bits > 11.1 {
		t.Errorf("a weight takes %.2f bits, and its integer at most 11", bits)
	}
}

// Stored logs have this form.
func TestTheFormatIsUnchanged(t *testing.T) {
	floats := make([]float32, 600)
	for i := range floats {
		floats[i] = float32(i*i%201-100) / 512
	}
	floats[300] = 1e-7
	sum := xxh3.Hash128(roundTrip(t, row.FP16, weight.Pack(nil, row.FP16, floats))).Bytes()
	if got := hex.EncodeToString(sum[:]); got != "b584c157381b003f4c6c819245c2c695" {
		t.Errorf("the packed form has the hash %s", got)
	}
}

func TestMalformedInputIsRefusedOrExpandsAlikeEverywhere(t *testing.T) {
	random := rand.New(rand.NewPCG(7, 8))
	values := rounded(random, row.FP32, 700, 0.1, 0x1p-8)
	packed := pack(row.FP32, values)
	for length := range packed {
		if Expand(values, row.FP32, packed[:length]) {
			t.Fatalf("the first %d of %d bytes were taken", length, len(packed))
		}
	}
	for head := range 1 << 16 {
		packed[0], packed[1] = byte(head), byte(head>>8)
		var first []byte
		simd.Each(func(level simd.Level) {
			expanded := make([]byte, 4*groupWeights)
			Expand(expanded, row.FP32, packed)
			if first != nil && !bytes.Equal(first, expanded) {
				t.Fatalf("%v expands a group with the head %#x in its own way", level, head)
			}
			first = expanded
		})
	}
}

// BenchmarkPacking gives the time for a row of 128 fp16 weights.
func BenchmarkPacking(b *testing.B) {
	const rows = 1024
	values := rounded(rand.New(rand.NewPCG(1, 2)), row.FP16, 128*rows, 0.1, 0x1p-11)
	packed := pack(row.FP16, values)
	b.Run("Pack", func(b *testing.B) {
		for done := 0; done < b.N; done += rows {
			Pack(packed, row.FP16, values)
		}
	})
	b.Run("Expand", func(b *testing.B) {
		for done := 0; done < b.N; done += rows {
			Expand(values, row.FP16, packed)
		}
	})
}
