package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"time"

	"github.com/larkfeed/freshet/lab/binary"
	"github.com/larkfeed/freshet/lab/folder"
	"github.com/larkfeed/freshet/lab/process"
)

const (
	// patience is how long nodes get to catch up while the writes go on, and lastPatience how long once they have stopped.
	patience     = time.Minute
	lastPatience = 5 * time.Minute
	// quiet is how long nodes must stay caught up, for that to count.
	quiet = 3 * time.Second
	// fullLoadRate is the rows a second of the first load, which is not measured.
	fullLoadRate = 400e3
	// leastShareOfRate is how much of the rate the stand-in must write, for a run to say anything about that rate.
	leastShareOfRate = 0.99
)

type options struct {
	shape
	seed     uint64
	loadRate float64
	// program is built if it is empty.
	program, folders, logs string
	progress               func(line string)
	// tamper, if set, may change a value after the ledger has noted it and before the origin has it.
	tamper func(id uint64, value []byte)
}

// A run is one case, from the start of the nodes to the last check.
type run struct {
	options
	began   time.Time
	shard   *shard
	ledger  *ledger
	trainer *trainer
	result  *result
}

// measure returns an error only if the run could not be made. What the nodes did wrong is in the result.
func measure(ctx context.Context, o options) (_ *result, err error) {
	r := &run{options: o, began: time.Now(), result: newResult()}
	scratch, remove, err := folder.ScratchIn(o.folders)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, remove()) }()
	if err := os.MkdirAll(o.logs, 0o755); err != nil {
		return nil, err
	}
	if r.program == "" {
		// The folders may be where nothing can be executed.
		built, remove, err := folder.Scratch()
		if err != nil {
			return nil, err
		}
		defer remove()
		if r.program, err = binary.Build(ctx, binary.Freshet, built, false); err != nil {
			return nil, err
		}
	}
	r.shard, err = newShard(ctx, r.options, scratch, func(n *node, err error) { r.result.violate(died, n.name, "%v", err) })
	if err != nil {
		return nil, err
	}
	var background sync.WaitGroup
	defer background.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	defer r.shard.stop()
	if err := r.start(ctx, &background); err != nil {
		return nil, err
	}
	for _, step := range []func(context.Context) error{r.load, r.write, r.checkAll} {
		if err := step(ctx); err != nil {
			return nil, err
		}
	}
	r.result.close()
	return r.result, nil
}

func (r *run) start(ctx context.Context, background *sync.WaitGroup) error {
	values, err := drawValues(r.seed)
	if err != nil {
		return err
	}
	origin, err := startOrigin(ctx, r.shard.config, r.shard.certs, r.logs, background)
	if err != nil {
		return err
	}
	r.ledger = newLedger(values, r.seed, r.rows, r.partitions, origin.partitionOf)
	r.trainer = startTrainer(ctx, origin, r.ledger, r.tamper, background)
	if err := each(r.shard.nodes(), (*node).Start); err != nil {
		return err
	}
	for i, n := range r.shard.nodes() {
		if err := n.dial(ctx); err != nil {
			return err
		}
		n.watch = newWatch(n.name, n.client, r.ledger, r.result, r.seed+uint64(i))
		background.Go(func() { n.watch.run(ctx) })
	}
	return nil
}

func (r *run) load(ctx context.Context) error {
	r.say("loading %d rows", r.rows)
	r.trainer.setRate(r.loadRate)
	for !r.ledger.loaded() {
		if err := sleep(ctx, 50*time.Millisecond); err != nil {
			return err
		}
	}
	r.trainer.setRate(0)
	return r.level(ctx, r.shard.nodes())
}

func (r *run) write(ctx context.Context) error {
	r.say("writing %.0f rows a second", r.rate)
	excuse(r.shard.nodes(), none)
	asked, written := r.trainer.rowsAskedFor(), r.ledger.rowsWritten()
	before := process.MachineLoad()
	r.trainer.setRate(r.rate)
	if err := errors.Join(sleep(ctx, r.steady), r.play(r, ctx)); err != nil {
		return err
	}
	load := process.MachineLoad().Since(before)
	r.result.set("stolen_s", load.Stolen.Seconds())
	r.result.set("stolen_percent", 100*float64(load.Stolen)/float64(max(load.Busy+load.Idle, 1)))
	r.trainer.setRate(0)
	r.say("the writes have stopped")
	if err := r.level(ctx, r.shard.nodes()); err != nil {
		return err
	}
	if share := float64(r.ledger.rowsWritten()-written) / (r.trainer.rowsAskedFor() - asked); share < leastShareOfRate {
		r.result.violate(tooSlow, "the origin", "it wrote %.1f%% of the rows that were due", 100*share)
	}
	return nil
}

