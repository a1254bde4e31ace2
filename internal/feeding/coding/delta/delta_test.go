package delta

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/zeebo/xxh3"

	"github.com/larkfeed/freshet/internal/feeding/coding/bitstack"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/model/weight"
)

// TestEveryModelWritesTheSameBitsEverywhere pins the wire format. It must pass
// unchanged on every architecture, and with the purego tag. As the rows are
// arbitrary bits, it also shows that the worst of models loses nothing.
func TestEveryModelWritesTheSameBitsEverywhere(t *testing.T) {
	for format, want := range map[row.Format]uint64{
		row.FP32: 0x70313ab948cd7dcf,
		row.FP16: 0x1479c13b9a1040e6,
		row.BF16: 0xca49790968cbc352,
		row.Int8: 0xef73715035294039,
	} {
		table, random, hash := row.NewTable("items", format, 43), rand.New(rand.NewPCG(1, 2)), xxh3.New()
		for scale := range lattices[format].maxScale() + 1 {
			for shape := range shapes {
				base, value := arbitraryRows(random, table)
				hash.Write(roundTrip(t, table, choice{model{shape, scale}, random.IntN(4) == 0}, exact, base, value))
			}
		}
		if got := hash.Sum64(); got != want {
			t.Errorf("%v: the bits hash to %#x, want %#x", format, got, want)
		}
	}
}

// arbitraryRows returns rows whose weights are equal, near or unrelated.
func arbitraryRows(random *rand.Rand, table row.Table) (base, value []byte) {
	for len(base) < table.Width() {
		word := random.Uint32() >> (random.UintN(4) / 3 * random.UintN(32))
		step := int32(random.Uint32()) >> random.UintN(48)
		base, value = binary.LittleEndian.AppendUint32(base, word), binary.LittleEndian.AppendUint32(value, word+uint32(step))
	}
	base, value = base[:table.Width()], value[:table.Width()]
	if trailer := table.Width() - trailerBytes; table.Format() == row.Int8 && random.IntN(4) > 0 {
		for _, packed := range [][]byte{base, value} {
			binary.LittleEndian.PutUint32(packed[trailer:], 0x3b000000+random.Uint32N(1<<16))
			binary.LittleEndian.PutUint32(packed[trailer+4:], 0xbe800000+random.Uint32N(1<<16))
		}
	}
	return base, value
}

func roundTrip(t *testing.T, table row.Table, c choice, g grid, base, value []byte) (pushed []byte) {
	var stack bitstack.Writer
	var encoder Encoder
	encoder.Start(&stack, table)
	encoder.startRow()
	encoder.load(base, value)
	if g != exact {
		encoder.moveToGrid(encoder.lattice.(*floats), g, base)
	}
	encoder.findStill()
	encoder.gatherMoved()
	encoder.pushWeights(c)
	encoder.describe(c, base, value)
	encoder.Finish()
	pushed = stack.Finish(nil)

	var decoder Decoder
	reader, got := bitstack.NewReader(pushed), make([]byte, len(value))
	decoder.Start(&reader, table, 1, 1)
	if decoder.Pop(got, base); !slices.Equal(got, value) || reader.Height != 0 {
		t.Fatalf("%v, %+v, base %x:\n got %x\nwant %x", table, c, base, got, value)
	}
	return pushed
}

// TestEveryGridWritesTheSameBitsEverywhere pins the wire format of rounded rows in the same way.
// Each value is on the grid and its base is arbitrary, so it also pins how a base is rounded and its grid found.
func TestEveryGridWritesTheSameBitsEverywhere(t *testing.T) {
	for format, want := range map[row.Format]uint64{
		row.FP32: 0xede0b6eef4cdf4ff,
		row.FP16: 0x005454a3d38d9fb6,
		row.BF16: 0xe26b47750a19c58e,
	} {
		f, table := lattices[format].(*floats), row.NewTable("items", format, 43)
		random, hash := rand.New(rand.NewPCG(1, 2)), xxh3.New()
		for g := range f.maxGrid() + 1 {
			for range 20 {
				base, value := arbitraryRows(random, table)
				clearBelow(f, value, g)
				if random.IntN(2) == 0 {
					clearBelow(f, base, min(g+grid(random.IntN(2)), f.maxGrid()))
				}
				m := model{shape(random.IntN(int(shapes))), scale(random.IntN(int(f.maxScale()) + 1))}
				hash.Write(roundTrip(t, table, choice{m, random.IntN(4) == 0}, g, base, value))
			}
		}
		if got := hash.Sum64(); got != want {
			t.Errorf("%v: the bits hash to %#x, want %#x", format, got, want)
		}
	}
}

// clearBelow moves each weight of a row towards zero, onto a grid.
func clearBelow(f *floats, packed []byte, g grid) {
	words, r := make([]uint32, len(packed)/f.format.WeightBytes()), f.gridRuler(g)
	f.widen(words, packed)
	for i, word := range words {
		magnitude, spacing := r.unpack(word)
		if below := r.shift - min(r.shift, spacing); below > f.mantissaBits || magnitude>>below == 0 {
			words[i] = 0
		} else {
			words[i] = word >> below << below
		}
	}
	f.narrow(packed, words)
}

// TestEveryHalfWordOnEveryGrid compares the bit arithmetic with plain numbers, in both the assembly and the Go.
func TestEveryHalfWordOnEveryGrid(t *testing.T) {
	f := lattices[row.FP16].(*floats)
	const infinity = 0x7c00
	for g := grid(1); g < 30; g++ {
		unit := math.Ldexp(1, int(g)-24)
		for word := range uint32(1 << 16) {
			if word&infinity == infinity {
				continue
			}
			exactly := float64(weight.FromFP16(uint16(word)))
			nearest := math.Round(exactly/unit) * unit
			words := slices.Repeat([]uint32{word}, 9)
			onGrid := nearest == exactly && word != 0x8000
			if vector, plain := f.coarsestGrid(words[:8]), f.coarsestGrid(words[8:]); vector != plain || plain >= g != onGrid {
				t.Fatalf("%#x is on grids %d and %d, but on grid %d: %v", word, vector, plain, g, onGrid)
			}
			f.contract(words, g)
			f.expand(words, g)
			if got := float64(weight.FromFP16(uint16(words[0]))); got != nearest || words[0] != words[8] || words[0] == 0x8000 {
				t.Fatalf("%#x on grid %d became %#x, want %g", word, g, words, nearest)
			}
		}
	}
}
