package weight

import (
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/larkfeed/freshet/internal/model/row"
)

var formats = []row.Format{row.FP32, row.FP16, row.BF16, row.Int8}

func TestTiesRoundToEven(t *testing.T) {
	for _, c := range []struct {
		format   row.Format
		in, want float32
	}{
		{row.FP16, 1 + 0x1p-11, 1},
		{row.FP16, 1 + 0x3p-11, 1 + 0x1p-9},
		{row.FP16, 0x1p-25, 0},
		{row.FP16, 0x3p-25, 0x1p-23},
		{row.BF16, 1 + 0x1p-8, 1},
		{row.BF16, 1 + 0x3p-8, 1 + 0x1p-6},
		{row.BF16, -1 - 0x1p-8 - 0x1p-20, -1 - 0x1p-7},
	} {
		// Nine weights take both the vector path and the plain one.
		got := Unpack(nil, c.format, Pack(nil, c.format, slices.Repeat([]float32{c.in}, 9)))
		if got[0] != c.want || got[8] != c.want {
			t.Errorf("%v of %x: got %x, want %x", c.format, c.in, got, c.want)
		}
	}
}

func TestInt8HasTheFusedLayout(t *testing.T) {
	got := Pack(nil, row.Int8, []float32{-10, 500, -9, -7, 0})
	want := Pack([]byte{0, 255, 0, 2, 5}, row.FP32, []float32{2, -10})
	if !slices.Equal(got, want) {
		t.Fatalf("got %v, want %v", got, want)
	}
}

func TestEveryFP16SurvivesBothPaths(t *testing.T) {
	var packed []byte
	for bits := range 1 << 16 {
		if bits&fp16Exponent != fp16Exponent {
			packed = binary.LittleEndian.AppendUint16(packed, uint16(bits))
		}
	}
	weights := Unpack(nil, row.FP16, packed)
	for i, w := range weights {
		bits := binary.LittleEndian.Uint16(packed[2*i:])
		if math.Float32bits(w) != math.Float32bits(FromFP16(bits)) || ToFP16(w) != bits {
			t.Fatalf("%#x unpacked as %x", bits, w)
		}
	}
	if !slices.Equal(Pack(nil, row.FP16, weights), packed) {
		t.Fatal("packing did not restore the bytes")
	}
}

func TestCompareAgreesWithUnpack(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		format := rapid.SampledFrom(formats).Draw(t, "format")
		count := rapid.IntRange(1, 40).Draw(t, "dimension")
		weights := rapid.SliceOfN(rapid.Float32Range(-4, 4), count, count)
		a, b := Pack(nil, format, weights.Draw(t, "a")), Pack(nil, format, weights.Draw(t, "b"))
		var sizes, distance, norm float64
		for i, w := range Unpack(nil, format, a) {
			distance += math.Pow(float64(w-Unpack(nil, format, b)[i]), 2)
			sizes += math.Abs(float64(w - Unpack(nil, format, b)[i]))
			norm += math.Pow(float64(w), 2)
		}
		for _, c := range [][2]float64{
			{float64(Compare(format, a, b).Sizes), sizes},
			{float64(Compare(format, a, b).Squares), distance},
			{float64(Compare(format, nil, a).Squares), norm},
		} {
			if math.Abs(c[0]-c[1]) > 1e-5*c[1]+1e-30 {
				t.Fatalf("got %g, want %g", c[0], c[1])
			}
		}
	})
}

func TestCheckNamesTheFirstBadWeight(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		format := rapid.SampledFrom(formats).Draw(t, "format")
		dimension := rapid.IntRange(1, 20).Draw(t, "dimension")
		width := format.Bytes(dimension)
		packed := rapid.SliceOfN(rapid.SampledFrom([]byte{0, 1, 0x3c, 0x7b, 0x7c, 0x7f, 0x80, 0xff}), 3*width, 3*width).Draw(t, "rows")
		var weights []float32
		for value := range slices.Chunk(packed, width) {
			weights = Unpack(weights, format, value)
		}
		want := slices.IndexFunc(weights, func(w float32) bool { return w != w || math.IsInf(float64(w), 0) })
		got := -1
		if bad, ok := errors.AsType[*NotFiniteError](Check(format, dimension, packed)); ok {
			got = bad.Row*dimension + bad.Weight
		}
		if got != want {
			t.Fatalf("named weight %d, want %d", got, want)
		}
	})
}

func TestCheckRefusesWhatPackCouldNotHold(t *testing.T) {
	for _, format := range formats {
		for _, bad := range []float64{math.NaN(), math.Inf(1), math.Inf(-1)} {
			if Check(format, 0, Pack(nil, format, []float32{1, float32(bad), 2})) == nil {
				t.Errorf("%v: %v passed", format, bad)
			}
		}
		if Check(format, 4, make([]byte, format.Bytes(4)+1)) == nil {
			t.Errorf("%v: a partial row passed", format)
		}
	}
}

func BenchmarkCheck(b *testing.B) {
	packed := make([]byte, 256<<10)
	b.SetBytes(int64(len(packed)))
	for b.Loop() {
		if err := Check(row.FP16, 128, packed); err != nil {
			b.Fatal(err)
		}
	}
}
