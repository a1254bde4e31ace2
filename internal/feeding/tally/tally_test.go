package tally

import (
	"math"
	"math/rand/v2"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/row"
)

func TestThinningKeepsExpectedCounts(t *testing.T) {
	const rounds, coldRows, hotReads, limit = 50, 20_000, 5_000, 500
	table := row.NewTable("items", row.FP16, 8)
	sampler, tally := NewSampler(1), New(1)
	tally.SetLimit(limit)
	random, whole := rand.New(rand.NewPCG(1, 1)), func(row.Table) int { return 64 }
	var hot, cold float64
	for range rounds {
		for id := range uint64(coldRows) {
			sampler.Observe(table, table.Key(id+1), random.Uint64())
			if id < hotReads {
				sampler.Observe(table, table.Key(0), random.Uint64())
			}
		}
		for _, report := range sampler.Report(4*limit, whole) {
			for keys, count := range Counts(report) {
				tally.Add(table, row.Key(keys.Prefix), count)
			}
		}
		for _, report := range tally.Report(whole) {
			if len(report.Counts) > limit {
				t.Fatalf("a report of %d rows", len(report.Counts))
			}
			for keys, count := range Counts(report) {
				if row.Key(keys.Prefix) == table.Key(0) {
					hot += float64(count) / rounds
				} else {
					cold += float64(count) / rounds
				}
			}
		}
	}
	if math.Abs(hot/hotReads-1) > 0.05 || math.Abs(cold/coldRows-1) > 0.05 {
		t.Errorf("counted %.0f of %d reads of the hot row, and %.0f of %d others", hot, hotReads, cold, coldRows)
	}
}

func FuzzCounts(f *testing.F) {
	seed, _ := proto.Marshal(&wire.Reads{Bits: 12, PrefixGaps: []uint64{5, 9}, Counts: []uint32{1, 300}})
	f.Add(seed)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var report wire.Reads
		if proto.Unmarshal(encoded, &report) != nil {
			return
		}
		for keys, count := range Counts(&report) {
			if first, last := keys.Keys(); first > last || count < 0 {
				t.Errorf("%v lookups of keys %x to %x", count, first, last)
			}
		}
	})
}
