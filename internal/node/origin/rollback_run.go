package origin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/timestamppb"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/machine/clock"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/publishing/ledger"
)

const (
	followRollbacksEvery = 50 * time.Millisecond
	// A rollback has failed once the groups have refused it so many times, with rollbackRetryPause between.
	rollbackRefusals   = 5
	rollbackRetryPause = time.Second
)

// rollbackRun takes a recorded rollback from one phase to the next. It keeps nothing that the next leader of group 0 would need.
type rollbackRun struct {
	service *rollbackService
	record  ledger.Rollback
	cancel  context.CancelFunc

	mu sync.Mutex
	// done is what each group has restored.
	done             []ledger.Counts
	trouble, pacedBy string
}

// run keeps a rollbackRun going for each unfinished record while this node leads group 0, until ctx ends.
func (s *rollbackService) run(ctx context.Context) {
	var running sync.WaitGroup
	defer running.Wait()
	running.Go(func() { s.releasePins(ctx) })
	for range clock.Ticks(ctx, followRollbacksEvery) {
		records := s.origin.ledgers[0].Rollbacks()
		if _, leads := (*s.origin.terms.Load())[0]; !leads {
			records = nil
		}
		s.mu.Lock()
		maps.DeleteFunc(s.runs, func(release string, run *rollbackRun) bool {
			outdated := records[release] != run.record
			if outdated {
				run.cancel()
			}
			return outdated
		})
		for release, record := range records {
			awaitsOperator := record.Phase == ledger.Failed && !s.origin.isRetired(release)
			if s.runs[release] == nil && !awaitsOperator && record.Phase != ledger.Resumed {
				life, cancel := context.WithCancel(ctx)
				run := &rollbackRun{service: s, record: record, cancel: cancel, done: make([]ledger.Counts, s.origin.shape.Groups)}
				s.runs[release] = run
				running.Go(func() { run.advance(life) })
			}
		}
		s.mu.Unlock()
	}
}

// advance tries until the next phase is recorded, or ctx ends.
func (r *rollbackRun) advance(ctx context.Context) {
	for refusals := 0; ctx.Err() == nil; clock.Sleep(ctx, rollbackRetryPause) {
		next, err := r.finishPhase(ctx)
		if status.Code(err) == codes.FailedPrecondition && r.record.Phase.Stopped() {
			refusals++
		}
		if err != nil && refusals >= rollbackRefusals {
			next = r.failed(err)
			err = nil
		}
		if err == nil {
			_, err = r.service.origin.proposeAndWait(ctx, 0, ledger.RollbackEntry(r.record, next))
		}
		if err == nil {
			return
		}
		r.noteTrouble(err)
	}
}

func (r *rollbackRun) noteTrouble(err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.trouble = status.Convert(err).Message()
}

func (r *rollbackRun) failed(cause error) ledger.Rollback {
	failed, rows := r.record, "no row was changed"
	if r.record.Phase != ledger.Stopping {
		rows = "only some rows were restored"
	}
	failed.Phase = ledger.Failed
	failed.Failure = fmt.Sprintf("%s: %s", rows, status.Convert(cause).Message())
	return failed
}

