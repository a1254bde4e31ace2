package salvage

import (
	"slices"

	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/storage/rowset"
	"github.com/larkfeed/freshet/internal/tool/snapshot"
)

// merge leaves in into the newer state of each row. Both sets must have followed one history. It adds to outlived, by table, what mergeTable returns.
func merge(into, from *rowset.Set, outlived map[row.Table][]uint64) {
	into.RaiseCeiling(from.Ceiling())
	for _, table := range from.Tables() {
		into.Table(table.ID())
	}
	for _, table := range into.Tables() {
		outlived[table.ID()] = append(outlived[table.ID()], mergeTable(into, from, table.ID())...)
	}
	into.Advance(max(into.Frontier, from.Frontier))
	into.RaiseHorizon(from.Horizon)
}

// mergeTable is merge for one table. The sets' horizons must be as they were before any table was merged.
//
// A frontier cannot choose between two copies: on a full link it stands still while rows arrive. And a
// row that one copy lacks may have been deleted, if that copy has dropped the tombstones up to the row's version.
// It returns the ids of the rows that it has left out for that reason.
func mergeTable(into, from *rowset.Set, id row.Table) (outlived []uint64) {
	ours, theirs := into.Table(id), from.Table(id)
	for slot := range ours.Scan(row.Range{}.Keys()) {
		r := into.Read(ours, slot)
		if into.Damaged() {
			return nil
		}
		if _, present := theirs.Find(r.Key); !present && r.Version <= max(from.Horizon, theirs.Dropped) {
			outlived = append(outlived, id.ID(r.Key))
			ours.Remove(slot)
		}
	}
	for slot := range theirs.Scan(row.Range{}.Keys()) {
		r := from.Read(theirs, slot)
		if mergeRow(ours, into.Horizon, r) {
			outlived = append(outlived, id.ID(r.Key))
		}
	}
	ours.SetDropped(max(ours.Dropped, theirs.Dropped))
	return outlived
}

// deletesOf returns what a set knows to be deleted from one table, given what the merges into it have left out.
func deletesOf(rows *rowset.Set, id row.Table, outlived []uint64) snapshot.Deletes {
	table := rows.Table(id)
	deletes := snapshot.Deletes{Forgotten: uint64(rows.Forgotten(id))}
	for slot := range table.Scan(row.Range{}.Keys()) {
		if r := rows.Read(table, slot); r.Deleted() {
			deletes.Tombstones = append(deletes.Tombstones, snapshot.Tombstone{ID: id.ID(r.Key), Version: uint64(r.Version)})
		}
	}
	slices.Sort(outlived)
	deletes.Outlived = slices.DeleteFunc(slices.Compact(outlived), func(leftOut uint64) bool {
		_, present := table.Find(id.Key(leftOut)) // a third copy had it from later
		return present
	})
	return deletes
}

// mergeRow takes another copy's row if it is the newer. It reports whether the row is outlived:
// the table lacks it, and may have dropped the tombstone of a later delete.
func mergeRow(ours *rowset.Table, horizon row.Version, r row.Row) (outlived bool) {
	own, present := ours.Find(r.Key)
	switch {
	case present && r.Version > ours.Row(own).Version:
		ours.Set(own, r.Version, r.Value)
	case !present && r.Version > max(horizon, ours.Dropped):
		ours.Set(ours.Insert(r.Key), r.Version, r.Value)
	case !present:
		return true
	}
	return false
}
