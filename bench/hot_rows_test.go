package bench

import (
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larkfeed/freshet/client"
)

// BenchmarkIntakeHotRows has 260 trainers each publish 200 rows once a second. In one case 50 of those are the same for all.
func BenchmarkIntakeHotRows(b *testing.B) {
	const trainers, batchRows, steps = 260, 200, 8
	for name, hotRows := range map[string]int{"apart": 0, "sharing": 50} {
		b.Run(name, func(b *testing.B) {
			c := startCrowd(b)
			c.open(trainers)
			before, began := c.usage(c.Origins).cpuSeconds, time.Now()
			var mu sync.Mutex
			var latencies []time.Duration
			var tasks errgroup.Group
			for i, publisher := range c.publishers {
				tasks.Go(func() error {
					batch := client.Batch{Table: "items", Values: make([]byte, batchRows*intakeRowBytes)}
					for row := range batchRows {
						if row >= hotRows {
							row += i * batchRows
						}
						batch.IDs = append(batch.IDs, uint64(row))
					}
					first := began.Add(rand.N(time.Second))
					for step := range steps {
						due := first.Add(time.Duration(step) * time.Second)
						time.Sleep(time.Until(due))
						if _, err := publisher.Publish(b.Context(), batch); err != nil {
							return err
						}
						mu.Lock()
						latencies = append(latencies, time.Since(due))
						mu.Unlock()
					}
					return nil
				})
			}
			must(b, tasks.Wait())
			slices.Sort(latencies)
			b.ReportMetric(latencies[len(latencies)/2].Seconds()*1e3, "p50-ms")
			b.ReportMetric(latencies[len(latencies)*99/100].Seconds()*1e3, "p99-ms")
			b.ReportMetric((c.usage(c.Origins).cpuSeconds-before)/time.Since(began).Seconds(), "origin-cores")
		})
	}
}
