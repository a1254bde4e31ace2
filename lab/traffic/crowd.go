package traffic

import (
	"context"
	"sync"
	"time"

	"github.com/larkfeed/freshet/lab/tally"
	"github.com/larkfeed/freshet/lab/workload"
)

// stepsAhead is how many steps a trainer may be behind before it holds up the others. The run is void long before.
const stepsAhead = 64

// step is a trainer's work that is due at a model time.
type step struct {
	workload.Step
	due time.Duration
}

// trainInCrowd has each trainer take a step once in every period, and publish the rows of that step.
// The trainers' turns are spread evenly over the period, and those of other slices fall between them.
func (t *Traffic) trainInCrowd(ctx context.Context, length time.Duration) {
	crowd, count := t.model.NewCrowd(len(t.outboxes)), len(t.outboxes)
	steps := make([]chan step, count)
	var trainers sync.WaitGroup
	defer trainers.Wait()
	for i, o := range t.outboxes {
		steps[i] = make(chan step, stepsAhead)
		defer close(steps[i])
		trainers.Go(func() {
			for s := range steps[i] {
				t.takeStep(ctx, o, s)
			}
		})
	}
	early := float64(t.options.Slice.Index) / float64(max(t.options.Slice.Count, 1))
	for turn := 0; ; turn++ {
		due := time.Duration(float64(t.options.PublishEvery) * (float64(turn+1) - early) / float64(count))
		if due > length {
			return
		}
		if _, ok := t.sleepUntil(ctx, due); !ok || t.trainingStopped.Load() {
			return
		}
		trainer := turn % count
		steps[trainer] <- step{crowd.Step(trainer, due), due}
		if trainer == 0 {
			t.record.Advance(t.horizon())
		}
	}
}

func (t *Traffic) takeStep(ctx context.Context, o *outbox, s step) {
	rows := o.handOver(func() []int {
		if t.stopped.Load() {
			return nil
		}
		return s.Train()
	}, s.due)
	o.dispatch(ctx)
	t.trainerLag.note(t.real(t.now() - s.due))
	t.update(func(r *tally.Result) { r.RowsHandedOver += int64(rows) })
}

// SetWriteRate has a crowd hand over about so many rows in a real second from now on, in all slices together.
// No row is handed over twice in a step, so a small model may not reach that rate.
func (t *Traffic) SetWriteRate(rows float64) {
	t.model.SetPace(rows*t.real(t.options.PublishEvery).Seconds(), t.options.PublishEvery)
}
