package delta

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/zeebo/xxh3"

	"github.com/larkfeed/freshet/internal/feeding/coding/bitstack"
	"github.com/larkfeed/freshet/internal/model/row"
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
				hash.Write(roundTrip(t, table, choice{model{shape, scale}, random.IntN(4) == 0}, base, value))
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
	if grid := table.Width() - gridBytes; table.Format() == row.Int8 && random.IntN(4) > 0 {
		for _, packed := range [][]byte{base, value} {
			binary.LittleEndian.PutUint32(packed[grid:], 0x3b000000+random.Uint32N(1<<16))
			binary.LittleEndian.PutUint32(packed[grid+4:], 0xbe800000+random.Uint32N(1<<16))
		}
	}
	return base, value
}

func roundTrip(t *testing.T, table row.Table, c choice, base, value []byte) (pushed []byte) {
	var stack bitstack.Writer
	var encoder Encoder
	encoder.Start(&stack, table)
	encoder.load(base, value)
	encoder.findMoved()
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
