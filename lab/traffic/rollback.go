package traffic

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larkfeed/freshet/lab/record"
	"github.com/larkfeed/freshet/lab/tally"
)

// A rollback is played with StopTrainer, TrainBadly, StopTrainer, ExpectRollback, SettleRollback and RestartTrainer, in that order.

const (
	// undoneSample is how many rows are watched closely on each host. The others are looked up once those are undone.
	undoneSample = 20_000
	undoneBatch  = 1000
	undonePause  = 50 * time.Millisecond
)

// trainOrIdle runs under the outbox's lock.
func (t *Traffic) trainOrIdle() []int {
	if t.stopped.Load() {
		t.model.Idle()
		return nil
	}
	return t.model.Train()
}

// StopTrainer returns once all that has been trained is acknowledged.
func (t *Traffic) StopTrainer(ctx context.Context) error {
	t.stopped.Store(true)
	return drain(ctx, t.outboxes...)
}

// TrainBadly has the stopped trainer save a checkpoint, and go on with steps of so many times their usual size.
func (t *Traffic) TrainBadly(stepScale float64) {
	t.model.Checkpoint(stepScale)
	t.stopped.Store(false)
}

// Rollback is the rows that a rollback is to restore.
type Rollback struct {
	// rows is in random order.
	rows   []int
	values map[int][]byte
}

// Rows returns their number.
func (r Rollback) Rows() int { return len(r.rows) }

// ExpectRollback takes the stopped trainer back to its checkpoint. The record takes the rollback for a publish of the checkpoint's rows.
func (t *Traffic) ExpectRollback() Rollback {
	r := Rollback{rows: t.model.Restore(), values: map[int][]byte{}}
	now := t.now()
	for _, row := range r.rows {
		r.values[row] = t.model.Value(row)
		t.record.HandOver(row, now)
		t.record.Begin(row, now)
		t.record.Send(row, r.values[row])
	}
	return r
}

// SettleRollback checks that the origin has restored every row, and learns their versions. It returns how many
// of the rows a resume has raised since. If the rollback was not done, the trainer will publish those rows itself.
func (t *Traffic) SettleRollback(ctx context.Context, origin Origin, r Rollback, done bool) (raised int, err error) {
	ended := t.now()
	if !done {
		t.settleRestored(r.rows, nil, ended)
		t.unrestored = r.rows
		return 0, nil
	}
	versions, err := t.listRestored(ctx, origin, r)
	if err != nil {
		return 0, err
	}
	t.settleRestored(r.rows, versions, ended)

	var shownHigher atomic.Int64
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(2)
	for _, rows := range t.batches(slices.Sorted(slices.Values(r.rows)), undoneBatch) {
		reads.Go(func() error {
			answers := t.ask(ctx, origin, rows, publishTimeout)
			for answers[0].Failed {
				if !sleep(ctx, auditPause) {
					return ctx.Err()
				}
				answers = t.ask(ctx, origin, rows, publishTimeout)
			}
			for i, answer := range answers {
				row := rows[i]
				switch listed := versions[row]; {
				case !bytes.Equal(answer.Value, r.values[row]):
					t.violate(tally.Durable, "after the rollback the origin has %s at version %d, with another value than it had", t.describe(row), answer.Version)
				case (answer.Value == nil) != (listed == 0), !t.record.IsLast(row, answer.Version, answer.Value):
					t.violate(tally.Durable, "after the rollback the origin shows %s at version %d, but lists it at version %d", t.describe(row), answer.Version, listed)
				case answer.Value != nil && answer.Version > listed:
					shownHigher.Add(1)
				}
			}
			return nil
		})
	}
	err = reads.Wait()
	return int(shownHigher.Load()), err
}

