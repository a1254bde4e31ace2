package origin

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/publishing/fitness"
	"github.com/larkfeed/freshet/internal/publishing/group"
)

// BenchmarkHandOver has a node shed its groups and take them back, and reports the slowest publish of each move.
func BenchmarkHandOver(b *testing.B) {
	opened := make(chan *origin, 3)
	publisher, _ := startWatchedOrigin(b, func(o *origin) { opened <- o })
	o := <-opened
	var mu sync.Mutex
	var slowest []time.Duration
	var publishes sync.WaitGroup
	publishUntil := func(isDone func() bool) {
		for ; !isDone(); time.Sleep(10 * time.Millisecond) {
			began := time.Now()
			receipt, err := publisher.Submit(b.Context(), items(0, 100))
			if err != nil {
				b.Fatal(err)
			}
			publishes.Go(func() {
				if _, err := receipt.Wait(); err != nil {
					b.Error(err)
				}
				mu.Lock()
				defer mu.Unlock()
				slowest[len(slowest)-1] = max(slowest[len(slowest)-1], time.Since(began))
			})
		}
		publishes.Wait()
	}
	leads := func() bool { return len(*o.terms.Load()) > 0 }
	for b.Loop() {
		time.Sleep(3 * time.Second) // a new leader does not hand over
		slowest = append(slowest, 0)
		publishUntil(func() bool {
			o.groups.Do(func(node *group.Node, now time.Duration) {
				node.SetFitness(&fitness.Report{Yielding: true})
				node.HurryFitness(now)
			})
			return !leads()
		})
		slowest = append(slowest, 0)
		publishUntil(leads)
	}
	slices.Sort(slowest)
	b.ReportMetric(float64(slowest[len(slowest)/2].Milliseconds()), "median-stall-ms")
	b.ReportMetric(float64(slowest[len(slowest)-1].Milliseconds()), "longest-stall-ms")
}
