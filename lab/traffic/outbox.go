package traffic

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larkfeed/freshet/lab/memory"
	"github.com/larkfeed/freshet/lab/record"
	"github.com/larkfeed/freshet/lab/tally"
)

const (
	// mostCalls and mostBytes limit what is in flight. The bytes are those of fp32 weights.
	// A call stays open while any one origin node is slow, so they allow for a minute of the largest steps.
	// Until the client has taken a batch it keeps its weights too, and mostUnrounded limits those.
	mostCalls     = 128
	mostUnrounded = mostCalls * batchBytes
	mostBytes     = 3 * mostUnrounded
	// batchBytes limits a batch. stepBytes does so in a crowd, whose trainers publish a whole step in one call.
	batchBytes = 2 << 20
	stepBytes  = 16 << 20
	// publishTimeout and retryPause are real times.
	publishTimeout = 10 * time.Second
	retryPause     = 50 * time.Millisecond
)

var errUnanswered = errors.New("the publishes have had no answer")

// outbox stands between a trainer that never waits and an origin that may.
//
// It queues rows, and reads their weights from the model when they leave. So only a
// row's newest value waits, which bounds the outbox by the model. A row that was not
// acknowledged is sent again until it is.
//
// A row that is judged is in one publish at a time, so the order of its values is never in doubt.
// Other rows do not wait for their last publish: at speed 60 a hot row is written every 17 ms,
// and holding it back would merge writes that the workload says are published.
type outbox struct {
	traffic   *Traffic
	client    Client
	publishes sync.WaitGroup
	// owners is how many trainers share the rows. A row's place in states and waits is its number over that.
	owners uint32
	// settling is held to settle rows that are not judged, since publishes of those may overlap.
	settling sync.Mutex

	// mu is also held while the model trains, so that no value leaves before its hand-over is on record.
	mu     sync.Mutex
	states []rowState
	queues map[string]*queue // by table
	// waits is nil unless the trainer is one of a crowd. Such a trainer publishes only at its steps, and
	// one that is alone also whenever a publish has ended.
	waits *waits
	// calls and bytes count what is in flight.
	calls, bytes int
	unrounded    atomic.Int64
	// acknowledged counts rows, and failure is the last error of a publish.
	acknowledged int64
	failure      error
}

type rowState uint8

const (
	idle     rowState = iota
	queued            // it is in its table's queue
	inFlight          // it is judged, and in a publish
	held              // it is in flight, and is to be queued when that publish ends
)

// queue has the rows of one table that may be sent, in the order in which they came.
type queue struct {
	table   string
	entries []entry
}

type entry struct {
	row   int
	since time.Duration
}

// newOutbox returns that of a trainer that owns all rows.
func newOutbox(t *Traffic, client Client) *outbox { return newOutboxAmong(t, client, 1) }

func newOutboxInCrowd(t *Traffic, client Client) *outbox {
	o := newOutboxAmong(t, client, t.options.Trainers)
	o.waits = newWaits(len(o.states))
	return o
}

func newOutboxAmong(t *Traffic, client Client, owners int) *outbox {
	o := &outbox{traffic: t, client: client, owners: uint32(owners), states: memory.Large[rowState](t.model.Rows()/owners + 1), queues: map[string]*queue{}}
	for name := range t.tables {
		o.queues[name] = &queue{table: name}
	}
	return o
}

func (o *outbox) place(row int) int { return int(uint32(row) / o.owners) }

// handOver calls write, which may change the model, and queues the rows that it returns. It returns their number.
func (o *outbox) handOver(write func() []int, at time.Duration) int {
	o.mu.Lock()
	defer o.mu.Unlock()
	rows := write()
	for _, row := range rows {
		if o.traffic.record.Judges(row) {
			o.traffic.record.HandOver(row, at)
		}
		o.enqueue(row, at)
	}
	if o.waits != nil {
		for _, row := range rows {
			o.waits.add(o.place(row), at)
		}
		o.traffic.update(func(r *tally.Result) { r.Writes.Offer(o.traffic.real(at), int64(len(rows))) })
	}
	return len(rows)
}

