package origin

import (
	"fmt"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/larkfeed/freshet/client"
)

// BenchmarkEightWriters times a batch of 500 rows, while each writer keeps four on their way. They all write the same 5,000 rows, or each its own.
func BenchmarkEightWriters(b *testing.B) {
	const writers, inFlight, batchRows, rows = 8, 4, 500, 5000
	for _, test := range []struct {
		name     string
		distance int
	}{{"shared", 0}, {"apart", rows}} {
		b.Run(test.name, func(b *testing.B) {
			_, address := startOrigin(b)
			var publishers []*client.Publisher
			for i := range writers {
				publisher, err := client.NewPublisher(b.Context(), []string{address}, fmt.Sprint("writer-", i))
				if err != nil {
					b.Fatal(err)
				}
				defer publisher.Close()
				publishers = append(publishers, publisher)
			}
			b.ResetTimer()
			var begun atomic.Int64
			var callers errgroup.Group
			for caller := range writers * inFlight {
				callers.Go(func() (err error) {
					writer := caller % writers
					for n := int(begun.Add(1)); n <= b.N && err == nil; n = int(begun.Add(1)) {
						_, err = publishers[writer].Publish(b.Context(), items(writer*test.distance+n*batchRows%rows, batchRows))
					}
					return err
				})
			}
			if err := callers.Wait(); err != nil {
				b.Fatal(err)
			}
			b.StopTimer()
		})
	}
}
