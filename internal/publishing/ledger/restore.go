package ledger

// A group's leader restores rows one entry at a time. It reads the history from Stop.Undone on, and leaves out each record
// whose row has been restored already: while the writers are stopped, those are the rows above Stop.At. So only a row's
// first record counts, an entry may end anywhere, and a new leader needs to know nothing but the Stop.
//
// An entry applies only if no other has since the leader looked at the rows. It carries the values, so replay needs no history.

import (
	"encoding/json"
	"time"

	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/publishing/batch"
	"github.com/larkfeed/freshet/internal/publishing/group"
	"github.com/larkfeed/freshet/internal/publishing/undo"
)

// kindRestore is followed by a merged entry. Its first part is a restoreStep, and the others are publishes with no writer.
const kindRestore = 82

// RowOverhead is what a row counts for beside its value, in a limit of bytes.
const RowOverhead = 8

// restoreStep says how a restoring entry changes its Stop.
type restoreStep struct {
	Release string
	// ID and Steps are what the Stop must have.
	ID, Steps uint64
	Undone    row.Version
	Counts    Counts
}

// TablesOf lists a release's tables, as far as the group has logged them. It may be called at any time.
func (l *Ledger) TablesOf(release string) (tables []row.Table) {
	if known := l.Catalog(); known != nil {
		for _, id := range known.TablesOf(release) {
			tables = append(tables, id)
		}
	}
	return tables
}

// RestoreEntry returns the entry that takes an unfinished Stop further, by about so many bytes at most. It also returns the rows in it.
func (v View) RestoreEntry(wall time.Time, stop Stop, source undo.Source, maxBytes int) ([]byte, Counts, error) {
	query, err := v.Query(stop.Point(), stop.At, v.ledger.TablesOf(stop.Release))
	if err != nil {
		return nil, Counts{}, err
	}
	query.After = stop.Undone
	page, err := source(query)
	if err != nil {
		return nil, Counts{}, err
	}
	needed, err := v.notYetRestored(stop, page)
	if err != nil {
		return nil, Counts{}, err
	}
	step := restoreStep{Release: stop.Release, ID: stop.ID, Steps: stop.Steps, Undone: page.Through}
	for i, record := range needed {
		if maxBytes <= 0 || i == batch.MaxRows {
			needed = needed[:i]
			step.Undone = record.Changed - 1
			break
		}
		maxBytes -= len(record.Value) + RowOverhead
		step.Counts.add(record.Row)
	}
	parts := [][]byte{jsonEntry(kindRestore, step)}
	for _, b := range batchesOf(needed) {
		part, err := PublishEntry(wall, Stamp{}, *b, v.ledger.shape, v.ledger.group)
		if err != nil {
			return nil, Counts{}, err
		}
		parts = append(parts, part)
	}
	// The parts have checksums of their own by now, so that of the page can be let go.
	if err := undo.Decode(page.Runs, func(undo.Record) {}); err != nil {
		return nil, Counts{}, err
	}
	entry := MergedEntry(1, parts)
	entry[0] = kindRestore
	return entry, step.Counts, nil
}

// notYetRestored returns the records of a page that would change their rows.
func (v View) notYetRestored(stop Stop, page undo.Page) (needed []undo.Record, _ error) {
	type rowName struct {
		table row.Table
		key   row.Key
	}
	var records []undo.Record
	if err := undo.Decode(page.Runs, func(r undo.Record) { records = append(records, r) }); err != nil {
		return nil, err
	}
	seen := make(map[rowName]bool, len(records))
	for _, record := range records {
		name := rowName{record.Table, record.Key}
		if seen[name] {
			continue
		}
		seen[name] = true
		readable := v.Read(record.Table, []row.Key{record.Key}, func(_ int, present row.Row) {
			if !isRestored(stop, record, present) {
				needed = append(needed, record)
			}
		})
		if !readable {
			return nil, group.ErrNotLeader
		}
	}
	return needed, nil
}

func isRestored(stop Stop, record undo.Record, present row.Row) bool {
	if present.Deleted() {
		return record.Deleted() // a row that is not found has the frontier's version, which says nothing
	}
	return present.Version > stop.At
}

// batchesOf makes one batch for each table, and one for each dense layer.
func batchesOf(records []undo.Record) (batches []*batch.Batch) {
	byTable := map[row.Table]*batch.Batch{}
	for _, record := range records {
		b := byTable[record.Table]
		if b == nil || record.Table.Dense() {
			b = &batch.Batch{Table: record.Table}
			byTable[record.Table] = b
			batches = append(batches, b)
		}
		if record.Deleted() {
			b.Deletes = append(b.Deletes, record.Table.ID(record.Key))
		} else {
			b.IDs = append(b.IDs, record.Table.ID(record.Key))
			b.Values = append(b.Values, record.Value...)
		}
	}
	return batches
}

func (l *Ledger) applyRestore(now time.Duration, body []byte) error {
	var parts [][]byte
	if len(body) > 0 {
		parts = Parts(body)
	}
	var step restoreStep
	if len(parts) == 0 || json.Unmarshal(parts[0][1:], &step) != nil {
		return errMalformed
	}
	next := l.currentRollbacks()
	stop := next.Stops[step.Release]
	if stop.ID != step.ID || stop.Steps != step.Steps || stop.At.Era() != l.version.Era() {
		return ErrSuperseded
	}
	for _, part := range parts[1:] {
		p, err := parsePublish(part[1:])
		if err == nil {
			p.restoring = true
			p.bulk = true
			_, err = l.publish(now, kindPublish, p)
		}
		if err != nil {
			return err
		}
	}
	// Only now, so that whoever sees the new Stop sees its rows too.
	stop.Steps++
	stop.Undone = step.Undone
	stop.Counts = stop.Counts.Plus(step.Counts)
	next.Stops = with(next.Stops, stop.Release, stop)
	l.rollbacks.Store(&next)
	return nil
}
