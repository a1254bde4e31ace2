package traffic

import (
	"context"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/lab/process"
	"github.com/larkfeed/freshet/lab/workload"
)

// echo is a system that costs next to nothing. It acknowledges rows at once, and keeps only those that are judged.
// Their answers are true. Those for other rows are never looked at.
type echo struct {
	judged  client.Part
	version atomic.Uint64
	rows    sync.Map // has an Answer for each id
}

var items = client.Table{Name: "items", Format: client.FP16, Dimension: 128}

func (e *echo) PublishWeights(_ context.Context, b Batch, rounded func(Rounded)) ([]uint64, error) {
	values, versions := make([][]byte, len(b.Changes)), make([]uint64, len(b.Changes))
	version, anyValue := e.version.Add(1), make([]byte, items.Width())
	for i, change := range b.Changes {
		values[i], versions[i] = anyValue, version
		if e.judged.Holds(items, change.ID) {
			values[i] = client.Encode(nil, items.Format, change.Weights)
			e.rows.Store(change.ID, Answer{ID: change.ID, Version: version, Value: values[i], Host: "echo"})
		}
	}
	rounded(Rounded{Values: values})
	return versions, nil
}

func (e *echo) Lookup(_ context.Context, _ string, ids []uint64) ([]Answer, error) {
	answers := make([]Answer, len(ids))
	for i, id := range ids {
		if e.judged.Holds(items, id) {
			answer, _ := e.rows.Load(id)
			answers[i] = answer.(Answer)
		}
	}
	return answers, nil
}

// BenchmarkSchedule plays the traffic of two scenarios in real time, against an echo. So it finds what the lab's
// own work costs, without Freshet's clients, and whether the lab keeps its schedule. Run it with -benchtime 1x.
func BenchmarkSchedule(b *testing.B) {
	const length = 8 * time.Second
	defer debug.SetGCPercent(debug.SetGCPercent(20))
	for _, test := range []struct {
		name, workload string
		regions        []string
		options        Options
	}{
		{"cost", "reference", []string{"a", "b", "c", "d"}, Options{Speed: 28, ReadRate: 100_000 / 28}},
		{"crowd", "no-skew", []string{"a"}, Options{Speed: 170, ReadRate: 10_000 / 170, Trainers: 1024, PublishEvery: 170 * time.Second}},
	} {
		b.Run(test.name, func(b *testing.B) {
			options, system := test.options, new(echo)
			options.Size, options.JudgeOneIn, options.Bound = 2e9, 64, time.Hour
			options.Connect = func(context.Context, string) (Client, error) { return system, nil }
			system.judged = options.judgedPart()
			must := func(err error) {
				if err != nil {
					b.Fatal(err)
				}
			}
			var err error
			options.Workload, err = workload.Load(test.workload)
			must(err)
			t, err := New(options)
			must(err)
			must(t.Load(b.Context()))
			for _, region := range test.regions {
				t.AddRegion(region, system)
			}
			before := process.OwnCPU()
			must(t.Run(b.Context(), time.Now(), time.Duration(options.Speed)*length))
			must(drain(b.Context(), t.outboxes...))
			used, result := process.OwnCPU()-before, t.Result()
			if result.ViolationCount() > 0 {
				b.Fatal(result.Violations)
			}
			b.ReportMetric(float64(result.RowsPublished)/length.Seconds(), "rows/s")
			b.ReportMetric(float64(used.Microseconds())/float64(result.RowsPublished), "cpu-µs/row")
			b.ReportMetric(max(result.TrainerLag, result.ReaderLag).Seconds(), "lag-s")
		})
	}
}
