package ledger

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/model/weight"
	"github.com/larkfeed/freshet/internal/publishing/batch"
	"github.com/larkfeed/freshet/internal/publishing/entry"
	"github.com/larkfeed/freshet/internal/publishing/guard"
)

func TestARetryQueryKnowsWhatWasPublishedAndChangesNothing(t *testing.T) {
	f := newFixture(t)
	f.apply(stamp(5, 0), 0, nil)
	first := f.apply(stamp(5, 1), 1, nil)
	for name, query := range map[string]struct {
		stamp   entry.Stamp
		value   byte
		version uint64
		err     error
	}{
		"a retry":                    {stamp(5, 1), 1, first, nil},
		"other rows under its stamp": {stamp(5, 1), 2, 0, nil},
		"the next publish":           {entry.Stamp{Writer: "trainer", Epoch: 5, Sequence: 2, After: 1}, 1, 0, nil},
		"one that overtook it":       {entry.Stamp{Writer: "trainer", Epoch: 5, Sequence: 3, After: 2}, 1, 0, ErrEarly},
		"a replaced trainer":         {stamp(4, 1), 1, 0, ErrFenced},
		"an epoch that is not open":  {stamp(6, 1), 1, 0, nil},
	} {
		version, err := f.Apply(0, entry.RetryQuery(f.entry(query.stamp, query.value)))
		if version != query.version || !errors.Is(err, query.err) {
			t.Errorf("%s: got %d and %v, want %d and %v", name, version, err, query.version, query.err)
		}
	}
	if next := f.apply(stamp(5, 2), 2, nil); next != first+1 {
		t.Errorf("version %d follows %d", next, first)
	}
}

// BenchmarkGuards gives the leader's time for each row, in requests of 1,024 rows drawn from a table of 512 MB.
func BenchmarkGuards(b *testing.B) {
	const model, rows = 2 << 20, 1024
	f := newFixture(b)
	request := batch.Batch{Table: row.NewTable("items", row.FP16, 128), IDs: make([]uint64, rows)}
	request.Values = weight.Pack(nil, row.FP16, slices.Repeat([]float32{0.1}, 128*rows))
	startAt := func(first int) {
		for i := range request.IDs {
			request.IDs[i] = uint64(first + i*(model/rows))
		}
	}
	for first := 0; first < model; first += rows {
		for i := range request.IDs {
			request.IDs[i] = uint64(first + i)
		}
		f.expectUnchanged(f.entryOf(entry.Stamp{}, request), nil)
	}
	var watch guard.ScaleWatch
	for name, check := range map[string]func(){
		"scale":    func() { watch.Observe(0, request, f.View().Values) },
		"max_norm": func() { guard.Limits{MaxNorm: 10}.Check(request, f.View().Values) },
		"max_move": func() { guard.Limits{MaxMove: 10}.Check(request, f.View().Values) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				startAt(rand.IntN(model / rows))
				check()
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*rows), "ns/row")
		})
	}
}
