package coding

import (
	"bytes"
	"slices"
	"testing"

	"github.com/larkfeed/freshet/internal/feeding/coding/simd"
	"github.com/larkfeed/freshet/internal/model/row"
)

// fuzzSamples has exact and rounded rows of every format, with and without lanes that are all in use.
// In the wider samples all rows have one base, so that anyKey decodes them whole.
func fuzzSamples() (samples []sample) {
	for _, dimension := range []int{21, 83} {
		exact := slices.Concat(synthetic(2, dimension, mixedSteps), synthetic(2, dimension, sparseSteps), synthetic(2, dimension, heavySteps))
		rounded := onGrids(slices.Concat(exact, synthetic(6, dimension, mixedSteps)), drifting)
		for _, format := range formats {
			for _, updates := range [][]update{exact, rounded} {
				s := newSample(format, updates)
				for i := 0; i < len(s.changes) && dimension > 21; i++ {
					s.changes[i].Base, s.changes[i].Prefix = s.changes[2].Base, 0
				}
				s.changes[0].Base, s.changes[1].Prefix = nil, 0
				samples = append(samples, s)
			}
		}
	}
	return samples
}

func FuzzDecode(f *testing.F) {
	samples := fuzzSamples()
	for i, s := range samples {
		f.Add(uint8(i), (&Encoder{Compress: true}).Append(nil, s.table, s.changes))
	}
	local := localSample(row.FP16, 128)
	f.Add(uint8(len(samples)), localForm(f, local))
	samples = append(samples, local)
	decoder := new(Decoder)
	f.Fuzz(func(t *testing.T, which uint8, block []byte) {
		s := samples[int(which)%len(samples)]
		decodeAnything(t, decoder, block, s.table, s.changes[2].Base)
	})
}

// decodeAnything checks that every level gives the same verdict on some bytes, and leaves them as they were.
func decodeAnything(t *testing.T, decoder *Decoder, block []byte, table row.Table, base []byte) {
	original := slices.Clone(block)
	var verdict error
	simd.Each(func(level simd.Level) {
		rows, err := decoder.Decode(block, table, anyKey(base))
		if level == simd.Plain {
			verdict = err
		}
		if err != verdict {
			t.Fatalf("%v says %v, and plain Go %v", level, err, verdict)
		}
		if !bytes.Equal(block, original) {
			t.Fatalf("%v wrote to the block", level)
		}
		if decoder.stack.Height > 8*len(decoder.stack.Bytes) {
			t.Fatalf("%v rose above the stack, and so may have read beyond its margin", level)
		}
		for _, r := range rows {
			if !r.Deleted() && len(r.Value) != table.Width() {
				t.Fatalf("%v: row of %d bytes", level, len(r.Value))
			}
		}
	})
}

// anyKey has a base for every key, which lets a fuzzer reach the values.
type anyKey []byte

func (value anyKey) Values(values [][]byte, _ []row.Key) {
	for i := range values {
		values[i] = value
	}
}

func (anyKey) Ignores(row.Key, row.Version) bool { return true }

func (value anyKey) Find(rows []row.Row, firsts, _ []row.Key) bool {
	for i := range rows {
		rows[i] = row.Row{Key: firsts[i], Value: value}
	}
	return true
}
