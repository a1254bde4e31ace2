package coding

import (
	"fmt"
	"slices"
	"testing"

	"github.com/larkfeed/freshet/internal/model/row"
)

type workload struct {
	name    string
	updates []update
}

func workloads(t testing.TB) []workload {
	all := []workload{
		{"mixed", synthetic(2000, 128, mixedSteps)},
		{"heavy", synthetic(2000, 128, heavySteps)},
		{"sparse", synthetic(2000, 128, sparseSteps)},
	}
	for _, step := range []float64{0.001, 0.01, 0.03, 0.1, 0.3} {
		all = append(all, workload{fmt.Sprint("gaussian-", step), synthetic(2000, 128, gaussianSteps(step))})
	}
	for _, exponent := range []int{-9, -11} {
		all = append(all, workload{fmt.Sprint("rounded-2^", exponent), onGrids(synthetic(2000, 128, referenceSteps), steady(exponent))})
	}
	if *ratings != "" {
		events := readRatings(t)
		all = append(all, workload{"adagrad-0.005", adagrad(events, 0.005, 64)}, workload{"adagrad-0.05", adagrad(events, 0.05, 64)})
	}
	return all
}

// BenchmarkBlocks counts the bytes of rows as they are served. Its bytes/row
// includes keys, versions and each block's overhead.
func BenchmarkBlocks(b *testing.B) {
	all := workloads(b)
	for _, format := range formats {
		for _, w := range all {
			b.Run(format.String()+"/"+w.name, func(b *testing.B) { benchmark(b, newSample(format, w.updates), false) })
		}
		cold := newSample(format, all[0].updates).withoutBases()
		b.Run(format.String()+"/raw", func(b *testing.B) { benchmark(b, cold, false) })
		b.Run(format.String()+"/compressed", func(b *testing.B) { benchmark(b, cold, true) })
	}
}

func benchmark(b *testing.B, s sample, compress bool) {
	encoder, decoder := &Encoder{Compress: compress}, new(Decoder)
	blocks, perRow := s.blocks(encoder)
	b.Run("encode", func(b *testing.B) {
		b.SetBytes(int64(len(s.changes) * s.table.Width()))
		var block []byte
		for b.Loop() {
			for changes := range slices.Chunk(s.changes, blockRows) {
				block = encoder.Append(block[:0], s.table, changes)
			}
		}
		b.ReportMetric(perRow, "bytes/row")
	})
	b.Run("decode", func(b *testing.B) {
		b.SetBytes(int64(len(s.changes) * s.table.Width()))
		bases := &replay{held: s.held}
		for b.Loop() {
			bases.next = 0
			for _, block := range blocks {
				if _, err := decoder.Decode(block, s.table, bases); err != nil {
					b.Fatal(err)
				}
			}
		}
	})
}

// replay repeats its first answers, which leaves the search for bases out of the time.
type replay struct {
	held
	answers []row.Row
	next    int
}

func (r *replay) Find(rows []row.Row, firsts, lasts []row.Key) bool {
	if r.next == len(r.answers) {
		r.held.Find(rows, firsts, lasts)
		r.answers = append(r.answers, rows...)
	}
	r.next += copy(rows, r.answers[r.next:])
	return true
}

func BenchmarkMeasure(b *testing.B) {
	for _, format := range []row.Format{row.FP16, row.Int8} {
		s := newSample(format, synthetic(1, 128, mixedSteps))
		b.Run(format.String(), func(b *testing.B) { benchmarkMeasure(b, s) })
	}
	rounded := newSample(row.FP16, onGrids(synthetic(1, 128, mixedSteps), steady(-10)))
	b.Run("rounded", func(b *testing.B) { benchmarkMeasure(b, rounded) })
}

func benchmarkMeasure(b *testing.B, s sample) {
	b.ReportAllocs()
	for b.Loop() {
		Measure(s.table, s.changes[0].Base, s.changes[0].Value)
	}
}
