// Package rowset holds one copy of one partition: its tables, and what it can
// claim about them. It does no locking.
package rowset

import (
	"github.com/larkfeed/freshet/internal/model/history"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/storage/store"
)

// Set is a partition's rows.
//
// Invariants: Purged, Restamped <= Horizon <= Frontier <= Ceiling, and none of them falls unless memory was damaged; see damage.go.
type Set struct {
	// Frontier: the set holds every change up to this version, and maybe newer ones.
	Frontier row.Version
	// Horizon: a row that was deleted at or below this version may have left no tombstone.
	Horizon row.Version
	// Purged is the same, but is left where it was when the set itself applies an override, which drops no tombstone.
	Purged row.Version
	// Restamped is the version that the last override gave to every row, or zero.
	Restamped row.Version
	// parity is the XOR of those four, so they must be changed only by Advance, RaiseHorizon, RaiseRestamped and NoteOverride.
	// Each of these changes it by the difference, which keeps a flipped bit in view.
	parity row.Version
	// ceiling is kept twice. If a flipped bit raised it, the set would seem to hold
	// versions that the origin never issued, and its senders would stop feeding it.
	ceiling, ceilingCopy row.Version
	// History says which terms issued the versions up to the ceiling.
	History history.History

	tables []*Table
	byID   map[row.Table]*Table
	// size is kept up to date by the tables.
	size store.Size
	// stamp is from StampWith, or nil.
	stamp  *store.Stamp
	closed bool
	damage damage
}

// Table is a table with its number within the set. Numbers are dense and never change.
type Table struct {
	*store.Table
	Number uint32
	// Dropped is the last version at which all its rows were deleted, or zero. It stands
	// for a tombstone of every key. Invariant: each row of the table is newer.
	// Change it with SetDropped, and go by Set.DroppedAt, which holds it to its copy.
	Dropped, droppedCopy row.Version
	// Unrecorded says that the origin knows no such table, so that an image may leave it out while it is empty.
	// Any other is kept. A sender compares only its own tables, and a receiver may still have the rows that were deleted.
	Unrecorded bool
}

// New returns an empty set.
func New() *Set { return &Set{byID: map[row.Table]*Table{}} }

// Table returns a table, adding it if it is new.
func (s *Set) Table(id row.Table) *Table {
	table := s.byID[id]
	if table == nil {
		table = &Table{Table: store.NewTable(id), Number: uint32(len(s.tables))}
		table.OnDamage(func(slot store.Slot) { s.damage.note(table, slot) })
		table.CountIn(&s.size)
		if s.stamp != nil {
			table.StampWith(s.stamp)
		}
		s.tables = append(s.tables, table)
		s.byID[id] = table
	}
	return table
}

// StampWith is store.Table's, for every table that there is or will be.
func (s *Set) StampWith(current *store.Stamp) {
	s.stamp = current
	for _, table := range s.tables {
		table.StampWith(current)
	}
}

// Existing returns a table, or nil. Unlike Table it changes nothing.
func (s *Set) Existing(id row.Table) *Table { return s.byID[id] }

// Tables lists the tables by number.
func (s *Set) Tables() []*Table { return s.tables }

// Get returns the Answer for a key, which is good only if the set is not Damaged afterwards. The table may be nil.
func (s *Set) Get(table *Table, key row.Key) (found row.Row) {
	s.LendKey(table, key, func(r row.Row) { found = r })
	return found
}

// Advance moves the frontier up to a version that has come from upstream.
func (s *Set) Advance(frontier row.Version) {
	s.setWatermark(&s.Frontier, frontier)
	s.RaiseCeiling(frontier)
}

// RaiseHorizon moves the horizon up to a version, unless it is there already.
func (s *Set) RaiseHorizon(version row.Version) {
	s.setWatermark(&s.Horizon, max(s.Horizon, version))
	s.setWatermark(&s.Purged, max(s.Purged, version))
}

// NoteOverride moves the frontier and the horizon up to the version that the set's own rows have just been given.
func (s *Set) NoteOverride(version row.Version) {
	s.Advance(version)
	s.setWatermark(&s.Horizon, max(s.Horizon, version))
	s.RaiseRestamped(version)
}

// RaiseRestamped notes the version of an override, unless a later one is known.
func (s *Set) RaiseRestamped(version row.Version) {
	s.setWatermark(&s.Restamped, max(s.Restamped, version))
}

func (s *Set) setWatermark(watermark *row.Version, version row.Version) {
	s.parity ^= *watermark ^ version
	*watermark = version
}

// SetDropped notes that all the table's rows were deleted at a version. It removes none.
func (t *Table) SetDropped(version row.Version) { t.Dropped, t.droppedCopy = version, version }

// DroppedAt returns a table's Dropped. If a bit of that has flipped, the set is Damaged from then on.
func (s *Set) DroppedAt(table *Table) row.Version {
	if table.Dropped != table.droppedCopy {
		s.damage.found.Store(true)
	}
	return min(table.Dropped, table.droppedCopy)
}

// Ceiling returns the highest version that has come from upstream. No row is newer.
func (s *Set) Ceiling() row.Version { return min(s.ceiling, s.ceilingCopy) }

// RaiseCeiling notes a version that has come from upstream.
func (s *Set) RaiseCeiling(version row.Version) { s.setCeiling(max(s.Ceiling(), version)) }

func (s *Set) setCeiling(version row.Version) { s.ceiling, s.ceilingCopy = version, version }

// Answer returns a stored row as a reader sees it. A row that is not found has
// a version too: the newest as of which it is known not to exist. That does
// not fall when the tombstone is dropped, nor when an older disk brings it back.
func (s *Set) Answer(stored row.Row) row.Row {
	if stored.Deleted() {
		stored.Version = max(stored.Version, s.Frontier)
	}
	return stored
}

// Size returns the number of rows and of tombstones, and the memory that they occupy.
func (s *Set) Size() (rows, tombstones int, bytes int64) {
	return s.size.Rows, s.size.Tombstones, s.size.Bytes
}

// DeletedBytes returns how much of that memory had the values of deleted rows, and has yet to be given back.
func (s *Set) DeletedBytes() int64 { return s.size.Deleted }

// Close frees the rows and leaves the set empty. It makes a Save in progress fail.
func (s *Set) Close() {
	for _, table := range s.tables {
		table.Close()
	}
	*s = Set{byID: map[row.Table]*Table{}, closed: true}
}

// Forgotten returns a version such that a row written by then, which the set lacks, has been deleted from a table.
func (s *Set) Forgotten(id row.Table) row.Version {
	upTo := min(s.Horizon, s.Frontier) // above its frontier, a set may lack a row only because that has yet to arrive
	if table := s.Existing(id); table != nil {
		upTo = max(upTo, table.Dropped)
	}
	return upTo
}
