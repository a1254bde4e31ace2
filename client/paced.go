package client

import (
	"context"
	"errors"
)

// submitPaced is Submit for a Bulk batch that has no grant. It queues each part once the regions have room for it.
func (p *Publisher) submitPaced(ctx context.Context, b Batch, at *place) (*Receipt, error) {
	// All rows are checked, and put on one grid, before any is sent. The checksum covers them while they wait.
	if b.sum == 0 {
		b = b.Summed()
	}
	b, err := p.Round(ctx, b)
	if err != nil {
		return nil, err
	}
	at.own.set(b)
	waiting, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(p.life, cancel)()
	// Each batch is a load of its own, since one that begins in an empty cluster is never paced.
	load, err := p.origin.BeginLoad(waiting, LoadOptions{Name: p.writer})
	if err != nil {
		return nil, err
	}
	defer load.end(waiting)

	whole := &Receipt{table: b.Table, rows: len(b.IDs) + len(b.Deletes), bytes: len(b.Values), grid: *b.RoundedTo}
	for done := 0; done < whole.rows && err == nil; {
		var part *Receipt
		if part, err = p.submitPart(ctx, waiting, load, b, done, at); err != nil {
			break
		}
		whole.add(part, done)
		if done += part.rows; done < whole.rows {
			_, err = part.Wait() // a refusal must not wait for the room that the rest would need
			if _, isFull := errors.AsType[*CapacityError](err); isFull {
				err = nil // later rows may exist, and the whole receipt lists those that do not
			}
		}
	}
	if len(whole.parts) == 0 && err != nil {
		return nil, err
	}
	whole.cutShort = err
	return whole, nil
}

func (p *Publisher) submitPart(ctx, waiting context.Context, load *Load, b Batch, done int, at *place) (*Receipt, error) {
	part, err := load.nextPart(waiting, b, done)
	if err != nil {
		return nil, err
	}
	part.Paced = false // a release that is live nowhere takes only the loads that are begun for it
	return p.submit(ctx, part, at)
}
