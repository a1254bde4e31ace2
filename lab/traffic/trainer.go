package traffic

import (
	"context"
	"fmt"
	"time"

	"github.com/larkfeed/freshet/lab/tally"
)

// loadRows is how many rows the first load hands over before it waits for them.
const loadRows = 1 << 16

// outageTimeout is for how much real time the origin may acknowledge nothing
// while no fault is being played, before the lab gives up on it.
const outageTimeout = time.Minute

// Load connects the trainer and publishes the model, as fast as it is taken.
func (t *Traffic) Load(ctx context.Context) error {
	client, err := t.options.Connect(ctx, fmt.Sprintf("lab-trainer-%d", t.options.Slice.Index))
	if err != nil {
		return fmt.Errorf("connect the trainer: %w", err)
	}
	t.outbox = newOutbox(t, client)
	for first := 0; first < t.model.Rows(); first += loadRows {
		t.outbox.handOver(func() []int { return t.existing(first, min(first+loadRows, t.model.Rows())) }, 0)
		if err := t.outbox.drain(ctx); err != nil {
			return fmt.Errorf("load the model: %w", err)
		}
	}
	t.update(func(r *tally.Result) { r.RowsPublished = 0 })
	return nil
}

// existing lists the rows from first up to end that have weights.
func (t *Traffic) existing(first, end int) (rows []int) {
	var weights []float32
	for row := first; row < end; row++ {
		weights = t.model.AppendWeights(weights[:0], row)
		if len(weights) > 0 {
			rows = append(rows, row)
		}
	}
	return rows
}

// train hands over each second's rows at the end of that second. They are dated
// by the schedule, so a slow trainer makes the figures worse and never better.
func (t *Traffic) train(ctx context.Context, length time.Duration) {
	var rows int64
	defer t.update(func(r *tally.Result) { r.RowsHandedOver = rows })
	for due := time.Second; due <= length; due += time.Second {
		if _, ok := t.sleepUntil(ctx, due); !ok || t.trainingStopped.Load() {
			return
		}
		rows += int64(t.outbox.handOver(t.trainOrIdle, due))
		t.outbox.dispatch(ctx)
		t.trainerLag.note(t.real(t.now() - due))
		t.record.Advance(t.horizon())
	}
}