func (r *rollbackRun) finishPhase(ctx context.Context) (next ledger.Rollback, err error) {
	// Nobody would resume the writers of a retired release, and until then its rollback may keep all history from being deleted.
	isRetired := func() bool { return r.service.origin.isRetired(r.record.Release) }
	if r.record.Phase.Stopped() && isRetired() {
		return r.service.resuming(ctx, r.record.Release, r.record)
	}
	next = r.record
	switch r.record.Phase {
	case ledger.Stopping:
		next.Phase = ledger.Restoring
		next.Total, err = r.stopAndCount(ctx)
		if err == nil && next.Total.Restored+next.Total.Deleted > 0 {
			err = r.service.openForRestoring(ctx, r.record)
		}
	case ledger.Restoring:
		next.Phase = ledger.Done
		err = r.restore(ctx)
		next.Total = r.restored()
	case ledger.Done: // which only the operator ends, unless it turns out to be untrue
		for err == nil && clock.Sleep(ctx, rollbackRetryPause) {
			if isRetired() {
				return r.service.resuming(ctx, r.record.Release, r.record)
			}
			err = r.service.checkStillDone(ctx, r.record)
		}
		err = cmp.Or(err, ctx.Err())
	case ledger.Failed:
		return next, errors.New(r.record.Failure) // only a retirement ends it here, and a restored catalog may have undone that
	case ledger.Resuming:
		next.Phase = ledger.Resumed
		_, err = r.service.askGroups(ctx, freshetv1.RollBackGroupRequest_STEP_RESUME, r.record)
	}
	if hasRestoredLastRow := next.Phase == ledger.Done || r.record.GivenUp; hasRestoredLastRow && err == nil && !isRetired() {
		err = r.service.closeAfterRestoring(ctx, r.record)
	}
	return next, err
}

func (r *rollbackRun) stopAndCount(ctx context.Context) (total ledger.Counts, _ error) {
	if _, err := r.service.askGroups(ctx, freshetv1.RollBackGroupRequest_STEP_STOP, r.record); err != nil {
		return total, err
	}
	byTable, err := r.service.countByTable(ctx, r.record)
	for _, counts := range byTable {
		total = total.Plus(counts)
	}
	return total, err
}

func (r *rollbackRun) hear(number int, answer *freshetv1.RollBackGroupResponse) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.done[number] = countsOf(answer.Done)
	r.trouble = ""
}

func (r *rollbackRun) restored() (sum ledger.Counts) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, counts := range r.done {
		sum = sum.Plus(counts)
	}
	return sum
}

func (r *rollbackRun) describe(into *freshetv1.Rollback) {
	into.Done = describeCounts(r.restored())
	r.mu.Lock()
	defer r.mu.Unlock()
	into.Trouble = r.trouble
	into.PacedBy = r.pacedBy
}

func groupRequest(number int, step freshetv1.RollBackGroupRequest_Step, r ledger.Rollback) *freshetv1.RollBackGroupRequest {
	return &freshetv1.RollBackGroupRequest{
		Group: uint32(number), Step: step, Release: r.Release, Id: r.ID, To: &timestamppb.Timestamp{Seconds: r.To}, TrustOneCopy: r.TrustOneCopy,
	}
}

// askGroups has every group's leader take a step, and returns their answers by group.
func (s *rollbackService) askGroups(ctx context.Context, step freshetv1.RollBackGroupRequest_Step, r ledger.Rollback) ([]*freshetv1.RollBackGroupResponse, error) {
	answers := make([]*freshetv1.RollBackGroupResponse, s.origin.shape.Groups)
	calls, ctx := errgroup.WithContext(ctx)
	for number := range answers {
		calls.Go(func() (err error) {
			answers[number], err = s.askGroup(ctx, groupRequest(number, step, r), func(error) {})
			return err
		})
	}
	return answers, calls.Wait()
}

// askGroup tells waits of each time that the group has no room for the step, and then asks again.
func (s *rollbackService) askGroup(ctx context.Context, request *freshetv1.RollBackGroupRequest, waits func(error)) (answer *freshetv1.RollBackGroupResponse, err error) {
	err = s.origin.leaders.Do(ctx, int(request.Group), func(ctx context.Context, leader *grpc.ClientConn) (err error) {
		asked := s.origin.time.now()
		answer, err = freshetv1.NewRollbackServiceClient(leader).RollBackGroup(ctx, request)
		if status.Code(err) == codes.ResourceExhausted {
			waits(err)
		}
		if err != nil || answer.Version == 0 {
			return err
		}
		return checkClock(int(request.Group), row.Version(answer.Version), asked, s.origin.time.latest())
	})
	return answer, err
}
