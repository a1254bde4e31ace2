package coding

import (
	"errors"
	"os"
	"slices"
	"testing"

	"github.com/larkfeed/freshet/internal/feeding/coding/simd"
	"github.com/larkfeed/freshet/internal/model/row"
)

// localSample has rounded changes, and a row of each other kind: one without a base, a tombstone, and one that is unchanged.
func localSample(format row.Format, dimension int) sample {
	s := newSample(format, onGrids(synthetic(40, dimension, gaussianSteps(0.01)), changing(0x1p-10, 0x1p-9)))
	s.changes[0].Base, s.changes[1].Value, s.changes[2].Value = nil, nil, s.changes[2].Base
	return s
}

// localForm returns what a relay makes of a sample's block.
func localForm(t testing.TB, s sample) []byte {
	relay := &Decoder{MakeLocal: true}
	if _, err := relay.Decode((&Encoder{Compress: true}).Append(nil, s.table, s.changes), s.table, s.held); err != nil {
		t.Fatal(err)
	}
	return relay.LocalForm()
}

// receiver is a Receiver that holds a sample's bases.
type receiver struct {
	held
	ignores func(row.Key, row.Version) bool
}

func (r *receiver) Values(values [][]byte, keys []row.Key) {
	for i, key := range keys {
		base, _ := r.only(key, key)
		values[i] = base.Value
	}
}

func (r *receiver) Ignores(key row.Key, version row.Version) bool {
	return r.ignores != nil && r.ignores(key, version)
}

func TestTheLocalFormHasTheSameRowsAtEveryLevel(t *testing.T) {
	for _, format := range []row.Format{row.FP16, row.BF16, row.FP32} {
		for _, dimension := range []int{128, 150, 1001} {
			s := localSample(format, dimension)
			want, host := localForm(t, s), &Decoder{MakeLocal: true}
			simd.Each(func(level simd.Level) {
				block := localForm(t, s)
				if rows, err := host.Decode(block, s.table, &receiver{held: s.held}); err != nil || !same(rows, s.changes) || !slices.Equal(block, want) {
					t.Errorf("%v, %v: %d bytes, of which plain Go makes %d, and %v", s.table, level, len(block), len(want), err)
				}
				if host.LocalForm() != nil {
					t.Errorf("%v: a block in the local form was coded again", s.table)
				}
			})
		}
	}
}

func TestEachOfABlocksTwoFormsDecodesByItself(t *testing.T) {
	s, encoder := localSample(row.FP16, 128), &Encoder{Compress: true}
	both := slices.Concat(encoder.Append(nil, s.table, s.changes), localForm(t, s))
	link, local := Forms(both)
	for name, block := range map[string][]byte{"both": both, "link": link, "local": local} {
		decoder := new(Decoder)
		if rows, err := decoder.Decode(block, s.table, &receiver{held: s.held}); err != nil || !same(rows, s.changes) || decoder.UpperSum() != encoder.UpperSum() {
			t.Errorf("%s: got %d rows, the upper sum %x, and %v", name, len(rows), decoder.UpperSum(), err)
		}
	}
}

// Relays keep such blocks in their folders, so this one must decode in every later version.
func TestAStoredBlockInTheLocalFormStillDecodes(t *testing.T) {
	block, err := os.ReadFile("testdata/local-block")
	if err != nil {
		t.Fatal(err)
	}
	s := localSample(row.FP16, 128)
	if rows, err := new(Decoder).Decode(block, s.table, &receiver{held: s.held}); err != nil || !same(rows, s.changes) {
		t.Errorf("got %d rows and %v", len(rows), err)
	}
}

func TestABlockKeepsTheLinksCodeUnlessARelayCanAffordItsLocalForm(t *testing.T) {
	const rowsPerSecond, hosts, mostBitsPerSecond = 960e3, 19, 16e9
	made := 0
	for exponent := -16; exponent <= -7; exponent++ {
		s := newSample(row.FP16, onGrids(synthetic(200, 128, referenceSteps), steady(exponent)))
		block := localForm(t, s)
		if sent := float64(8*len(block)) / 200 * rowsPerSecond * hosts; sent > mostBitsPerSecond {
			t.Errorf("on a grid of 2^%d, a relay would send %.3g bits a second", exponent, sent)
		}
		if block != nil {
			made++
		}
	}
	if made == 0 {
		t.Error("no block was given its local form")
	}
}

func TestNoFlippedBitOfALocalBlockGivesAWrongRowOrLosesOne(t *testing.T) {
	s := localSample(row.FP16, 128)
	block := localForm(t, s)
	// This receiver ignores every row that the block does not have.
	host := &receiver{held: s.held, ignores: func(key row.Key, version row.Version) bool {
		return !slices.ContainsFunc(s.changes, func(c Change) bool { return c.Key == key && c.Version == version })
	}}
	decoder := new(Decoder)
	for bit := range 8 * len(block) {
		block[bit/8] ^= 1 << (bit % 8)
		if _, err := decoder.Decode(block, s.table, host); err == nil {
			t.Fatalf("bit %d of %d went unnoticed", bit, 8*len(block))
		}
		block[bit/8] ^= 1 << (bit % 8)
	}
	for length := range len(block) {
		if _, err := decoder.Decode(block[length+1:], s.table, host); err == nil {
			t.Fatalf("the loss of %d bytes went unnoticed", length+1)
		}
	}
}

func TestALocalBlocksRowNeedsItsBaseUnlessItIsIgnored(t *testing.T) {
	for name, spoil := range map[string]func(base *row.Row){
		"missing":       func(base *row.Row) { base.Key++ },
		"another value": func(base *row.Row) { base.Value = make([]byte, len(base.Value)) },
	} {
		s := localSample(row.FP16, 128)
		block, spoiled := localForm(t, s), &s.changes[7]
		spoil(&s.held[slices.IndexFunc(s.held, func(r row.Row) bool { return r.Key == spoiled.Key })])
		host := &receiver{held: s.held}
		if _, err := new(Decoder).Decode(block, s.table, host); !errors.Is(err, ErrBase) {
			t.Errorf("%s: got %v", name, err)
		}
		host.ignores = func(key row.Key, version row.Version) bool { return key == spoiled.Key && version == spoiled.Version }
		rows, err := new(Decoder).Decode(block, s.table, host)
		if spoiled.Row = (row.Row{Key: spoiled.Key}); err != nil || !same(rows, s.changes) {
			t.Errorf("%s, and ignored: got %d rows and %v", name, len(rows), err)
		}
	}
}
