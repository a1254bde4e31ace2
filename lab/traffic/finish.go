package traffic

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larkfeed/freshet/lab/tally"
	"github.com/larkfeed/freshet/lab/workload"
)

const (
	// parallelAudits limits the scans and origin reads that run at once.
	parallelAudits = 12
	// auditRows is how many rows are drawn to see whether a full audit is worth it.
	auditRows = 200
	// auditPause and originTimeout are real times.
	auditPause    = 250 * time.Millisecond
	originTimeout = 30 * time.Second
)

// AwaitHosts waits until every host holds the loaded model, bit for bit.
func (t *Traffic) AwaitHosts(ctx context.Context) error {
	return errors.Join(t.converge(ctx, func() bool { return true })...)
}

// Finish ends the publishes and makes the last checks: that the origin has all
// it acknowledged, that all hosts converge within the given time, and that the
// run had enough traffic. A nil origin or a zero time leaves that check out.
// What it finds is in the Result; it fails only if the context ends.
func (t *Traffic) Finish(ctx context.Context, origin Reader, convergeWithin time.Duration) error {
	if err := drain(ctx, t.outboxes...); err != nil {
		t.violate(tally.Traffic, "the last rows were not published, so nothing could be compared: %v", err)
		return ctx.Err()
	}
	deadline := t.now() + convergeWithin
	var checks sync.WaitGroup
	if origin != nil {
		checks.Go(func() { t.auditOrigin(ctx, origin) })
	}
	if convergeWithin > 0 {
		for _, err := range t.converge(ctx, func() bool { return t.now() < deadline }) {
			t.violate(tally.Converge, "%v after the last write, %v", convergeWithin, err)
		}
	}
	checks.Wait()
	t.update(func(r *tally.Result) { r.CheckTraffic(t.now()) })
	return ctx.Err()
}

// auditOrigin reads every row back. All the last states were acknowledged, so
// any other answer is a lost write.
func (t *Traffic) auditOrigin(ctx context.Context, origin Reader) {
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(parallelAudits)
	for _, ofPartition := range inTurn(t.rowsByPartition(), t.options.Slice) {
		for _, rows := range t.batches(ofPartition, 1000) {
			if ctx.Err() == nil {
				reads.Go(func() error { return t.auditOriginRows(ctx, origin, rows) })
			}
		}
	}
	if err := reads.Wait(); err != nil {
		t.violate(tally.Durable, "%v", err)
	}
}

// rowsByPartition sorts the rows so that a read of many asks one Raft group, and not each for a few.
func (t *Traffic) rowsByPartition() [][]int {
	sorted := make([][]int, max(t.options.Partitions, 1))
	for row := range t.model.Rows() {
		name, id := t.model.Name(row)
		partition := keyOf(t.tables[name].seed, id) % uint64(len(sorted))
		sorted[partition] = append(sorted[partition], row)
	}
	return sorted
}

// inTurn has each slice begin at another place in a list, so that they do not all ask the same node at once.
func inTurn[T any](list []T, slice workload.Slice) []T {
	first := len(list) * slice.Index / max(slice.Count, 1)
	return slices.Concat(list[first:], list[:first])
}

func (t *Traffic) auditOriginRows(ctx context.Context, origin Reader, rows []int) error {
	for began := time.Now(); time.Since(began) < originTimeout && ctx.Err() == nil; sleep(ctx, auditPause) {
		answers := t.ask(ctx, origin, rows, publishTimeout)
		if slices.ContainsFunc(answers, func(a Answer) bool { return a.Failed }) {
			continue
		}
		for i, answer := range answers {
			if !t.record.IsLast(rows[i], answer.Version, answer.Value) {
				t.violate(tally.Durable, "the origin has %s at version %d, which is not what it last acknowledged", t.describe(rows[i]), answer.Version)
			}
		}
		t.update(func(r *tally.Result) { r.RowsChecked += int64(len(rows)) })
		return nil
	}
	return fmt.Errorf("the origin did not return %s in %v", t.describe(rows[0]), originTimeout)
}

// converge audits each host until it passes, or until it fails an audit that
// began when there was no more time. It returns what is still wrong.
func (t *Traffic) converge(ctx context.Context, inTime func() bool) []error {
	t.mu.Lock()
	regions := t.regions
	t.mu.Unlock()
	var members []member
	var problems []error
	for _, r := range regions {
		members = append(members, t.members(r)...)
		problems = append(problems, t.checkCover(r))
	}
	ofHosts := make([]error, len(members))
	turns := make(chan struct{}, parallelAudits)
	var audits sync.WaitGroup
	for i, m := range inTurn(members, t.options.Slice) {
		turns <- struct{}{}
		audits.Go(func() {
			random := rand.New(rand.NewPCG(t.options.Seed, uint64(i)))
			for {
				again := inTime()
				ofHosts[i] = t.audit(ctx, m, random)
				<-turns
				if !again || ofHosts[i] == nil || !sleep(ctx, auditPause) {
					return
				}
				turns <- struct{}{}
			}
		})
	}
	audits.Wait()
	return slices.DeleteFunc(append(problems, ofHosts...), func(err error) bool { return err == nil })
}

// checkCover keeps hosts from converging by claiming no rows. A region that has
// no hosts yet is left to the check of the traffic.
func (t *Traffic) checkCover(r *region) error {
	members := t.members(r)
	for row := 0; row < t.model.Rows() && len(members) > 0; row += 1 + t.model.Rows()/10_000 {
		if !slices.ContainsFunc(members, func(m member) bool { return m.Holds(t.model.Name(row)) }) {
			return fmt.Errorf("no host of %s holds %s", r.name, t.describe(row))
		}
	}
	return nil
}

// audit returns nil if a host holds exactly the last state of all its rows.
func (t *Traffic) audit(ctx context.Context, m member, random *rand.Rand) error {
	for _, rows := range t.batches(t.drawHeld(random, m, auditRows), auditRows) {
		for i, answer := range t.lookUp(ctx, m.asker(tally.Audit), rows) {
			if answer.Failed {
				return fmt.Errorf("%s does not answer for %s", m.name, t.describe(rows[i]))
			}
			if !t.record.IsLast(rows[i], answer.Version, answer.Value) {
				return fmt.Errorf("%s still has %s at version %d", m.name, t.describe(rows[i]), answer.Version)
			}
		}
	}
	found, err := t.scan(ctx, m, tally.Audit, t.options.Slice.Part())
	switch {
	case err != nil:
		return fmt.Errorf("%s: %w", m.name, err)
	case found.behind > 0:
		return fmt.Errorf("%s is behind on %d rows, such as %s", m.name, found.behind, t.describe(found.example))
	case len(found.missing) > 0:
		return fmt.Errorf("%s lacks %d rows, such as %s", m.name, len(found.missing), t.describe(found.missing[0]))
	}
	return nil
}