func (o *outbox) enqueue(row int, since time.Duration) {
	switch state := &o.states[o.place(row)]; *state {
	case idle:
		*state = queued
		q := o.queues[o.traffic.model.Table(row)]
		q.entries = append(q.entries, entry{row, since})
	case inFlight:
		*state = held
	}
}

// oldestQueue returns the queue whose first row has waited longest, or nil if no row waits.
func (o *outbox) oldestQueue() (oldest *queue) {
	for _, q := range o.queues {
		if len(q.entries) == 0 {
			continue
		}
		if oldest == nil || q.entries[0].since < oldest.entries[0].since {
			oldest = q
		}
	}
	return oldest
}

// dispatch starts to publish the rows that are queued.
func (o *outbox) dispatch(ctx context.Context) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for o.calls < mostCalls && o.bytes < mostBytes && o.unrounded.Load() < mostUnrounded {
		q := o.oldestQueue()
		if q == nil {
			return
		}
		b := o.takeBatch(q)
		o.calls, o.bytes = o.calls+1, o.bytes+o.bytesOf(b)
		o.unrounded.Add(int64(o.bytesOf(b)))
		o.publishes.Go(func() { o.publish(ctx, b) })
	}
}

func (o *outbox) bytesOf(b *batch) int { return 4 * b.size() * o.traffic.tables[b.table].dimension }

// takeBatch makes a batch of the first rows of a queue.
func (o *outbox) takeBatch(q *queue) *batch {
	t, now := o.traffic, o.traffic.now()
	limit := batchBytes
	if o.waits != nil {
		limit = stepBytes
	}
	count := min(len(q.entries), t.tables[q.table].batchRows(limit))
	b := newBatch(q.table, count*t.tables[q.table].dimension)
	b.content.Bulk, b.since = t.start.Load() == nil, now
	for _, e := range q.entries[:count] {
		b.since = min(b.since, e.since)
		if !t.record.Judges(e.row) {
			o.states[o.place(e.row)] = idle
			b.unjudged = append(b.unjudged, e.row)
			continue
		}
		o.states[o.place(e.row)] = inFlight
		t.record.Begin(e.row, now)
		b.judged = append(b.judged, e.row)
		b.add(t.model, e.row)
	}
	if o.waits != nil {
		for i := range count {
			b.firstWrite = append(b.firstWrite, int32(len(b.writes)))
			b.writes = o.waits.take(b.writes, o.place(b.row(i)))
		}
		b.firstWrite = append(b.firstWrite, int32(len(b.writes)))
	}
	b.isSettled = append(b.isSettled, make([]bool, count)...)
	q.entries = q.entries[count:]
	b.content.Waited = t.real(now - b.since)
	return b
}

func (o *outbox) publish(ctx context.Context, b *batch) {
	defer b.free()
	b.addUnjudged(o.traffic.model)
	if o.waits != nil {
		b.content.Acknowledged = func(changes []int, versions []uint64) { o.settle(b, changes, versions, nil) }
	}
	call, cancel := o.callContext(ctx)
	versions, err := o.client.PublishWeights(call, *b.content, func(rounded Rounded) {
		o.traffic.checkRounding(b, rounded)
		b.keepOnlyDigests(rounded)
		o.unrounded.Add(-int64(o.bytesOf(b)))
	})
	cancel()
	if b.content != nil { // it failed before it was rounded
		o.unrounded.Add(-int64(o.bytesOf(b)))
	}
	if len(versions) != b.size() {
		versions = make([]uint64, b.size())
	}
	o.settling.Lock()
	o.traffic.record.SettleUnjudged(b.unjudged, versions[len(b.judged):], b.digests)
	o.settling.Unlock()
	o.settle(b, b.unsettled(), versions, err)
	settled := b.settled
	if settled.acknowledged < int64(b.size()) {
		sleep(ctx, retryPause)
	}
	o.mu.Lock()
	o.calls, o.bytes = o.calls-1, o.bytes-o.bytesOf(b)
	o.mu.Unlock()
	if ctx.Err() == nil && o.waits == nil {
		o.dispatch(ctx)
	}
	o.traffic.count(settled.findings)
	o.traffic.update(func(r *tally.Result) {
		r.RowsPublished += settled.acknowledged
		r.RowsUnchanged += settled.unchanged * int64(o.traffic.options.JudgeOneIn)
	})
}

