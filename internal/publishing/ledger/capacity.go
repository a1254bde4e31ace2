package ledger

// A leader whose group has reached its capacity gives each publish the flag NoNewRows. Such a publish writes the rows
// that exist, and refuses the others. Its answer lists those as unchanged, with the version Refused.
//
// Only the leader measures the group, so the members' configurations may differ. They agree on which rows are refused,
// even if one replays the entry over an image that ran ahead: a row there is as the others saw it, or else newer than the entry.
// What they tell a retry is in refused_rows.go.

import (
	"slices"

	"github.com/larkfeed/freshet/internal/feeding/exporter"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/publishing/batch"
	"github.com/larkfeed/freshet/internal/storage/rowset"
)

// removeNew takes out of a locked copy's writes those whose rows have not existed since before a version, and reports them as refused.
func (l *Ledger) removeNew(at int, version row.Version) {
	rows := l.copies[at].Partition.Rows
	l.writes[at] = slices.DeleteFunc(l.writes[at], func(write exporter.Write) bool {
		if write.Value == nil {
			return false
		}
		present := storedRow(rows, write.Table, write.Key)
		if !present.Deleted() || present.Version >= version || rows.Damaged() {
			return false
		}
		l.noteUnchanged(write.Position, batch.Refused)
		return true
	})
}

// storedRow gives a row that is not found the version of its tombstone or its table's drop, where a reader would get the frontier.
func storedRow(rows *rowset.Set, id row.Table, key row.Key) row.Row {
	table := rows.Existing(id)
	if table == nil {
		return row.Row{}
	}
	if slot, found := table.Find(key); found {
		return rows.Read(table, slot)
	}
	return row.Row{Version: rows.DroppedAt(table)}
}

// recordRefused follows a publish that may have refused rows, so that its retry can be told the same.
func (l *Ledger) recordRefused(p publish, version row.Version, isSure bool) {
	if len(p.Writer) == 0 {
		return
	}
	var refused positionSet
	for i, position := range l.unchanged.Positions {
		if l.unchanged.Versions[i] == batch.Refused {
			refused = refused.with(position)
		}
	}
	l.refusedRows.add(l.writers.byName[string(p.Writer)], version, refused, isSure)
}

// removeRefused takes out of a copy's writes those that the original of a retry refused, and reports them again.
func (l *Ledger) removeRefused(at int, refused positionSet) {
	l.writes[at] = slices.DeleteFunc(l.writes[at], func(write exporter.Write) bool {
		if !refused.has(write.Position) {
			return false
		}
		l.noteUnchanged(write.Position, batch.Refused)
		return true
	})
}

// RowBytes returns what counts against the group's capacity: the values of its live rows, without dense layers.
func (v View) RowBytes() (bytes int64) {
	l := v.ledger
	l.swapping.RLock()
	defer l.swapping.RUnlock()
	for _, held := range l.copies {
		held.RLock()
		for _, table := range held.Partition.Rows.Tables() {
			if id := table.ID(); !id.Dense() {
				bytes += int64(table.Len()-table.Tombstones()) * int64(id.Width())
			}
		}
		held.RUnlock()
	}
	return bytes
}
