package delta

import "github.com/larkfeed/freshet/internal/feeding/coding/ans"

// midpoints is the weights of a row whose bases lie half way between two values of its grid.
//
// When a row's step doubles, that is half of them. Each must go up or down however little it
// moved, which takes a bit, while the others stay where they are more often than usual. One
// distribution for both would waste up to half a bit a weight. So the midpoints are taken out
// of the row, and their steps from the lower value are coded with odds that lean to the upper.
type midpoints struct {
	// marked has the places of the midpoints, unless their count is zero.
	marked bitmap
	count  int
	words
	// whole is the result of putBack.
	whole []uint32
}

// find marks the midpoints among bases that have not been contracted yet.
func (m *midpoints) find(r ruler, bases []uint32) {
	m.marked.resize(len(bases))
	clear(m.marked)
	for i := r.markMidpointsFast(m.marked, bases); i < len(bases); i++ {
		if r.isMidpoint(bases[i]) {
			m.marked.set(i)
		}
	}
	m.count = m.marked.count()
}

// isMidpoint reports whether a word lies in the very middle of its cell.
func (r ruler) isMidpoint(word uint32) bool {
	magnitude, spacing := r.unpack(word)
	if spacing >= r.shift {
		return false
	}
	significand, below := magnitude-spacing<<r.mantissaBits, r.shift-spacing
	return below <= r.mantissaBits+1 && significand&(1<<below-1) == 1<<(below-1)
}

// takeFrom moves the midpoints out of a contracted row, which keeps its other weights in order.
func (m *midpoints) takeFrom(r ruler, row *words) {
	if m.count == 0 {
		return
	}
	m.resize(m.count)
	separate(m.bases, row.bases, m.marked)
	separate(m.values, row.values, m.marked)
	for i, base := range m.bases {
		m.bases[i] = base - 1 + base>>r.signBit // contract rounded it away from zero, which is up if it is positive
	}
	row.resize(len(row.bases) - m.count)
}

// separate moves a row's marked words to taken, and its others to its own start.
func separate(taken, row []uint32, marked bitmap) {
	if separateFast(taken, row, marked) {
		return
	}
	count := 0
	for i, word := range row {
		if marked.has(i) {
			taken[count] = word
			count++
		} else {
			row[i-count] = word
		}
	}
}

// putBack returns a whole row's values, given those of its other weights.
func (m *midpoints) putBack(others []uint32) []uint32 {
	if m.count == 0 {
		return others
	}
	m.whole = resize(m.whole, len(others)+m.count)
	if interleaveFast(m.whole, m.values, others, m.marked) {
		return m.whole
	}
	count := 0
	for i := range m.whole {
		if m.marked.has(i) {
			m.whole[i] = m.values[count]
			count++
		} else {
			m.whole[i] = others[i-count]
		}
	}
	return m.whole
}

var midpointLadders [shapes][levels]lazy[ans.Tables]

// midpointCode returns the scale and the tables for the midpoints of a row whose other weights were pushed so.
// A midpoint lies where the format is finer than the grid, so its context makes no difference.
func (f *floats) midpointCode(others choice) (scale, *ans.Tables) {
	m := others.model
	if others.sparse {
		m = model{cauchy, unitScale - 3*octave} // the row's own model leaves out the weights that stood still
	}
	shift, level := m.scale.cells()
	if shift > 0 {
		return m.scale, f.tables(m) // half a unit is lost in cells that hold several
	}
	return m.scale, midpointLadders[m.shape][level].get(func() *ans.Tables {
		return newLadder(m.shape, func(int) (scale, int) { return level, maxLean })
	})
}
