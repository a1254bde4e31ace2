package ledger

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/larkfeed/freshet/internal/feeding/exporter"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/publishing/group"
	"github.com/larkfeed/freshet/internal/publishing/undo"
)

// ErrNotUndoable says that something has happened since a restore point which no undo log records.
var ErrNotUndoable = errors.New("choose another time, or import an export")

// SetUndoLog has the ledger record the rows that it replaces. Call it before the ledger is used.
func (l *Ledger) SetUndoLog(log *undo.Log) { l.undo = log }

// Sync is part of group.Machine.
func (l *Ledger) Sync() { l.undo.Sync() }

// beginRecording comes before each version. endRecording follows before the lane does anything else.
func (l *Ledger) beginRecording(version row.Version) {
	l.endRecording()
	l.undo.Begin(l.version, version, l.history.TermOf(version).ID)
	l.recording = true
}

func (l *Ledger) endRecording() {
	if !l.recording {
		return
	}
	if l.newestDamaged() {
		l.undo.Discard() // the version's rows may not have been committed
	}
	l.undo.End()
	l.recording = false
}

// resumeRecording follows a reset or a load.
func (l *Ledger) resumeRecording() {
	newest := l.version
	for _, held := range l.copies {
		held.RLock()
		newest = max(newest, held.Partition.Rows.Ceiling())
		held.RUnlock()
	}
	l.undo.Resume(newest)
}

// Query returns the query for all that some tables had at a restore point, and have lost up to a version.
// It fails with ErrNotUndoable if the answer would not be exact.
func (v View) Query(point, through row.Version, tables []row.Table) (undo.Query, error) {
	if err := v.ledger.currentDating().check(point); err != nil {
		return undo.Query{}, err
	}
	query, err := v.queryByVersion(point, through, tables)
	return query, cmp.Or(err, v.ledger.currentChanges().checkOpenAt(point))
}

// queryByVersion is Query for a restore point that has been accepted already. A clock that goes wrong later changes nothing about it.
func (v View) queryByVersion(point, through row.Version, tables []row.Table) (query undo.Query, err error) {
	l := v.ledger
	l.swapping.RLock()
	defer l.swapping.RUnlock()
	if v.incarnation != l.incarnation || len(l.copies) == 0 {
		return query, group.ErrNotLeader
	}
	for _, held := range l.copies {
		if err := checkUndoable(held, point, tables); err != nil {
			return query, err
		}
	}
	l.copies[0].RLock()
	defer l.copies[0].RUnlock()
	terms := l.copies[0].Partition.Rows.History.Terms
	for len(terms) > 1 && terms[1].After < point {
		terms = terms[1:]
	}
	return undo.Query{Point: point, After: point - 1, Through: through, Terms: terms, Tables: tables}, nil
}

func checkUndoable(held *exporter.Copy, point row.Version, tables []row.Table) error {
	const layout = "15:04:05 UTC"
	held.RLock()
	defer held.RUnlock()
	rows := held.Partition.Rows
	if overridden := rows.History.Restamped; overridden >= point {
		return fmt.Errorf("the history does not reach back past the override at %s: %w", overridden.Time().Format(layout), ErrNotUndoable)
	}
	for _, id := range tables {
		table := rows.Existing(id)
		if table != nil && rows.DroppedAt(table) >= point {
			return fmt.Errorf("a table was dropped at %s, which cannot be undone: %w", table.Dropped.Time().Format(layout), ErrNotUndoable)
		}
	}
	return nil
}

// Counts are the rows that a rollback changes.
type Counts struct {
	// Restored get an earlier value, of so many Bytes in all. Deleted did not exist at the restore point.
	Restored, Deleted, Bytes uint64
	// WaitingBytes is the part of LinkBytes that took the place of values which had yet to be sent to any region.
	WaitingBytes uint64 `json:",omitempty"`
}

// Plus returns the sum of two counts.
func (c Counts) Plus(other Counts) Counts {
	return Counts{c.Restored + other.Restored, c.Deleted + other.Deleted, c.Bytes + other.Bytes, c.WaitingBytes + other.WaitingBytes}
}

// LinkBytes returns about what the rows take on a link, uncoded.
func (c Counts) LinkBytes() int { return int(c.Bytes + RowOverhead*(c.Restored+c.Deleted)) }

// AddedBytes returns how much of that is new to the regions' backlogs.
func (c Counts) AddedBytes() int { return c.LinkBytes() - int(c.WaitingBytes) }

func (c *Counts) add(r row.Row) {
	if r.Deleted() {
		c.Deleted++
	} else {
		c.Restored++
		c.Bytes += uint64(len(r.Value))
	}
}

// Count reads the whole answer to a query, and so proves that it can be read. A row that was
// deleted, lost its tombstone and was added again counts once more as Deleted.
func (v View) Count(source undo.Source, query undo.Query) (map[row.Table]*Counts, error) {
	counts := map[row.Table]*Counts{}
	for _, table := range query.Tables {
		counts[table] = &Counts{}
	}
	return counts, source.Each(query, func(r undo.Record) {
		changes := true
		if r.Deleted() {
			v.Read(r.Table, []row.Key{r.Key}, func(_ int, present row.Row) { changes = !present.Deleted() })
		}
		if table := counts[r.Table]; table != nil && changes {
			table.add(r.Row)
		}
	})
}
