package traffic

import (
	"context"
	"fmt"
	"runtime/debug"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/lab/process"
	"github.com/larkfeed/freshet/lab/workload"
)

func newReference(t testing.TB, options Options) *Traffic {
	t.Helper()
	reference, err := workload.Load("reference")
	if err != nil {
		t.Fatal(err)
	}
	options.Workload, options.Speed = reference, 1
	traffic, err := New(options)
	if err != nil {
		t.Fatal(err)
	}
	return traffic
}

// sink rounds rows to fp16, and acknowledges them at once.
type sink struct{ version atomic.Uint64 }

func (s *sink) PublishWeights(_ context.Context, b Batch, rounded func(Rounded)) ([]uint64, error) {
	values := make([][]byte, len(b.Changes))
	packed := make([]byte, 0, 256*len(b.Changes))
	for i, change := range b.Changes {
		packed = client.Encode(packed, client.FP16, change.Weights)
		values[i] = packed[256*i:]
	}
	rounded(Rounded{Values: values})
	return slices.Repeat([]uint64{s.version.Add(1)}, len(values)), nil
}

// BenchmarkTrainer finds the most that the lab can publish of a 2 GB model, with no server to wait for.
func BenchmarkTrainer(b *testing.B) {
	defer debug.SetGCPercent(debug.SetGCPercent(20))
	for _, oneIn := range []int{1, 64} {
		b.Run(fmt.Sprint("judge-one-in-", oneIn), func(b *testing.B) {
			connect := func(context.Context, string) (Client, error) { return new(sink), nil }
			t := newReference(b, Options{Size: 2e9, JudgeOneIn: oneIn, Connect: connect})
			if err := t.Load(b.Context()); err != nil {
				b.Fatal(err)
			}
			before := process.OwnCPU()
			for b.Loop() {
				t.outboxes[0].handOver(t.model.Train, time.Second)
				t.outboxes[0].dispatch(b.Context())
			}
			if err := drain(b.Context(), t.outboxes...); err != nil {
				b.Fatal(err)
			}
			rows := float64(t.Result().RowsPublished)
			b.ReportMetric(rows/b.Elapsed().Seconds(), "rows/s")
			b.ReportMetric(float64((process.OwnCPU()-before).Microseconds())/rows, "cpu-µs/row")
		})
	}
}
