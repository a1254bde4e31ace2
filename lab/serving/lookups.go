package serving

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/larkfeed/freshet/lab/traffic"
)

// lookupTimeout is when a lookup counts as failed, as elsewhere in the lab.
const lookupTimeout = 2 * time.Second

// latencies are those of some lookups.
type latencies []time.Duration

func (l latencies) quantile(share float64) time.Duration {
	if len(l) == 0 {
		return 0
	}
	slices.Sort(l)
	return l[min(int(share*float64(len(l))), len(l)-1)]
}

func (l latencies) String() string {
	ms := func(share float64) float64 { return 1000 * l.quantile(share).Seconds() }
	return fmt.Sprintf("%6d lookups, p50 %.2f, p99 %.2f, p99.9 %.2f, worst %.2f ms", len(l), ms(0.5), ms(0.99), ms(0.999), ms(1))
}

// timeLookups sends a Poisson stream of lookups for as long as meanwhile runs.
// None waits for another, so a stall counts against all that it delays.
func (b *bench) timeLookups(ctx context.Context, reader traffic.Reader, meanwhile func() error) (latencies, error) {
	var calls errgroup.Group
	running, stop := context.WithCancel(ctx)
	calls.Go(func() error { defer stop(); return meanwhile() })
	var mutex sync.Mutex
	var all latencies
	for due := time.Now(); running.Err() == nil; {
		due = due.Add(time.Duration(rand.ExpFloat64() / b.Lookups * float64(time.Second)))
		sleepUntil(due)
		sent := time.Now()
		calls.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
			defer cancel()
			came, err := b.lookUp(ctx, reader, lookupRows)
			mutex.Lock()
			defer mutex.Unlock()
			all = append(all, came.Sub(sent))
			return err
		})
	}
	err := calls.Wait()
	return all, errors.Join(err, ctx.Err())
}

// sleepUntil sleeps in the kernel. Go's timers round up to a millisecond, and would send lookups in clumps.
func sleepUntil(due time.Time) {
	for left := time.Until(due); left > 0; left = time.Until(due) {
		_, _ = unix.Select(0, nil, nil, nil, new(unix.NsecToTimeval(int64(left)))) // a signal only cuts it short
	}
}
