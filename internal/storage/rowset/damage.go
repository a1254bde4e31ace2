package rowset

import (
	"bytes"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/storage/store"
)

// Memory flips bits. So whatever serves, sends, saves or compares a row gets it from Read or Lend, and
// asks Damaged before it lets the result out. There are two checks. The row's checksum shows any
// bit that flipped in the store. The ceiling shows a version that cannot have been published, even
// if it has a good checksum. A table also checks its index, so a row that was not found
// does not exist, unless the set is Damaged afterwards.

// ErrDamaged says that work was given up because of a damaged row.
var ErrDamaged = errors.New("a row in memory is damaged")

// damage is what Read has found. It has its own lock, because reads run together.
type damage struct {
	found atomic.Bool
	mu    sync.Mutex
	slots map[*Table][]store.Slot
	// discards counts the calls of DiscardDamaged, each of which spoils a Save in progress.
	discards int
	// searching says that the search for rows above a lowered ceiling has got as far as search, and is not over.
	searching bool
	search    Cursor
}

// Read returns the row in a slot. If the row fails a check, the set is Damaged from then on.
func (s *Set) Read(table *Table, slot store.Slot) row.Row {
	stored := table.Row(slot)
	s.check(table, slot, stored.Version)
	return stored
}

// ReadVersion is Read for a caller that needs only the row's version, and whether it has a value.
func (s *Set) ReadVersion(table *Table, slot store.Slot) (version row.Version, live bool) {
	version, live = table.Version(slot)
	s.check(table, slot, version)
	return version, live
}

// Lend calls use with the Answer for the row in a slot, and checks the row only afterwards. So unless the set
// is Damaged then, a checksum that use has made is that of the row as it was stored.
func (s *Set) Lend(table *Table, slot store.Slot, use func(row.Row)) {
	stored := table.Row(slot)
	use(s.Answer(stored))
	s.check(table, slot, stored.Version)
}

// LendKey is Lend for a key, whose row need not exist. The table may be nil.
func (s *Set) LendKey(table *Table, key row.Key, use func(row.Row)) {
	absent := row.Row{Key: key}
	if table != nil {
		absent.Version = s.DroppedAt(table)
		if slot, present := table.Find(key); present {
			s.Lend(table, slot, use)
			return
		}
	}
	use(s.Answer(absent))
}

func (s *Set) check(table *Table, slot store.Slot, version row.Version) {
	if version > s.Ceiling() || !table.Intact(slot) {
		s.damage.note(table, slot)
	}
}

// CheckArrived holds rows that have just been merged to the checksums that they came with. It must be called before the
// write lock is released. If one fails, the set is Damaged, and that row is among those to be discarded. Its version
// does not count towards the ceiling either, which was at ceilingBefore: senders would take the set to be ahead of the origin.
func (s *Set) CheckArrived(table *Table, rows []row.Row, sums []row.Sum, ceilingBefore row.Version) {
	s.checkArrived(table, rows, ceilingBefore, func(i int) bool { return sums[i] == 0 || sums[i] == rows[i].Sum(table.ID()) })
}

// CheckStaged is CheckArrived for the rows that were sealed in staged.
func (s *Set) CheckStaged(table *Table, rows []row.Row, staged *store.Staged, ceilingBefore row.Version) {
	s.checkArrived(table, rows, ceilingBefore, func(i int) bool { return staged.Holds(i, &rows[i]) })
}

func (s *Set) checkArrived(table *Table, rows []row.Row, ceilingBefore row.Version, passes func(i int) bool) {
	ceiling, failed := ceilingBefore, false
	for i := range rows {
		if passes(i) {
			ceiling = max(ceiling, rows[i].Version)
			continue
		}
		failed = true
		if slot, present := table.Find(rows[i].Key); present {
			s.damage.note(table, slot)
		}
	}
	if failed {
		s.damage.found.Store(true)
		s.setCeiling(min(ceiling, s.Ceiling()))
	}
}

