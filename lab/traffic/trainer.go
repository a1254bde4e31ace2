package traffic

import (
	"context"
	"fmt"
	"time"

	"github.com/larkfeed/freshet/lab/tally"
	"github.com/larkfeed/freshet/lab/workload"
)

// loadRows is how many rows the first load hands over before it waits for them.
const loadRows = 1 << 16

// publishPatience is for how much real time the origin may acknowledge nothing
// while no fault is being played, before the lab gives up on it.
const publishPatience = time.Minute

// Load connects the trainer and publishes the model, as fast as it is taken.
func (t *Traffic) Load(ctx context.Context) error {
	client, err := t.options.Connect(ctx, fmt.Sprintf("lab-trainer-%d", t.options.Slice.Index))
	if err != nil {
		return fmt.Errorf("connect the trainer: %w", err)
	}
	t.outbox = newOutbox(t, client)
	for first := 0; first < t.model.Rows(); first += loadRows {
		var updates []workload.Update
		for row := first; row < min(first+loadRows, t.model.Rows()); row++ {
			if weights := t.model.Weights(row); weights != nil {
				updates = append(updates, workload.Update{Row: row, Weights: weights})
			}
		}
		t.outbox.handOver(updates, 0)
		if err := t.outbox.drain(ctx); err != nil {
			return fmt.Errorf("load the model: %w", err)
		}
	}
	t.update(func(r *tally.Result) { r.RowsPublished = 0 })
	return nil
}

// train hands over each second's rows at the end of that second. They are dated
// by the schedule, so a slow trainer makes the figures worse and never better.
func (t *Traffic) train(ctx context.Context, length time.Duration) {
	var rows int64
	defer t.update(func(r *tally.Result) { r.RowsHandedOver = rows })
	for due := time.Second; due <= length; due += time.Second {
		if _, ok := t.sleepUntil(ctx, due); !ok {
			return
		}
		updates := t.model.Train()
		t.outbox.handOver(updates, due)
		rows += int64(len(updates))
		t.outbox.dispatch(ctx)
		t.trainerLag.note(t.real(t.now() - due))
		t.record.Advance(t.horizon())
	}
}
