package delta

import (
	"slices"

	"github.com/larkfeed/freshet/internal/feeding/coding/bitstack"
	"github.com/larkfeed/freshet/internal/feeding/coding/column"
)

// gridList says which grid each row of a run is on.
//
// The rows of one table are on several grids, but a row seldom changes its own. So the
// list names only the grids that differ from that of the row's base. A run in which
// none does pays a few bits in all, whatever its mixture. A missing base counts as exact.
type gridList struct {
	// changed has an entry for each row: 1 if its grid is named.
	changed []uint64
	named   []uint64
	// rows and names count the entries that advance has passed.
	rows, names int
}

func (l *gridList) reset() { *l = gridList{changed: l.changed[:0], named: l.named[:0]} }

// add appends a row, in the order in which they pop.
func (l *gridList) add(own, ofBase grid) {
	if own == ofBase {
		l.changed = append(l.changed, 0)
		return
	}
	l.changed = append(l.changed, 1)
	l.named = append(l.named, uint64(own))
}

// push counts the named grids down from the coarsest, since that
// is the table's own and the exceptions are finer. It empties the list.
func (l *gridList) push(stack *bitstack.Writer) {
	if len(l.named) > 0 {
		coarsest := slices.Max(l.named)
		for i, g := range l.named {
			l.named[i] = coarsest - g
		}
		column.Push(stack, l.named)
		stack.PushNumber(coarsest)
	}
	column.Push(stack, l.changed)
	l.reset()
}

// pop is the inverse of push, for a run of that many rows.
func (l *gridList) pop(stack *bitstack.Reader, rows int) {
	l.reset()
	l.changed = column.Pop(stack, l.changed, rows)
	names := 0
	for _, changed := range l.changed {
		if changed != 0 {
			names++
		}
	}
	if names == 0 {
		return
	}
	coarsest := stack.PopNumber()
	l.named = column.Pop(stack, l.named, names)
	for i, depth := range l.named {
		l.named[i] = coarsest - depth
	}
}

// peek returns the grid of the next row if it is named. Otherwise it is that of the row's base.
// Whatever was popped, the grid is one of the format's.
func (l *gridList) peek(f *floats) (g grid, named bool) {
	if l.changed[l.rows] == 0 {
		return exact, false
	}
	return grid(min(l.named[l.names], uint64(f.maxGrid()))), true
}

// advance moves on to the next row.
func (l *gridList) advance() {
	if l.changed[l.rows] != 0 {
		l.names++
	}
	l.rows++
}