// listRestored returns the versions under which a rollback published its rows. Lookups cannot tell those, since a
// resume may come first and raise the versions that they show. A deleted row is not listed, and so has version zero.
func (t *Traffic) listRestored(ctx context.Context, origin Origin, r Rollback) (map[int]uint64, error) {
	versions := make(map[int]uint64, len(r.rows))
	for _, rows := range t.batches(r.rows, len(r.rows)) { // one for each table
		byID := make(map[uint64]int, len(rows))
		for _, row := range rows {
			_, id := t.model.Name(row)
			byID[id] = row
		}
		err := origin.Versions(ctx, t.model.Table(rows[0]), func(id, version uint64) {
			if row, restored := byID[id]; restored {
				versions[row] = version
			}
		})
		if err != nil {
			return nil, err
		}
	}
	return versions, nil
}

func (t *Traffic) settleRestored(rows []int, versions map[int]uint64, ended time.Duration) {
	var findings []record.Finding
	for _, row := range rows {
		outcome := t.record.Settle(row, versions[row], ended)
		// A rollback may give a new version to a row that has come back to its old value by itself.
		if outcome.Broken != nil && outcome.Broken.Promise != tally.Unchanged {
			t.violate(outcome.Broken.Promise, "%s was restored, and %s", t.describe(row), outcome.Broken.Text)
		}
		findings = append(findings, outcome.Findings...)
	}
	t.count(findings)
}

// RestartTrainer opens the trainers' writers again, and has them go on.
func (t *Traffic) RestartTrainer(ctx context.Context) error {
	clients, err := t.connect(ctx, 0, len(t.outboxes))
	if err != nil {
		return fmt.Errorf("restart the trainer: %w", err)
	}
	owned := make([][]int, len(t.outboxes))
	for _, row := range t.unrestored {
		owned[row%len(owned)] = append(owned[row%len(owned)], row)
	}
	for i, o := range t.outboxes {
		o.handOver(func() []int {
			o.client = clients[i]
			return owned[i]
		}, t.now())
	}
	t.unrestored = nil
	t.stopped.Store(false)
	return nil
}

// AwaitUndone returns the time from which on no ready host had a value that the rollback undoes. Those were published between two wall times.
func (t *Traffic) AwaitUndone(ctx context.Context, r Rollback, from, to time.Time) (time.Duration, error) {
	isBad := func(row int, a Answer) bool {
		published := time.UnixMicro(int64(a.Version))
		return !a.Failed && !published.Before(from) && published.Before(to) && !bytes.Equal(a.Value, r.values[row])
	}
	t.mu.Lock()
	regions := t.regions
	t.mu.Unlock()
	var undone worst
	undone.note(t.now())
	sample := min(len(r.rows), undoneSample)
	for _, rows := range [][]int{r.rows[:sample], r.rows[sample:]} {
		var hosts sync.WaitGroup
		for _, region := range regions {
			for _, m := range t.members(region) {
				hosts.Go(func() { undone.note(t.awaitUndoneOn(ctx, m, rows, isBad)) })
			}
		}
		hosts.Wait()
	}
	return time.Duration(undone.Load()), ctx.Err()
}

// awaitUndoneOn returns when the last bad value that it met on a host had gone, or zero if it met none.
func (t *Traffic) awaitUndoneOn(ctx context.Context, m member, rows []int, isBad func(int, Answer) bool) (goneAt time.Duration) {
	held := slices.DeleteFunc(slices.Sorted(slices.Values(rows)), func(row int) bool { return !m.Holds(t.model.Name(row)) })
	for _, bad := range t.batches(held, undoneBatch) {
		for again := false; len(bad) > 0 && ctx.Err() == nil; again = true {
			var left []int
			for i, answer := range t.ask(ctx, m, bad, lookupTimeout) {
				if isBad(bad[i], answer) {
					left = append(left, bad[i])
				}
			}
			if again {
				goneAt = t.now()
			}
			if len(left) > 0 {
				sleep(ctx, undonePause)
			}
			bad = left
		}
	}
	return goneAt
}
