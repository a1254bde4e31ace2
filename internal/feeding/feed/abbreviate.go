package feed

import (
	"slices"

	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/row"
)

// A turn has a block for each table, so with many tables a block has only a few rows, and
// its header weighs as much as one or two rounded ones. A feed with a budget therefore
// abbreviates what its session has said before. It names each table in full only once, and
// counts each block's versions from the frontier that both ends know to have been promised.
// The block's checksum still covers the table and the versions in full.

// tableNumbers is the sender's record of the numbers that a session has given to tables, from 1 up.
type tableNumbers map[row.Table]uint32

// abbreviate numbers the table of a message, and leaves its id only in the first.
func (n tableNumbers) abbreviate(rows *wire.Rows) {
	id := row.Table(rows.Table)
	if number, known := n[id]; known {
		rows.Table, rows.TableNumber = 0, number
		return
	}
	rows.TableNumber = uint32(len(n) + 1)
	n[id] = rows.TableNumber
}

// numberedTables is the receiver's record of the same, in order of number.
type numberedTables []uint64

// peek returns the id that resolve will, if that succeeds. It changes nothing.
func (n numberedTables) peek(rows *wire.Rows) uint64 {
	if rows.Table == 0 && rows.TableNumber != 0 && uint64(rows.TableNumber) <= uint64(len(n)) {
		return n[rows.TableNumber-1]
	}
	return rows.Table
}

// resolve returns the id of a message's table, or false if its number is out of turn.
func (n *numberedTables) resolve(rows *wire.Rows) (id uint64, ok bool) {
	number, known := uint64(rows.TableNumber), uint64(len(*n))
	switch {
	case number == 0:
		return rows.Table, true
	case rows.Table == 0 && number <= known:
		return (*n)[number-1], true
	case number == known+1 && !slices.Contains(*n, rows.Table):
		*n = append(*n, rows.Table)
		return rows.Table, true
	}
	return 0, false
}

// secondsAhead abbreviates the version from which a shared block counts, since sessions have promised different frontiers.
// Only its second matters to the coder.
func secondsAhead(recent, promised row.Version) int64 {
	return int64(recent/row.PerSecond) - int64(promised/row.PerSecond)
}

// recentOf returns the version from which a block with a table number counts.
func recentOf(rows *wire.Rows, promised row.Version) row.Version {
	return promised + row.Version(rows.SecondsAhead)*row.PerSecond
}
