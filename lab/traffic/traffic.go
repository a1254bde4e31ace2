// Package traffic plays a workload's trainers and readers against a system, and
// has every answer judged. Both are open loop: they keep to their own schedule
// whatever the system does, and the run fails if they could not.
//
// A run calls New, Load, AwaitHosts, Run and Finish in that order. Regions are
// added before Run, and hosts at any time. Durations are in model time unless they
// are said to be real.
package traffic

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larkfeed/freshet/lab/precision"
	"github.com/larkfeed/freshet/lab/record"
	"github.com/larkfeed/freshet/lab/tally"
	"github.com/larkfeed/freshet/lab/workload"
)

// Options describe a run, or one slice of it.
type Options struct {
	Workload *workload.Workload
	// Size is the bytes of the whole model, as it is served.
	Size  int64
	Seed  uint64
	Slice workload.Slice
	// Speed is the model seconds in a real second.
	Speed float64
	// Bound is the staleness that is promised. Zero promises none.
	Bound time.Duration
	// Unversioned is for a system whose answers carry no versions.
	Unversioned bool
	// ReadRate is the rows that a region looks up in a second, in all slices
	// together. Zero means one for each 200 rows of the model, and at least 500.
	ReadRate float64
	// LookupDeadline, if set, is the real time that the readers give a lookup. The result then has their flow.
	LookupDeadline time.Duration
	// PublishEvery, if set, has a crowd of so many Trainers share this slice's rows. Each takes a step that often, and
	// publishes it. The result then has the flow of their writes. Otherwise one trainer hands over each second's rows.
	PublishEvery time.Duration
	Trainers     int
	// WriteRate, if set, is given to [Traffic.SetWriteRate] at the beginning.
	WriteRate float64
	// Partitions, if set, is how many the cluster has. The last check of the origin then reads one at a time.
	Partitions int
	// CountByGroup, if set, is the cluster's shape. A crowd's flow then says which Raft groups acknowledged the rows.
	CountByGroup Shape
	// JudgeOneIn, if above one, has only that part of the rows judged, which then stands for all in the figures.
	// All rows are still compared before and after the run.
	JudgeOneIn int
	// Precision is what the system's tables were set to.
	Precision precision.Precision
	// Connect opens the client of the trainer with the given name.
	Connect func(ctx context.Context, writer string) (Client, error)
}

// Traffic is one run's trainers, readers and record. It is safe for concurrent use.
type Traffic struct {
	options Options
	model   *workload.Model
	tables  map[string]table
	record  *record.Record
	// outboxes has one for each trainer. Trainer i of n owns the rows whose numbers are i modulo n.
	outboxes []*outbox
	// readRate has the bits of a float64: the rows that a region looks up in a second.
	readRate atomic.Uint64
	// start is model time zero. Before it, model time stands still.
	start atomic.Pointer[time.Time]
	// stopped and unrestored are the trainer's state during a rollback; see rollback.go.
	stopped    atomic.Bool
	unrestored []int

	// The lags are copied into the result whenever that is used.
	trainerLag, readerLag worst
	trainingStopped       atomic.Bool
	// named finds a *host by its name.
	named     sync.Map
	questions questions

	// Every answer queues for mu, so what keeps a schedule must not take it.
	mu      sync.Mutex
	result  *tally.Result
	regions []*region
	// hosts has every host ever seen, by number.
	hosts []*host
}

// worst is the longest of some durations.
type worst struct{ atomic.Int64 }

func (w *worst) note(d time.Duration) {
	for old := w.Load(); int64(d) > old && !w.CompareAndSwap(old, int64(d)); {
		old = w.Load()
	}
}