// callContext lets a trainer in a crowd wait for as long as a publish takes. With a timeout, an overload that
// lasted longer would have every publish end just as its turn came, on the best of origins too.
func (o *outbox) callContext(ctx context.Context) (context.Context, context.CancelFunc) {
	if o.waits != nil {
		return ctx, func() {}
	}
	return context.WithTimeout(ctx, publishTimeout)
}

// settlement sums up the outcome of a publish.
type settlement struct {
	acknowledged int64
	// unchanged counts only rows that are judged.
	unchanged int64
	// findings are those that waited for it.
	findings []record.Finding
}

// settle records the outcome of some of a batch's changes. versions is by change.
func (o *outbox) settle(b *batch, changes []int, versions []uint64, failure error) {
	t, now := o.traffic, o.traffic.now()
	if o.waits != nil && len(changes) > 0 {
		t.countWrites(b, changes, versions, now)
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, i := range changes {
		b.isSettled[i] = true
		row, superseded := b.row(i), false
		if i < len(b.judged) {
			b.settled.add(t, row, t.record.Settle(row, versions[i], now))
			superseded = o.states[o.place(row)] == held
			o.states[o.place(row)] = idle
		}
		if versions[i] == 0 {
			o.putBack(b, i)
			continue
		}
		b.settled.acknowledged++
		o.acknowledged++
		if superseded {
			o.enqueue(row, now)
		}
	}
	if failure != nil {
		o.failure = failure
	}
}

// putBack queues a change that was not acknowledged. Its writes keep their due times.
func (o *outbox) putBack(b *batch, change int) {
	row := b.row(change)
	o.enqueue(row, b.since)
	if o.waits != nil {
		for _, w := range b.writesOf(change) {
			o.waits.add(o.place(row), w.due)
		}
	}
}

func (s *settlement) add(t *Traffic, row int, outcome record.Outcome) {
	if outcome.Broken != nil {
		t.violate(outcome.Broken.Promise, "%s was %s", t.describe(row), outcome.Broken.Text)
	}
	s.findings = append(s.findings, outcome.Findings...)
	if outcome.Unchanged {
		s.unchanged++
	}
}

// drain waits until every row that has been handed over to some outboxes has been acknowledged.
func drain(ctx context.Context, outboxes ...*outbox) error {
	var seen int64
	for progress := time.Now(); ctx.Err() == nil; sleep(ctx, 5*time.Millisecond) {
		done, acknowledged, failure := true, int64(0), errUnanswered
		for _, o := range outboxes {
			o.dispatch(ctx)
			o.mu.Lock()
			done = done && o.oldestQueue() == nil && o.calls == 0
			acknowledged, failure = acknowledged+o.acknowledged, cmp.Or(o.failure, failure)
			o.mu.Unlock()
		}
		switch {
		case done:
			for _, o := range outboxes {
				o.publishes.Wait() // They may still be counting.
			}
			return nil
		case acknowledged > seen:
			seen, progress = acknowledged, time.Now()
		case time.Since(progress) > outageTimeout:
			return fmt.Errorf("nothing was acknowledged for %v: %w", outageTimeout, failure)
		}
	}
	return ctx.Err()
}
