package catalog

import (
	"fmt"
	"strings"
	"time"
)

// A run is one course of training. Its name describes a table's rows, so it lies in the table's receipt:
// a rollback takes it back with the rows, and the regions hand it to a restored origin.

// mostRuns bounds how many changes of its run a receipt remembers. Before those, it had none.
const mostRuns = 8

// runHistory has a word "SINCE:RUN" for each change, oldest first, with the time in Unix microseconds.
// It is a string so that receipts stay comparable.
type runHistory string

type runChange struct {
	since int64
	run   uint64
}

func (h runHistory) changes() (all []runChange) {
	for word := range strings.FieldsSeq(string(h)) {
		var change runChange
		_, _ = fmt.Sscanf(word, "%d:%x", &change.since, &change.run) // only SetRun writes these
		all = append(all, change)
	}
	return all
}

// Run names the run whose weights the table has. It is zero if there is none, as after an import.
func (r Receipt) Run() (run uint64) {
	for _, change := range r.Runs.changes() {
		run = change.run
	}
	return run
}

func (r Receipt) runAt(moment time.Time) (run uint64) {
	for _, change := range r.Runs.changes() {
		if change.since <= moment.UnixMicro() {
			run = change.run
		}
	}
	return run
}

// SetRun says which run a table's rows are of from a point on. The table must have been opened.
func (e Edit) SetRun(name string, run uint64, from Point) {
	table := e.draft.Tables[name]
	receipt, recorded := e.draft.Receipts.Tables[table]
	if !recorded || receipt.Run() == run {
		return
	}
	words := append(strings.Fields(string(receipt.Runs)), fmt.Sprintf("%d:%x", from.Versions[0].Time().UnixMicro(), run))
	receipt.Runs = runHistory(strings.Join(words[max(len(words)-mostRuns, 0):], " "))
	e.draft.Receipts.put(table, receipt)
}

// OfferRun is SetRun for a table that has no run. Of several ranks that begin together, the first gives the name.
func (e Edit) OfferRun(name string, run uint64, from Point) {
	if e.draft.ReceiptOf(e.draft.Tables[name]).Run() == 0 {
		e.SetRun(name, run, from)
	}
}

// RestoreRuns gives some tables, by their full names, the runs of a rollback's restore point. The point is the rollback's end.
func (e Edit) RestoreRuns(tables []string, to time.Time, point Point) {
	for _, name := range tables {
		e.SetRun(name, e.draft.ReceiptOf(e.draft.Tables[name]).runAt(to), point)
	}
}
