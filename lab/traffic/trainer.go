package traffic

import (
	"context"
	"fmt"
	"time"

	"github.com/larkfeed/freshet/lab/tally"
)

// loadRows is how many rows the first load hands over before it waits for them.
const loadRows = 1 << 16

// publishPatience is for how much real time the origin may acknowledge nothing
// while no fault is being played, before the lab gives up on it.
const publishPatience = time.Minute

// Load connects the trainer and publishes the model, as fast as it is taken.
func (t *Traffic) Load(ctx context.Context) error {
	publisher, err := t.options.Connect(ctx, fmt.Sprintf("lab-trainer-%d", t.options.Slice.Index))
	if err != nil {
		return fmt.Errorf("connect the trainer: %w", err)
	}
	t.outbox = newOutbox(t, publisher)
	for row := range t.model.Rows() {
		if value := t.model.Value(row); value != nil {
			t.outbox.handOver(row, value, 0)
		}
		if row%loadRows == loadRows-1 || row == t.model.Rows()-1 {
			if err := t.outbox.drain(ctx); err != nil {
				return fmt.Errorf("load the model: %w", err)
			}
		}
	}
	t.update(func(r *tally.Result) { r.RowsPublished = 0 })
	return nil
}

// train hands over each second's rows at the end of that second. They are dated
// by the schedule, so a slow trainer makes the figures worse and never better.
func (t *Traffic) train(ctx context.Context, length time.Duration) {
	var rows int64
	var lag time.Duration
	defer t.update(func(r *tally.Result) { r.RowsHandedOver, r.TrainerLag = rows, lag })
	for due := time.Second; due <= length; due += time.Second {
		if _, ok := t.sleepUntil(ctx, due); !ok {
			return
		}
		t.model.Train(func(row int) {
			t.outbox.handOver(row, t.model.Value(row), due)
			rows++
		})
		t.outbox.dispatch(ctx)
		lag = max(lag, t.real(t.now()-due))
	}
}
