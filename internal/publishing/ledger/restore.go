package ledger

// A group's leader restores rows one entry at a time. It reads the history from Stop.Undone on, and leaves out each record
// whose row has been restored already: while the writers are stopped, those are the rows above Stop.At. So only a row's
// first record counts, an entry may end anywhere, and a new leader needs to know nothing but the Stop.
//
// It goes through the history twice. The first pass takes the rows whose bad values still wait for a link, and dense layers.
// Otherwise deadlines would send those values while the rollback is paced, and each such row would cross twice.
//
// An entry applies only if no other has since the leader looked at the rows. It carries the values, so replay needs no history.

import (
	"encoding/json"
	"slices"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/exporter"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/publishing/batch"
	"github.com/larkfeed/freshet/internal/publishing/entry"
	"github.com/larkfeed/freshet/internal/publishing/group"
	"github.com/larkfeed/freshet/internal/publishing/undo"
)

// RowOverhead is what a row counts for beside its value, in a limit of bytes.
const RowOverhead = 8

// mostWaitingBytes bounds the rows of one entry that do not count against its limit.
const mostWaitingBytes = 4 << 20

// restoreStep says how a restoring entry changes its Stop.
type restoreStep struct {
	Release string
	// ID and Steps are what the Stop must have.
	ID, Steps        uint64
	Recalled, Undone row.Version
	Counts           Counts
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

// RestoreEntry returns the entry that takes an unfinished Stop further, and adds about so many bytes at most to the backlogs. It also returns the rows in it.
func (v View) RestoreEntry(wall time.Time, stop Stop, source undo.Source, maxBytes int) ([]byte, Counts, error) {
	query, err := v.queryByVersion(stop.Point(), stop.At, v.ledger.TablesOf(stop.Release))
	if err != nil {
		return nil, Counts{}, err
	}
	step := restoreStep{Release: stop.Release, ID: stop.ID, Steps: stop.Steps, Recalled: stop.Recalled, Undone: stop.Undone}
	firstPass, cursor := stop.Recalled < stop.At, &step.Undone
	if firstPass {
		cursor = &step.Recalled
	}
	query.After = *cursor
	page, err := source(query)
	if err != nil {
		return nil, Counts{}, err
	}
	needed, err := v.notYetRestored(stop, page)
	if err != nil {
		return nil, Counts{}, err
	}
	*cursor = page.Through
	var taken []undo.Record
	for _, record := range needed {
		pending := record.present.Pending > 0
		// A record with no value must wait for its turn, since its row may have an earlier one.
		isUrgent := !record.Deleted() && (pending || record.Table.Dense())
		if firstPass && !isUrgent {
			continue
		}
		if step.Counts.AddedBytes() >= maxBytes || len(taken) == batch.MaxRows {
			*cursor = record.Changed - 1
			break
		}
		taken = append(taken, record.Record)
		step.Counts.add(record.Row)
		// A row that a region has had a bad value of waits as a small step from that one, and will cross as a large step.
		addsNothing := pending && record.present.Sent == 0 && !record.Table.Dense()
		if addsNothing && step.Counts.WaitingBytes < mostWaitingBytes {
			step.Counts.WaitingBytes += uint64(len(record.Value) + RowOverhead)
		}
	}
	parts := [][]byte{jsonEntry(entry.KindRestore, step)}
	for _, b := range batchesOf(taken) {
		part, err := entry.EncodePublish(wall, entry.Stamp{}, *b, v.ledger.shape, v.ledger.group)
		if err != nil {
			return nil, Counts{}, err
		}
		parts = append(parts, part)
	}
	// The parts have checksums of their own by now, so that of the page can be let go.
	if err := undo.Decode(page.Runs, func(undo.Record) {}); err != nil {
		return nil, Counts{}, err
	}
	data := entry.Merge(1, parts)
	data[0] = entry.KindRestore
	return data, step.Counts, nil
}

// candidate is a record, with how its row stands now.
type candidate struct {
	undo.Record
	present exporter.Standing
}

// notYetRestored returns the records of a page that would change their rows.
func (v View) notYetRestored(stop Stop, page undo.Page) (candidates []candidate, _ error) {
	type rowName struct {
		table row.Table
		key   row.Key
	}
	seen := map[rowName]bool{}
	err := undo.Decode(page.Runs, func(r undo.Record) {
		if name := (rowName{r.Table, r.Key}); !seen[name] {
			seen[name] = true
			candidates = append(candidates, candidate{Record: r})
		}
	})
	if err != nil {
		return nil, err
	}
	if !v.lookUp(candidates) {
		return nil, group.ErrNotLeader
	}
	return slices.DeleteFunc(candidates, func(c candidate) bool { return isRestored(stop, c.Record, c.present) }), nil
}

// lookUp fills in how the rows stand. It takes a copy's lock for many rows at a time, since senders hold it for long. It reports as Read does.
func (v View) lookUp(candidates []candidate) bool {
	const rowsUnderLock = 256
	type place struct {
		copy  int
		table row.Table
	}
	l := v.ledger
	l.swapping.RLock()
	defer l.swapping.RUnlock()
	byPlace := map[place][]*candidate{}
	for i, c := range candidates {
		at, ok := l.copyOfRow(c.Table, c.Key)
		if !ok || v.incarnation != l.incarnation || l.missedEntry.Load() {
			return false
		}
		byPlace[place{at, c.Table}] = append(byPlace[place{at, c.Table}], &candidates[i])
	}
	for at, all := range byPlace {
		for some := range slices.Chunk(all, rowsUnderLock) {
			keys, changes := make([]row.Key, len(some)), make([]row.Version, len(some))
			for i, c := range some {
				keys[i], changes[i] = c.Key, c.Changed
			}
			for i, standing := range l.copies[at.copy].Standings(at.table, keys, changes) {
				some[i].present = standing
			}
		}
	}
	return !slices.ContainsFunc(l.copies, (*exporter.Copy).Damaged)
}

func isRestored(stop Stop, record undo.Record, present exporter.Standing) bool {
	if present.Deleted {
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

func parseRestore(body []byte) (step restoreStep, publishes [][]byte, _ error) {
	var parts [][]byte
	if len(body) > 0 {
		parts = entry.Parts(body)
	}
	if len(parts) == 0 || json.Unmarshal(parts[0][1:], &step) != nil {
		return step, nil, entry.ErrMalformed
	}
	return step, parts[1:], nil
}

func (l *Ledger) applyRestore(now time.Duration, body []byte) error {
	step, publishes, err := parseRestore(body)
	if err != nil {
		return err
	}
	next := l.currentRollbacks()
	stop := next.Stops[step.Release]
	if stop.ID != step.ID || stop.Steps != step.Steps || stop.At < l.history.Restamped {
		return ErrSuperseded
	}
	for _, part := range publishes {
		if _, err := l.commit(now, part, byRollback); err != nil {
			return err
		}
	}
	// Only now, so that whoever sees the new Stop sees its rows too.
	stop.Steps++
	stop.Recalled = step.Recalled
	stop.Undone = step.Undone
	stop.Counts = stop.Counts.Plus(step.Counts)
	if stop.Finished() {
		l.lastRestored.Store(new(with(l.LastRestored(), stop.Release, stop)))
	}
	next.Stops = with(next.Stops, stop.Release, stop)
	l.rollbacks.Store(&next)
	return nil
}
