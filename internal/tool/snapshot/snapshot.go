// Package snapshot moves whole tables between a cluster's origin and safetensors
// files. It is a client like any other. docs/snapshots.md describes the files.
//
// Neither direction keeps a record of its progress that could be wrong. An export
// goes on from the files that it finds, and an import publishes only what differs.
package snapshot

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/model/catalog"
	"github.com/larkfeed/freshet/internal/model/row"
)

const (
	// workers is how many files, or slices of a table, are in memory at a time.
	workers = 6
	// PartitionsAtOnce is among how many partitions a salvage's listings go back and forth.
	PartitionsAtOnce = workers
	// chunksInFlight keeps the origin busy with some of an import's chunks while others are read and compared.
	chunksInFlight = 12
	// callTimeout is how long one call may wait for a leader.
	callTimeout = 2 * time.Minute
)

// Progress is how far a stage has come. It is safe for concurrent use.
type Progress struct {
	mu    sync.Mutex
	state Stage
	// load is set if the cluster paces the work.
	load *client.Load
}

// The stages of an import that follow its checks.
const (
	importing = "importing"
	sweeping  = "looking for other rows"
)

// Stage is one pass over a snapshot.
type Stage struct {
	Name  string
	Began time.Time
	// Done is the share of the pass that is done, and Inherited the share that an earlier run did.
	Done, Inherited float64
	// Rows and Bytes count what this run has passed.
	Rows, Bytes int64
	// PacedBy is the region that last held an import back, or "".
	PacedBy string
}

// Stage returns the present stage.
func (p *Progress) Stage() Stage {
	p.mu.Lock()
	defer p.mu.Unlock()
	stage := p.state
	if p.load != nil {
		stage.PacedBy = p.load.PacedBy()
	}
	return stage
}

func (p *Progress) follow(load *client.Load) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.load = load
}

// imported returns the share of an import's rows that it has dealt with.
func (p *Progress) imported() float64 {
	switch stage := p.Stage(); stage.Name {
	case importing:
		return stage.Done
	case sweeping:
		return 1
	}
	return 0
}

func (p *Progress) change(edit func(*Stage)) {
	p.mu.Lock()
	defer p.mu.Unlock()
	edit(&p.state)
}

func (p *Progress) begin(name string) {
	p.change(func(s *Stage) { *s = Stage{Name: name, Began: time.Now()} })
}

func (p *Progress) add(share float64, rows, bytes int) {
	p.change(func(s *Stage) { s.Done, s.Rows, s.Bytes = s.Done+share, s.Rows+int64(rows), s.Bytes+int64(bytes) })
}

// slice is one table's rows in one partition.
type slice struct {
	table     client.Table
	partition int
}

// eachSlice visits them side by side, and stops at the first error. Neighbouring
// partitions belong to different groups, so the work spreads over the leaders.
func eachSlice(ctx context.Context, tables []client.Table, partitions int, visit func(context.Context, slice) error) error {
	return eachOf(ctx, byTable(tables, partitions), visit)
}

func byTable(tables []client.Table, partitions int) iter.Seq[slice] {
	return slicesOf(tables, 0, partitions)
}

func slicesOf(tables []client.Table, first, end int) iter.Seq[slice] {
	return func(yield func(slice) bool) {
		for _, table := range tables {
			for p := first; p < end; p++ {
				if !yield(slice{table, p}) {
					return
				}
			}
		}
	}
}

// byPartitions goes through all the tables of a few partitions before the next few, since a salvage must load a partition whole.
// Each model has partitions of its own, so a release's tables stay together.
func byPartitions(tables []client.Table, partitions int) iter.Seq[slice] {
	tables = slices.SortedStableFunc(slices.Values(tables), func(a, b client.Table) int { return cmp.Compare(a.Release(), b.Release()) })
	return func(yield func(slice) bool) {
		for first := 0; first < partitions; first += PartitionsAtOnce {
			for s := range slicesOf(tables, first, min(first+PartitionsAtOnce, partitions)) {
				if !yield(s) {
					return
				}
			}
		}
	}
}

func eachOf(ctx context.Context, all iter.Seq[slice], visit func(context.Context, slice) error) error {
	tasks, running := errgroup.WithContext(ctx)
	tasks.SetLimit(workers)
	for s := range all {
		if running.Err() != nil {
			break
		}
		tasks.Go(func() error { return visit(running, s) })
	}
	if err := tasks.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}

// callWithTimeout makes a call that would otherwise wait for ever for an origin that is down.
func callWithTimeout[Request, Response any](ctx context.Context, call func(context.Context, Request) (Response, error), request Request) (Response, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return call(ctx, request)
}

// choose returns the named tables, or all if none is named.
func choose(tables []client.Table, names []string) ([]client.Table, error) {
	if len(names) == 0 {
		return tables, nil
	}
	wanted := map[string]bool{}
	for _, name := range names {
		wanted[catalog.Recorded(name)] = true
	}
	var chosen []client.Table
	for _, table := range tables {
		if wanted[table.Name] {
			chosen = append(chosen, table)
			delete(wanted, table.Name)
		}
	}
	for name := range wanted {
		return nil, fmt.Errorf("--table: the cluster has no table %q: add it to the configuration first", name)
	}
	return chosen, nil
}

func idOf(table client.Table) row.Table {
	return row.NewTable(table.Name, row.Format(table.Format), table.Dimension)
}

// types names the tensor type of each format. An int8 row is its fused bytes.
var types = map[client.Format]string{client.FP32: "F32", client.FP16: "F16", client.BF16: "BF16", client.Int8: "U8"}

// formatOf returns the format that a tensor type holds, or zero.
func formatOf(tensorType string) client.Format {
	for format, name := range types {
		if name == tensorType {
			return format
		}
	}
	return 0
}

// elements returns how many of its tensor type a row of that many bytes has.
func elements(format client.Format, bytes int) int64 {
	return int64(bytes / row.Format(format).WeightBytes())
}