// CheckLeaving holds a row that was read earlier to the store. Call it once the checksum
// has been made under which the row will travel. If it differs, the set is Damaged.
func (s *Set) CheckLeaving(table *Table, leaving row.Row) {
	slot, present := table.Find(leaving.Key)
	if !present {
		s.damage.found.Store(true)
		return
	}
	s.CheckLeavingAt(table, slot, &leaving)
}

// CheckLeavingAt is CheckLeaving, given the slot that the row was read from.
func (s *Set) CheckLeavingAt(table *Table, slot store.Slot, leaving *row.Row) {
	if stored := s.Read(table, slot); stored.Key != leaving.Key || stored.Version != leaving.Version || !bytes.Equal(stored.Value, leaving.Value) {
		s.damage.found.Store(true)
	}
}

// MarkDamaged is for damage in what is kept beside the rows, and is repaired with them.
func (s *Set) MarkDamaged() { s.damage.found.Store(true) }

// note takes store.NoSlot for damage to the table's index.
func (d *damage) note(table *Table, slot store.Slot) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.slots == nil {
		d.slots = map[*Table][]store.Slot{}
	}
	if at, known := slices.BinarySearch(d.slots[table], slot); !known {
		d.slots[table] = slices.Insert(d.slots[table], at, slot)
	}
	d.found.Store(true)
}

// Damaged reports whether a row has failed a check, or the set's own versions have, or are out of order.
func (s *Set) Damaged() bool {
	if s.Frontier^s.Horizon^s.Purged^s.Restamped != s.parity {
		return true
	}
	return s.damage.found.Load() || s.Frontier > s.Ceiling() || s.Horizon > s.Frontier || s.Restamped > s.Horizon
}

// LowerCeiling corrects a ceiling that is known to be too high, and begins to search for the rows above the new one.
// If one step does not finish that, the set is Damaged whatever the rest will find. Until it
// has stopped Searching it must take no row, since a ceiling that rose again could hide a false version.
func (s *Set) LowerCeiling(ceiling row.Version) {
	s.setCeiling(ceiling)
	s.damage.searching, s.damage.search = true, Cursor{}
	s.ContinueSearch()
	if s.damage.searching {
		s.damage.found.Store(true)
	}
}

// Searching reports whether ContinueSearch has work left. DiscardDamaged must wait for that.
func (s *Set) Searching() bool { return s.damage.searching }

// searchedRows is about how many rows one step of the search looks at.
const searchedRows = 32 << 10

// ContinueSearch takes one step of the search that LowerCeiling began, if that is not over.
func (s *Set) ContinueSearch() {
	for looked := 0; s.damage.searching && looked < searchedRows; {
		table, keys := s.damage.search.Next(s, searchedRows, func(table *Table) bool { return table.Newest() > s.Ceiling() })
		if table == nil {
			s.damage.searching = false
			return
		}
		for slot := range table.Scan(keys.Keys()) {
			looked++
			if table.Row(slot).Version > s.Ceiling() {
				s.damage.note(table, slot)
			}
		}
	}
}

// DiscardDamaged removes the rows that have failed a check, calls forget for each, and
// returns how many there were. It rebuilds the indexes that are damaged. Nobody knows which keys and versions they had, so the set no longer
// claims to hold every change up to any version: it is like one part way through its first load.
func (s *Set) DiscardDamaged(forget func(*Table, store.Slot)) (rows int) {
	for _, table := range s.tables {
		table.SetDropped(s.DroppedAt(table)) // if that is too low, the next session tells of the drop again
		slots, damaged := s.damage.slots[table]
		if !damaged {
			continue
		}
		slots = slices.DeleteFunc(slices.Clone(slots), func(slot store.Slot) bool { return slot == store.NoSlot })
		for _, slot := range slots {
			forget(table, slot)
		}
		others := table.Discard(slots)
		for _, slot := range others {
			forget(table, slot)
		}
		rows += len(slots) + len(others)
		if table.Dropped != 0 {
			table.RemoveUpTo(table.Dropped) // a damaged index may have hidden rows from the drop
		}
	}
	s.damage = damage{discards: s.damage.discards + 1}
	s.Frontier, s.Horizon, s.Purged, s.Restamped, s.parity = 0, 0, 0, 0, 0
	return rows
}
