package intake

// The intake's part in keeping late requests off the rows that a writer has read and left alone; see overtaking/barriers.go.

import (
	"context"
	"sync"
	"time"

	"github.com/larkfeed/freshet/internal/machine/clock"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/publishing/overtaking"
)

// deferredPause is how often a barrier that was deferred is asked for again.
const deferredPause = 5 * time.Millisecond

// AwaitStragglers must come before a read of a table in a group that the node leads. Once it has returned,
// each request from before the last opening has been applied, or will be refused.
func (s *Service) AwaitStragglers(ctx context.Context, number int, table row.Table) error {
	return s.awaitBarrier(ctx, number, table, (*overtaking.Judge).BeginRead)
}

// BeginComparison is AwaitStragglers for each request that has been sent until now.
func (s *Service) BeginComparison(ctx context.Context, number int, table row.Table) error {
	return s.awaitBarrier(ctx, number, table, (*overtaking.Judge).Compare)
}

func (s *Service) awaitBarrier(ctx context.Context, number int, table row.Table, raise func(*overtaking.Judge, time.Duration, row.Table) overtaking.Barrier) error {
	var drained chan struct{}
	for {
		barrier := overtaking.Standing
		s.withTenure(number, func(in *tenure) {
			if barrier = raise(in.judge, clock.Now(), table); barrier == overtaking.Raised {
				in.drain()
			}
			drained = in.drained
		})
		if barrier != overtaking.Deferred {
			break
		}
		if !clock.Sleep(ctx, deferredPause) {
			return ctx.Err()
		}
	}
	if drained == nil {
		return nil
	}
	select {
	case <-drained:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// drain has drained wait for all the requests that have been judged so far. It logs nothing, so a group with a full disk can still be read.
func (in *tenure) drain() {
	judged, earlier, drained := in.judged, in.drained, make(chan struct{})
	in.judged, in.drained = new(sync.WaitGroup), drained
	go func() {
		defer close(drained)
		judged.Wait()
		if earlier != nil {
			<-earlier
		}
	}()
}
