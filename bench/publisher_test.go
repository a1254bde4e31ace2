package bench

import (
	"math/rand/v2"
	"runtime"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larkfeed/freshet/client"
)

// BenchmarkIntakeClient measures the Go publisher itself. 32 trainers each publish 1,800 rows of true weights once a second.
func BenchmarkIntakeClient(b *testing.B) {
	const trainers, batchRows, seconds = 32, 1800, 10
	c := startCrowd(b)
	c.open(trainers)
	weights := make([]float32, batchRows*intakeRowBytes/2)
	for i := range weights {
		weights[i] = rand.Float32()
	}
	cpuBefore, bytesBefore, objectsBefore := ownUsage(b)
	var tasks errgroup.Group
	for i, publisher := range c.publishers {
		tasks.Go(func() error {
			batch := client.Batch{Table: "items", Weights: weights}
			for row := range batchRows {
				batch.IDs = append(batch.IDs, uint64(i*batchRows+row))
			}
			began := time.Now().Add(time.Duration(i) * time.Second / trainers)
			for step := range time.Duration(seconds) {
				time.Sleep(time.Until(began.Add(step * time.Second)))
				if _, err := publisher.Publish(b.Context(), batch); err != nil {
					return err
				}
			}
			return nil
		})
	}
	must(b, tasks.Wait())
	cpu, bytes, objects := ownUsage(b)
	const rows = trainers * batchRows * seconds
	b.ReportMetric(float64((cpu-cpuBefore).Microseconds())/rows, "client-µs/row")
	b.ReportMetric(float64(bytes-bytesBefore)/rows, "client-B/row")
	b.ReportMetric(float64(objects-objectsBefore)/rows, "client-allocs/row")
}

func ownUsage(b *testing.B) (cpu time.Duration, bytes, objects uint64) {
	var usage syscall.Rusage
	must(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), memory.TotalAlloc, memory.Mallocs
}
