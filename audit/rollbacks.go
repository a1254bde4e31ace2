//go:build linux

package main

import (
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"time"
)

// restorePeriod is the time between the restore points of shortHistory.
const restorePeriod = 10 * second

func shortHistory(l *layout) { l.history = 30 * restorePeriod }

// isRolledBack goes by the text in docs/rollback.md, so that the audit builds with the clients of earlier versions.
func isRolledBack(err error) bool { return strings.Contains(err.Error(), "a rollback has stopped") }

// rollbacks follows docs/rollback.md. Only one origin node ever loses its folder, so some node has each part of the history.
func rollbacks(r *run) {
	unlucky := pick(r.random, r.origins())
	spoilUnlucky := func(r *run, random *rand.Rand) { r.restartOnBadFolder(unlucky, random) }
	r.rollBackAmong(func() {
		r.chaos(length, 4,
			[]mischief{restart("origin"), cutPower("origin"), freeze("origin"), spoilUnlucky, isolate("origin"), loseAcknowledgements, restartOrigin},
			[]mischief{restart("relay", "host"), badFolder("relay", "host"), cutSiblings, cutLink, restartRegion})
	})
}

// rollBackAmong rolls the base release back again and again during some faults, and once more after them.
func (r *run) rollBackAmong(faults func()) {
	waitForFaults := r.inBackground(faults)
	defer waitForFaults()
	for until := time.Now().Add(length); time.Now().Before(until); {
		time.Sleep(between(r.random, 5, 15))
		if !r.undo(func() { time.Sleep(moments(r.random, 10)) }) {
			return
		}
	}
	waitForFaults()
	r.undo(func() { r.await("every host has the restored rows", "P92", limit, r.differences) })
}

// undo exports a recent restore point, rolls back to it, and lets the writers go on after whileStopped.
func (r *run) undo(whileStopped func()) (succeeded bool) {
	// The point may be from before an earlier rollback, or within it, but not from before the first load.
	ago := min(between(r.random, 0, 30), r.now()-20*second)
	point := time.Now().Add(-max(ago, 0)).Truncate(restorePeriod)
	at, text := point.Sub(r.began), point.UTC().Format(time.RFC3339)
	exported := r.exportAt(text)
	if exported == nil {
		return false
	}
	r.update(func(record *Record) { record.Pasts = append(record.Pasts, Past{"the export", at, exported}) })

	// These writers take no notice of being stopped. One is opened before the rollback, and one after it.
	ctx, cancel := context.WithCancel(r.ctx)
	defer cancel()
	r.readers.Go(func() { r.trainCarelessly(ctx, "stubborn") })

	// The rollback is in the record as a publish of every row with no acknowledgement, which cannot land once it is done.
	r.fault("rollback", "to", seconds(at))
	b := &Batch{Writer: rollbackWriter + seconds(r.now()), Sent: r.now(), Impatient: true}
	command := []string{"rollback", "--release", baseRelease, "--to", text}
	if r.wasRollingBack(at) {
		command = append(command, "--force")
	}
	r.interruptRollback(command)
	succeeded = r.insist("P94", command...)
	r.finish(b, nil, errors.New("a rollback gives no versions"))
	r.opened(b.Writer)
	if !succeeded { // It may have restored any of the rows, and may go on doing so.
		b.setRows(exported)
		r.update(func(record *Record) { record.Batches = append(record.Batches, b) })
		return false
	}
	r.readers.Go(func() { r.trainCarelessly(ctx, "restarted") })
	whileStopped()
	restored := r.awaitCensusFor(length + time.Minute) // A cold start beside a cut region may last as long as the faults.
	for row := range restored {
		restored[row].Version = 0
	}
	b.setRows(restored)
	r.update(func(record *Record) {
		record.Batches = append(record.Batches, b)
		record.Pasts = append(record.Pasts, Past{b.Writer, at, restored})
		record.Rollbacks = append(record.Rollbacks, Rollback{Done: b.Done, ResumeBegan: r.now()})
	})
	succeeded = r.insist("P94", "rollback", "--release", baseRelease, "--resume-writers")
	time.Sleep(2 * second) // For the stopped writers to try again.
	return succeeded
}

// setRows makes a batch a publish of every row's state.
func (b *Batch) setRows(states []Seen) {
	for row, state := range states {
		b.Rows = append(b.Rows, int32(row))
		b.Hashes = append(b.Hashes, state.Hash)
	}
}

// rollbackWriter begins the name under which a rollback is in the record.
const rollbackWriter = "the rollback at "

// wasRollingBack says whether a rollback may have been running at some moment. docs/rollback.md asks for --force to go back to it.
func (r *run) wasRollingBack(at moment) (was bool) {
	r.update(func(record *Record) {
		was = slices.ContainsFunc(record.Batches, func(b *Batch) bool {
			return strings.HasPrefix(b.Writer, rollbackWriter) && b.Sent <= at && at <= b.Done
		})
	})
	return was
}

// interruptRollback gives the command and kills it, and half of the time an origin node as well.
func (r *run) interruptRollback(command []string) {
	r.command(between(r.random, 0.05, 0.8), command...)
	n := pick(r.random, r.origins())
	if r.random.IntN(2) == 0 {
		using(one(n), func() { r.powerOff(n)() })
	}
}

// exportAt returns every row as an export of a past time has it, or nil if the export fails.
func (r *run) exportAt(at string) []Seen {
	r.fault("export-at")
	folder := r.path("past")
	defer os.RemoveAll(folder)
	if !r.insist("P95", "export", folder, "--release", baseRelease, "--at", at) {
		return nil
	}
	rows := make([]Seen, len(r.model.rows))
	for row := range rows {
		rows[row].Row = int32(row)
	}
	for _, s := range r.readSnapshot(folder) {
		rows[s.Row] = s
	}
	return rows
}
