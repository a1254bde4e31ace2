package coding

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/coding/simd"
	"github.com/larkfeed/freshet/internal/model/row"
)

var surveyCases = []struct {
	name      string
	format    row.Format
	dimension int
	blockRows int
	steps     stepper
	grids     gridPicker
}{
	{"exact", row.FP16, 128, 50, mixedSteps, nil},
	{"2^-9", row.FP16, 128, 50, referenceSteps, steady(-9)},
	{"2^-11", row.FP16, 128, 50, referenceSteps, steady(-11)},
	{"2^-7", row.FP16, 128, 50, referenceSteps, steady(-7)},
	{"drifting", row.FP16, 128, 50, referenceSteps, drifting},
	{"heavy", row.FP16, 128, 50, heavySteps, nil},
	{"heavy-2^-11", row.FP16, 128, 50, heavySteps, steady(-11)},
	{"sparse", row.FP16, 128, 50, sparseSteps, nil},
	{"sparse-2^-11", row.FP16, 128, 50, sparseSteps, steady(-11)},
	{"2^-11", row.FP16, 128, 1, referenceSteps, steady(-11)},
	{"2^-11", row.FP16, 128, 5, referenceSteps, steady(-11)},
	{"2^-11", row.FP16, 128, 20, referenceSteps, steady(-11)},
	{"2^-11", row.FP16, 128, 1000, referenceSteps, steady(-11)},
	{"exact", row.FP16, 128, 1000, mixedSteps, nil},
	{"exact", row.FP16, 16, 50, mixedSteps, nil},
	{"2^-11", row.FP16, 16, 50, referenceSteps, steady(-11)},
	{"2^-11", row.FP16, 101, 50, referenceSteps, steady(-11)},
	{"exact", row.FP16, 1024, 50, mixedSteps, nil},
	{"2^-11", row.FP16, 1024, 50, referenceSteps, steady(-11)},
	{"exact", row.BF16, 128, 50, mixedSteps, nil},
	{"2^-11", row.BF16, 128, 50, referenceSteps, steady(-11)},
	{"exact", row.FP32, 128, 50, mixedSteps, nil},
	{"2^-11", row.FP32, 128, 50, referenceSteps, steady(-11)},
	{"exact", row.Int8, 128, 50, mixedSteps, nil},
}

// BenchmarkSurvey codes whole blocks of many formats, widths and sizes, with each set of instructions.
// It reports the fastest pass, which a busy machine disturbs least.
func BenchmarkSurvey(b *testing.B) {
	const rows = 2000
	for _, c := range surveyCases {
		b.Run(fmt.Sprintf("%vx%d,%s,%drows", c.format, c.dimension, c.name, c.blockRows), func(b *testing.B) {
			updates := synthetic(rows, c.dimension, c.steps)
			if c.grids != nil {
				updates = onGrids(updates, c.grids)
			}
			s := newSample(c.format, updates)
			simd.Each(func(level simd.Level) {
				b.Run(level.String(), func(b *testing.B) { survey(b, s, c.blockRows) })
			})
		})
	}
}

func survey(b *testing.B, s sample, blockRows int) {
	encoder, decoder, bases := new(Encoder), new(Decoder), &replay{held: s.held}
	chunks := slices.Collect(slices.Chunk(s.changes, blockRows))
	blocks := make([][]byte, len(chunks))
	encoding, decoding := time.Duration(math.MaxInt64), time.Duration(math.MaxInt64)
	for b.Loop() {
		start := time.Now()
		for i, changes := range chunks {
			blocks[i] = encoder.Append(blocks[i][:0], s.table, changes)
		}
		encoding = min(encoding, time.Since(start))
		start, bases.next = time.Now(), 0
		for _, block := range blocks {
			if _, err := decoder.Decode(block, s.table, bases); err != nil {
				b.Fatal(err)
			}
		}
		decoding = min(decoding, time.Since(start))
	}
	rows := float64(len(s.changes))
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(len(slices.Concat(blocks...)))/rows, "bytes/row")
	b.ReportMetric(float64(encoding)/rows, "encode-ns/row")
	b.ReportMetric(float64(decoding)/rows, "decode-ns/row")
}
