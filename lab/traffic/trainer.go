package traffic

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larkfeed/freshet/lab/tally"
)

// loadRows is how many rows the first load hands over before it waits for them.
const loadRows = 1 << 16

// outageTimeout is for how much real time the origin may acknowledge nothing
// while no fault is being played, before the lab gives up on it.
const outageTimeout = time.Minute

// parallelOpenings is how many trainers connect at a time, in all slices together. Each slice may connect one.
const parallelOpenings = 16

// Load has the first trainer publish the model, as fast as it is taken, and connects the others meanwhile.
func (t *Traffic) Load(ctx context.Context) error {
	first, err := t.connect(ctx, 0, 1)
	if err != nil {
		return err
	}
	var others []Client
	opened := make(chan error, 1)
	go func() {
		var err error
		others, err = t.connect(ctx, 1, t.options.Trainers)
		opened <- err
	}()
	loader := newOutbox(t, first[0])
	for from := 0; from < t.model.Rows(); from += loadRows {
		loader.handOver(func() []int { return t.existing(from, min(from+loadRows, t.model.Rows())) }, 0)
		if err := drain(ctx, loader); err != nil {
			return fmt.Errorf("load the model: %w", err)
		}
	}
	if err := <-opened; err != nil {
		return err
	}
	t.update(func(r *tally.Result) { r.RowsPublished = 0 })
	if t.options.PublishEvery == 0 {
		t.outboxes = []*outbox{loader}
		return nil
	}
	for _, client := range append(first, others...) {
		t.outboxes = append(t.outboxes, newOutboxInCrowd(t, client))
	}
	return nil
}

// connect opens the writers of the trainers from first up to end.
func (t *Traffic) connect(ctx context.Context, first, end int) ([]Client, error) {
	clients := make([]Client, end-first)
	var openings errgroup.Group
	openings.SetLimit(max(parallelOpenings/max(t.options.Slice.Count, 1), 1))
	for i := range clients {
		writer := fmt.Sprintf("lab-trainer-%d", t.options.Slice.Index)
		if first+i > 0 {
			writer += fmt.Sprintf("-%d", first+i)
		}
		openings.Go(func() (err error) {
			if clients[i], err = t.options.Connect(ctx, writer); err != nil {
				return fmt.Errorf("connect %s: %w", writer, err)
			}
			return nil
		})
	}
	return clients, openings.Wait()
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

// trainAlone hands over each second's rows at the end of that second. They are dated
// by the schedule, so a slow trainer makes the figures worse and never better.
func (t *Traffic) trainAlone(ctx context.Context, length time.Duration) {
	var rows int64
	defer t.update(func(r *tally.Result) { r.RowsHandedOver = rows })
	for due := time.Second; due <= length; due += time.Second {
		if _, ok := t.sleepUntil(ctx, due); !ok || t.trainingStopped.Load() {
			return
		}
		rows += int64(t.outboxes[0].handOver(t.trainOrIdle, due))
		t.outboxes[0].dispatch(ctx)
		t.trainerLag.note(t.real(t.now() - due))
		t.record.Advance(t.horizon())
	}
}
