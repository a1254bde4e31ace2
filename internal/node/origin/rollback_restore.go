package origin

import (
	"context"
	"math/rand/v2"
	"sync"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/machine/clock"
	"github.com/larkfeed/freshet/internal/publishing/ledger"
	"github.com/larkfeed/freshet/internal/publishing/pacing"
)

const (
	// restoreStepBytes is the most that one group restores in one entry, but for a dense layer.
	restoreStepBytes = 1 << 20
	// fewestRestoreSteps keeps the groups level while room is scarce, so that every group's hottest rows go first.
	fewestRestoreSteps = 16
)

// restoreStep is the outcome of one group's turn.
type restoreStep struct {
	group int
	// spent is more than granted after a dense layer.
	granted, spent int
	finished       bool
	err            error
}

// restore gives the groups turns, as fast as the regions have room, until all have finished. Each has at most one at a time.
func (r *rollbackRun) restore(ctx context.Context) error {
	answers, err := r.service.askGroups(ctx, freshetv1.RollBackGroupRequest_STEP_UNSPECIFIED, r.record)
	if err != nil {
		return err
	}
	turns := pacing.NewTurns(len(answers), r.stepBytes())
	for number, answer := range answers {
		r.hear(number, answer)
		if !answer.Finished {
			turns.Wait(number, 0)
		}
	}
	load := rand.Uint64()
	defer r.service.origin.bulk.finish(load)
	var stepping sync.WaitGroup
	defer stepping.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()

	ended := make(chan restoreStep, len(answers))
	credit := 0 // the bytes that the pacer has granted, less those spent
	for unfinished := turns.Waiting(); unfinished > 0; {
		switch {
		case len(ended) > 0 || turns.Waiting() == 0:
			step := <-ended
			if step.err != nil {
				return step.err
			}
			if step.finished {
				unfinished--
			} else {
				credit += step.granted - step.spent
				turns.Wait(step.group, step.spent)
			}
		case credit <= 0:
			granted, err := r.reserve(ctx, load, r.stepBytes()-credit)
			if err != nil {
				return err
			}
			credit += granted
		default:
			number, granted := turns.Next(), min(credit, restoreStepBytes)
			credit -= granted
			stepping.Go(func() { ended <- r.step(ctx, number, granted) })
		}
	}
	return nil
}

func (r *rollbackRun) stepBytes() int {
	return min(restoreStepBytes, r.record.Total.LinkBytes()/len(r.done)/fewestRestoreSteps)
}

func (r *rollbackRun) step(ctx context.Context, number, granted int) restoreStep {
	request := groupRequest(number, freshetv1.RollBackGroupRequest_STEP_RESTORE, r.record)
	request.MaxBytes = uint32(granted)
	answer, err := r.service.askGroup(ctx, request, r.noteTrouble)
	if err != nil {
		return restoreStep{err: err}
	}
	r.hear(number, answer)
	return restoreStep{group: number, granted: granted, spent: countsOf(answer.Restored).AddedBytes(), finished: answer.Finished}
}

// reserve asks the pacer for some bytes. If it gets fewer, it returns once it may ask again.
func (r *rollbackRun) reserve(ctx context.Context, load uint64, wanted int) (granted int, _ error) {
	total, restored := r.record.Total, r.restored()
	usualRow := max(total.LinkBytes()/int(max(total.Restored+total.Deleted, 1)), ledger.RowOverhead)
	response, err := r.service.origin.bulk.reserveForRollback(ctx, r.record.Release, pacing.Request{
		Load: load, Name: "rollback of " + r.record.Release, Rows: wanted/usualRow + 1, RowBytes: usualRow - ledger.RowOverhead,
		Progress: min(float64(restored.LinkBytes())/float64(total.LinkBytes()+1), 1), BytesPublished: new(restored.AddedBytes()),
	})
	if err != nil {
		return 0, err
	}
	if response.PacedBy != "" {
		r.mu.Lock()
		r.pacedBy = response.PacedBy
		r.mu.Unlock()
	}
	if !clock.Sleep(ctx, response.RetryAfter.AsDuration()) {
		return 0, ctx.Err()
	}
	return int(response.Rows) * usualRow, nil
}
