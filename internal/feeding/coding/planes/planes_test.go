package planes

import (
	"bytes"
	"math"
	"math/rand/v2"
	"testing"

	"pgregory.net/rapid"

	"github.com/larkfeed/freshet/internal/feeding/coding/simd"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/model/weight"
)

var formats = []row.Format{row.FP16, row.BF16, row.FP32}

// code checks that every level gives the same planes, and that they decode to the value. It returns their form, if there are any.
func code(t rapid.TB, c *Coder, table row.Table, base, value []byte) (form Form, ok bool) {
	var plain []byte
	simd.Each(func(level simd.Level) {
		coded, levelsForm, levelsOK := c.Append([]byte("before"), table, base, value)
		if level == simd.Plain {
			plain, form, ok = coded, levelsForm, levelsOK
		}
		if levelsOK != ok || levelsForm != form || !bytes.Equal(coded, plain) {
			t.Fatalf("%v gives %v %x, and plain Go %v %x", level, levelsForm, coded, form, plain)
		}
		if !ok {
			return
		}
		decoded := make([]byte, len(value))
		if c.Decode(decoded, table, base, form, coded[len("before"):]); !form.Valid() || !bytes.Equal(decoded, value) {
			t.Fatalf("%v: %x came back as %x, in form %v", level, value, decoded, form)
		}
	})
	return form, ok
}

func TestARowIsCodedExactlyOrNotAtAll(t *testing.T) {
	coder := new(Coder) // shared, so that nothing may linger from row to row
	rapid.Check(t, func(t *rapid.T) {
		table := row.NewTable("items", rapid.SampledFrom(formats).Draw(t, "format"), rapid.IntRange(1, 130).Draw(t, "dimension"))
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		unit := math.Ldexp(1, rapid.SampledFrom([]int{-149, -130, -24, -11, 0, 8, 104, 120}).Draw(t, "unit"))
		size, step := math.Ldexp(1, rapid.IntRange(0, 24).Draw(t, "size")), math.Ldexp(1, rapid.IntRange(-2, 7).Draw(t, "step"))
		var before, after []float32
		for range table.Dimension() {
			units := size * random.NormFloat64()
			before, after = append(before, float32(units*unit)), append(after, float32(math.Round(units+step*random.NormFloat64())*unit+0))
		}
		code(t, coder, table, weight.Pack(nil, table.Format(), before), weight.Pack(nil, table.Format(), after))
		odd := []float32{0, float32(math.Copysign(0, -1)), float32(math.Inf(1)), float32(math.NaN()), math.MaxFloat32, math.SmallestNonzeroFloat32}
		for range 3 {
			at := random.IntN(len(before))
			[][]float32{before, after}[random.IntN(2)][at] = odd[random.IntN(len(odd))]
			code(t, coder, table, weight.Pack(nil, table.Format(), before), weight.Pack(nil, table.Format(), after))
		}
	})
}

func TestARoundedRowTakesThePlanesOfItsLargestStep(t *testing.T) {
	const unit = 0x1p-11
	for _, format := range formats {
		table := row.NewTable("items", format, 40)
		for step, want := range map[float32]uint8{0: 1, -1: 1, 1: 2, -2: 2, 2: 3, 127: 8, -128: 8, 128: 0, -129: 0} {
			before, after := make([]float32, 40), make([]float32, 40)
			before[0], after[0] = 1.25*unit, unit // a base need not be on the grid
			after[39] = step * unit
			form, _ := code(t, new(Coder), table, weight.Pack(nil, format, before), weight.Pack(nil, format, after))
			if form.Planes != want {
				t.Errorf("%v: a step of %v takes %d planes, and should take %d", format, step, form.Planes, want)
			}
		}
	}
}