// timeRecovery sets a figure to how long some nodes take from now to catch up, and then lets the shard run steadily for a while.
//
// If they take too long it stops the writes until they have, so that the next fault can be measured too.
// The figure is then less than the true one, and more than the patience.
func (r *run) timeRecovery(ctx context.Context, figure string, nodes []*node) error {
	began := time.Now()
	at, caughtUp, err := awaitCaughtUp(ctx, nodes, began, patience)
	if err == nil && !caughtUp {
		r.result.violate(notCaughtUp, figure, "some nodes were still behind after %v, so the writes were stopped for them", patience)
		r.trainer.setRate(0)
		err = r.level(ctx, nodes)
		at = lastBehind(nodes, began)
		r.trainer.setRate(r.rate)
	}
	if err != nil {
		return err
	}
	r.result.set(figure, at.Sub(began).Seconds())
	r.say("%s is %.2f", figure, at.Sub(began).Seconds())
	excuse(nodes, none)
	return sleep(ctx, r.steady)
}

// level waits for nodes to catch up, while nothing is written.
func (r *run) level(ctx context.Context, nodes []*node) error {
	_, caughtUp, err := awaitCaughtUp(ctx, nodes, time.Now(), lastPatience)
	if err == nil && !caughtUp {
		r.result.violate(notCaughtUp, "the shard", "some nodes were still behind %v after the writes had stopped", lastPatience)
	}
	return err
}

// awaitCaughtUp returns the moment from which all of some nodes stayed caught up, unless that is more than a limit after began.
func awaitCaughtUp(ctx context.Context, nodes []*node, began time.Time, limit time.Duration) (at time.Time, caughtUp bool, err error) {
	for err == nil {
		at = lastBehind(nodes, began)
		if at.Sub(began) > limit {
			return at, false, nil
		}
		caughtUp = true
		for _, n := range nodes {
			caughtUp = caughtUp && n.watch.lastAnswer().Sub(at) > quiet
		}
		if caughtUp {
			return at, true, nil
		}
		err = sleep(ctx, lookupEvery)
	}
	return at, false, err
}

// lastBehind returns when any of some nodes was last not known to be caught up, or since if that is later.
func lastBehind(nodes []*node, since time.Time) time.Time {
	for _, n := range nodes {
		if at := n.watch.lastBehind(); at.After(since) {
			since = at
		}
	}
	return since
}

// kill first reads what the nodes would forget.
func (r *run) kill(ctx context.Context, nodes []*node) {
	together(nodes, func(n *node) { r.checkMended(ctx, n) })
	together(nodes, (*node).Kill)
}

func (r *run) checkAll(ctx context.Context) error {
	r.say("checking every row of every node")
	excuse(r.shard.nodes(), down) // a scan may crowd out lookups
	together(r.shard.nodes(), func(n *node) {
		r.checkRows(ctx, n)
		r.checkMended(ctx, n)
	})
	r.say("done")
	return ctx.Err()
}

// checkRows requires a node to hold the last value of every row, and no other row.
func (r *run) checkRows(ctx context.Context, n *node) {
	seen, count := make([]bool, r.rows), 0
	checker := r.ledger.checker()
	for page, err := range n.client.Scan(ctx, table) {
		if err != nil {
			r.result.violate(unchecked, n.name, "its scan failed: %v", err)
			return
		}
		for i, id := range page.IDs {
			row, err := checker.check(id, page.Versions[i], page.Value(i))
			switch {
			case err != nil:
				r.result.violate(wrongAtEnd, n.name, "%v", err)
			case !row.supersededAt.IsZero():
				r.result.violate(wrongAtEnd, n.name, "row %d lacks its last write", id)
			}
			if row.number >= 0 && !seen[row.number] {
				seen[row.number] = true
				count++
			}
		}
		r.result.checked.Add(int64(len(page.IDs)))
	}
	if count != r.rows {
		r.result.violate(wrongAtEnd, n.name, "it has %d of the %d rows", count, r.rows)
	}
}

// checkMended finds rows that were wrong, and that an audit put right before any lookup met them.
func (r *run) checkMended(ctx context.Context, n *node) {
	mended, err := n.metric(ctx, "freshet_rows_mended_total")
	if err != nil {
		r.result.violate(unchecked, n.name, "%v", err)
	} else if mended > 0 {
		r.result.violate(wrongMended, n.name, "audits mended %.0f rows", mended)
	}
}

func (r *run) say(format string, arguments ...any) {
	r.progress(fmt.Sprintf("%5.0fs  ", time.Since(r.began).Seconds()) + fmt.Sprintf(format, arguments...))
}

func sleep(ctx context.Context, length time.Duration) error {
	select {
	case <-ctx.Done():
	case <-time.After(length):
	}
	return ctx.Err()
}
