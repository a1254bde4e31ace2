package traffic

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/larkfeed/freshet/lab/record"
	"github.com/larkfeed/freshet/lab/tally"
	"github.com/larkfeed/freshet/lab/workload"
)

const (
	// mostCalls and batchBytes limit what is in flight. The bytes are those of fp32 weights.
	mostCalls  = 32
	batchBytes = 2 << 20
	// publishTimeout and retryPause are real times.
	publishTimeout = 10 * time.Second
	retryPause     = 50 * time.Millisecond
)

// outbox stands between a trainer that never waits and an origin that may.
//
// A row is in one publish at a time, so the order of its values is never in
// doubt. Meanwhile only its newest value waits, which bounds the outbox by the
// model. A row that was not acknowledged is sent again until it is.
type outbox struct {
	traffic   *Traffic
	client    Client
	publishes sync.WaitGroup

	mu       sync.Mutex
	inFlight []bool
	// ready has the weights that may be sent, and held those of rows in flight.
	ready, held map[int][]float32
	calls       int
	// acknowledged counts rows, and failure is the last error of a publish.
	acknowledged int64
	failure      error
}

type batch struct {
	Batch
	// rows has the number of each change's row.
	rows  []int
	bytes int
}

func newOutbox(t *Traffic, client Client) *outbox {
	return &outbox{traffic: t, client: client, inFlight: make([]bool, t.model.Rows()), ready: map[int][]float32{}, held: map[int][]float32{}}
}

func (o *outbox) handOver(updates []workload.Update, at time.Duration) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, update := range updates {
		o.traffic.record.HandOver(update.Row, at)
		if o.inFlight[update.Row] {
			o.held[update.Row] = update.Weights
		} else {
			o.ready[update.Row] = update.Weights
		}
	}
}

// dispatch starts to publish the rows that are ready.
func (o *outbox) dispatch(ctx context.Context) {
	o.mu.Lock()
	defer o.mu.Unlock()
	now, open := o.traffic.now(), map[string]*batch{}
	loading := o.traffic.start.Load() == nil
	for row, weights := range o.ready {
		table, id := o.traffic.model.Name(row)
		b := open[table]
		if b == nil && o.calls == mostCalls {
			if len(open) == 0 {
				break
			}
			continue // the open batches must fill, or a backlog would leave in calls of a row or two
		}
		o.traffic.record.Begin(row, now)
		o.inFlight[row] = true
		delete(o.ready, row)
		if b == nil {
			b = &batch{Batch: Batch{Table: table, Bulk: loading}}
			open[table] = b
			o.calls++
		}
		b.rows, b.Changes = append(b.rows, row), append(b.Changes, Change{ID: id, Weights: weights})
		b.bytes += 8 + 4*len(weights)
		if b.bytes >= batchBytes || o.traffic.tables[table].dense {
			o.publishes.Go(func() { o.publish(ctx, b) })
			delete(open, table)
		}
	}
	for _, b := range open {
		o.publishes.Go(func() { o.publish(ctx, b) })
	}
}

func (o *outbox) publish(ctx context.Context, b *batch) {
	call, cancel := context.WithTimeout(ctx, publishTimeout)
	versions, err := o.client.PublishWeights(call, b.Batch, func(rounded Rounded) { o.traffic.checkRounding(b, rounded) })
	cancel()
	if len(versions) != len(b.rows) {
		versions = make([]uint64, len(b.rows))
	}
	settled := o.settle(b, versions, err)
	if settled.acknowledged < int64(len(b.rows)) {
		sleep(ctx, retryPause)
	}
	o.mu.Lock()
	o.calls--
	o.mu.Unlock()
	if ctx.Err() == nil {
		o.dispatch(ctx)
	}
	o.traffic.count(settled.verdicts)
	o.traffic.update(func(r *tally.Result) {
		r.RowsPublished += settled.acknowledged
		r.RowsUnchanged += settled.unchanged
	})
}

// settlement sums up the outcome of a publish.
type settlement struct {
	acknowledged, unchanged int64
	// verdicts are those that waited for it.
	verdicts []record.Verdict
}

// settle records the outcome of a publish.
func (o *outbox) settle(b *batch, versions []uint64, failure error) (settled settlement) {
	t, now := o.traffic, o.traffic.now()
	o.mu.Lock()
	defer o.mu.Unlock()
	for i, row := range b.rows {
		outcome := t.record.Settle(row, versions[i], now)
		if outcome.Broken != nil {
			t.violate(outcome.Broken.Promise, "%s was %s", t.describe(row), outcome.Broken.Text)
		}
		settled.verdicts = append(settled.verdicts, outcome.Verdicts...)
		if outcome.Unchanged {
			settled.unchanged++
		}
		if versions[i] != 0 {
			settled.acknowledged++
		} else {
			o.ready[row] = b.Changes[i].Weights
		}
		if newer, ok := o.held[row]; ok {
			o.ready[row] = newer
			delete(o.held, row)
		}
		o.inFlight[row] = false
	}
	o.acknowledged += settled.acknowledged
	if failure != nil {
		o.failure = failure
	}
	return settled
}

// drain waits until every row handed over has been acknowledged.
func (o *outbox) drain(ctx context.Context) error {
	var seen int64
	for progress := time.Now(); ctx.Err() == nil; sleep(ctx, 5*time.Millisecond) {
		o.dispatch(ctx)
		o.mu.Lock()
		done, acknowledged, failure := len(o.ready) == 0 && o.calls == 0, o.acknowledged, o.failure
		o.mu.Unlock()
		switch {
		case done:
			o.publishes.Wait() // They may still be counting.
			return nil
		case acknowledged > seen:
			seen, progress = acknowledged, time.Now()
		case time.Since(progress) > publishPatience:
			return fmt.Errorf("nothing was acknowledged for %v: %w", publishPatience, failure)
		}
	}
	return ctx.Err()
}
