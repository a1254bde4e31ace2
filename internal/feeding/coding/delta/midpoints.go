package delta

import "github.com/larkfeed/freshet/internal/feeding/coding/ans"

// midpoints is the weights of a row whose bases lie half way between two values of its grid.
//
// When a row's step doubles, that is half of them. Each must go up or down however little it
// moved, which takes a bit, while the others stay where they are more often than usual. One
// distribution for both would waste up to half a bit a weight. So the midpoints are taken out
// of the row, and their steps from the lower value are coded with odds that lean to the upper.
type midpoints struct {
	places places
	words
}

// find lists the midpoints among bases that have not been contracted yet.
func (m *midpoints) find(r ruler, bases []uint32) {
	m.places = m.places[:0]
	for i, base := range bases {
		if r.isMidpoint(base) {
			m.places = append(m.places, uint16(i))
		}
	}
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
	m.resize(len(m.places))
	taken := 0
	for i, base := range row.bases {
		if taken < len(m.places) && int(m.places[taken]) == i {
			if base>>r.signBit == 0 {
				base-- // contract rounded it away from zero, and so up
			}
			m.bases[taken], m.values[taken] = base, row.values[i]
			taken++
		} else {
			row.bases[i-taken], row.values[i-taken] = base, row.values[i]
		}
	}
	row.resize(len(row.bases) - taken)
}

// putBack returns a whole row's values, given those of its other weights. It reuses their capacity.
func (m *midpoints) putBack(others []uint32) []uint32 {
	left := len(m.places)
	values := others[:len(others)+left]
	for i := len(values) - 1; left > 0; i-- {
		if int(m.places[left-1]) == i {
			left--
			values[i] = m.values[left]
		} else {
			values[i] = values[i-left]
		}
	}
	return values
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
