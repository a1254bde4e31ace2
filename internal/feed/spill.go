package feed

import (
	"math/bits"
	"time"

	"github.com/larkfeed/freshet/internal/priority"
	"github.com/larkfeed/freshet/internal/row"
)

// spill is the rows that a receiver lacks and that the backlog had no room for,
// at a bit each. They have no base, so they will cost more bytes, and they share
// a floor, so they seem older than they are.
//
// A sweep takes them back into the backlog in order of slot. Rows may be spilled
// all the while, so those behind the sweep have a floor of their own, and the
// frontier moves on whenever a sweep ends.
//
// Invariant: no row is in both the spill and the backlog.
type spill struct {
	tables [][]uint64
	rows   int
	// bytes is about what the rows cost to send.
	bytes int64
	// sweep is the first row that the present sweep has not passed.
	sweep priority.Ref
	// The receiver holds the changes of rows from sweep on up to ahead, and of the others up to behind.
	ahead, behind row.Version
}

const noFloor = ^row.Version(0)

func (s *spill) has(ref priority.Ref) bool {
	return int(ref.Table) < len(s.tables) && int(ref.Slot/64) < len(s.tables[ref.Table]) &&
		s.tables[ref.Table][ref.Slot/64]>>(ref.Slot%64)&1 == 1
}

func (s *spill) floorOf(ref priority.Ref) *row.Version {
	if ref.Table < s.sweep.Table || ref.Table == s.sweep.Table && ref.Slot < s.sweep.Slot {
		return &s.behind
	}
	return &s.ahead
}

// lowest returns the lowest floor, or noFloor.
func (s *spill) lowest() row.Version {
	if s.rows == 0 {
		return noFloor
	}
	return min(s.ahead, s.behind)
}

func (s *spill) add(ref priority.Ref, floor row.Version, bytes int) {
	if s.rows == 0 {
		s.ahead, s.behind = noFloor, noFloor
	}
	for int(ref.Table) >= len(s.tables) {
		s.tables = append(s.tables, nil)
	}
	words := &s.tables[ref.Table]
	*words = append(*words, make([]uint64, max(0, int(ref.Slot/64)+1-len(*words)))...)
	(*words)[ref.Slot/64] |= 1 << (ref.Slot % 64)
	*s.floorOf(ref) = min(*s.floorOf(ref), floor)
	s.rows++
	s.bytes += int64(bytes)
}

func (s *spill) remove(ref priority.Ref, bytes int) {
	s.tables[ref.Table][ref.Slot/64] &^= 1 << (ref.Slot % 64)
	s.bytes -= int64(bytes)
	if s.rows--; s.rows == 0 {
		*s = spill{}
	}
}

// next moves the sweep to the next row, and returns it. There must be one.
func (s *spill) next() priority.Ref {
	for at := &s.sweep; ; {
		switch {
		case int(at.Table) == len(s.tables):
			*at, s.ahead, s.behind = priority.Ref{}, s.behind, noFloor
		case int(at.Slot/64) >= len(s.tables[at.Table]):
			*at = priority.Ref{Table: at.Table + 1}
		default:
			if rest := s.tables[at.Table][at.Slot/64] >> (at.Slot % 64); rest != 0 {
				at.Slot += uint32(bits.TrailingZeros64(rest))
				return *at
			}
			at.Slot = (at.Slot/64 + 1) * 64
		}
	}
}

// each visits the rows of a table, which may be removed meanwhile.
func (s *spill) each(table uint32, visit func(priority.Ref)) {
	if int(table) >= len(s.tables) {
		return
	}
	for i, word := range s.tables[table] {
		for ; word != 0; word &= word - 1 {
			visit(priority.Ref{Table: table, Slot: uint32(64*i + bits.TrailingZeros64(word))})
		}
	}
}

func (s *spill) size() (bytes int64) {
	for _, words := range s.tables {
		bytes += 8 * int64(cap(words))
	}
	return bytes
}

// Spilled returns how many rows of the backlog are remembered only as a bit.
func (f *Feed) Spilled() int { return f.spill.rows }

func (f *Feed) spilledBytes(ref priority.Ref) int {
	return keyAndVersionBytes + f.partition.table(ref).ID().Width()
}

// lacking returns what is known of a row that the receiver lacks, wherever that is kept.
func (f *Feed) lacking(ref priority.Ref) (lack, bool) {
	if ticket, waiting := f.backlog.find(ref); waiting {
		return *f.backlog.at(ticket), true
	}
	floor := *f.spill.floorOf(ref)
	return lack{ref: ref, floor: floor, held: floor}, f.spill.has(ref)
}

// recall takes spilled rows back into the backlog, ahead of a message of so many bytes.
//
// They get only half of the feed's room, or new changes would be left without
// bases, and raw rows could keep the backlog too long for good. But once they
// are the oldest rows, they get enough for the message even if there is no room.
func (f *Feed) recall(now time.Duration, bytes int) {
	const mostRows = 1024
	floors := &f.backlog.floors
	for recalled := 0; f.spill.rows > 0 && recalled < mostRows; {
		ref := f.spill.next()
		floor := f.spill.ahead
		needed := floors.Lowest(floor) == floor && floors.Below(floor+1)*f.spilledBytes(ref) < bytes
		if !needed && !f.hasRoom(2*(f.backlog.rows+1)) {
			return
		}
		f.spill.remove(ref, f.spilledBytes(ref))
		if f.spill.rows > 0 {
			f.spill.sweep.Slot++ // or a row that is always changing would hold the sweep up
		}
		if f.partition.row(ref).Version > floor {
			f.enter(now, lack{ref: ref, floor: floor, held: floor})
			recalled++
		}
	}
}