// New draws the model.
func New(options Options) (*Traffic, error) {
	if options.Speed <= 0 {
		return nil, errors.New("speed must be above zero: 1 is real time")
	}
	model, err := workload.NewModel(options.Workload, options.Size, options.Seed, options.Slice)
	if err != nil {
		return nil, err
	}
	if model.Rows() == 0 {
		return nil, fmt.Errorf("slice %v has no rows: use a larger size", options.Slice)
	}
	if options.ReadRate == 0 {
		options.ReadRate = max(float64(model.WholeRows())/200, 500)
	}
	options.JudgeOneIn, options.Trainers = max(options.JudgeOneIn, 1), max(options.Trainers, 1)
	if options.Trainers > 1 && options.PublishEvery <= 0 {
		return nil, errors.New("several trainers need a period at which each publishes")
	}
	t := &Traffic{options: options, model: model, result: tally.NewResult(), questions: questions{sent: map[*time.Duration]bool{}}}
	t.readRate.Store(math.Float64bits(options.ReadRate))
	if options.WriteRate > 0 {
		t.SetWriteRate(options.WriteRate)
	}
	t.tables, err = describeTables(options)
	if err != nil {
		return nil, err
	}
	for name, table := range t.tables {
		if table.rounds() {
			model.KeepValues(name)
		}
	}
	t.record = record.New(model.Rows(), record.Options{
		Bound: options.Bound, Unversioned: options.Unversioned, Errors: t.errorsOf, KeepsVersion: t.keepsVersion, Judged: t.sample(),
	})
	return t, nil
}

// Run trains and reads for the given length from the real time start, which may
// lie ahead. It returns once the last lookup has ended.
func (t *Traffic) Run(ctx context.Context, start time.Time, length time.Duration) error {
	if t.outboxes == nil {
		return errors.New("the model is not loaded: call Load before Run")
	}
	t.start.Store(&start)
	t.mu.Lock()
	regions := t.regions
	t.mu.Unlock()
	var parts sync.WaitGroup
	if t.options.PublishEvery > 0 {
		parts.Go(func() { t.trainInCrowd(ctx, length) })
	} else {
		parts.Go(func() { t.trainAlone(ctx, length) })
	}
	for _, region := range regions {
		parts.Go(func() { t.read(ctx, region, length) })
		parts.Go(func() { t.probe(ctx, region, length) })
		parts.Go(func() { t.scanInTurn(ctx, region, length) })
	}
	parts.Wait()
	return ctx.Err()
}

// Result returns a copy of what has been seen so far.
func (t *Traffic) Result() *tally.Result {
	result := tally.NewResult()
	t.update(result.Merge)
	return result
}

// Peek lends the result without copying it, for showing progress. All checking
// waits meanwhile, so look must be quick, and must keep and change nothing.
func (t *Traffic) Peek(look func(*tally.Result)) { t.update(look) }

func (t *Traffic) update(change func(*tally.Result)) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.result.TrainerLag, t.result.ReaderLag = time.Duration(t.trainerLag.Load()), time.Duration(t.readerLag.Load())
	change(t.result)
}

func (t *Traffic) violate(promise tally.Promise, format string, args ...any) {
	t.update(func(r *tally.Result) { r.Violate(promise, t.now(), fmt.Sprintf(format, args...)) })
}

func (t *Traffic) describe(row int) string {
	table, id := t.model.Name(row)
	return fmt.Sprintf("row %d of %s", id, table)
}

// now returns the model time.
func (t *Traffic) now() time.Duration {
	start := t.start.Load()
	if start == nil {
		return 0
	}
	return max(time.Duration(float64(time.Since(*start))*t.options.Speed), 0)
}

// real returns how long a stretch of model time takes.
func (t *Traffic) real(d time.Duration) time.Duration {
	return time.Duration(float64(d) / t.options.Speed)
}

// sleepUntil waits for a model time, and returns by how much real time it is
// late. It reports false if the context ended first.
func (t *Traffic) sleepUntil(ctx context.Context, moment time.Duration) (lag time.Duration, ok bool) {
	due := t.start.Load().Add(t.real(moment))
	ok = sleep(ctx, time.Until(due))
	return time.Since(due), ok
}

// sleep waits for a real time, and reports false if the context ended first.
func sleep(ctx context.Context, d time.Duration) bool {
	if d > 0 {
		select {
		case <-time.After(d):
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}
