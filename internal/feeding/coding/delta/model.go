// Package delta codes a row's value given an earlier one, its base, without loss.
//
// Training moves all of a row's weights by steps of about one size, whatever
// the size of the weight. So each row names a model, a shape and a scale, and
// the number line is cut into cells of an eighth to a quarter of that scale.
// A weight is sent as
//
//   - its step: how many cells it moved, in a code fitted to the model; and
//   - its offset: which of the cell's values it took, in plain bits, since
//     within so narrow a cell all are about equally likely.
//
// Cells are measured in value and not in bit patterns, so a weight that changes
// its sign or exponent costs no more than it should. Where the format has no
// values that close together, each value is a cell, and the weight's context
// picks a code for a narrower distribution.
//
// A row that its trainer rounded is coded among the values of its grid alone; see [grid].
//
// A row in which many weights did not move lists those that did.
package delta

import (
	"sync"
	"sync/atomic"

	"github.com/larkfeed/freshet/internal/feeding/coding/ans"
)

// shape is a Student's t distribution, from the lightest tails to the heaviest.
type shape uint8

const (
	gaussian shape = iota // 2,047 degrees of freedom
	light                 // 7
	heavy                 // 3
	cauchy                // 1
	shapes
)

// squarings gives each shape's density at t as (1 + t²/2m)^-m, for m = 2^squarings.
var squarings = [shapes]uint{gaussian: 10, light: 2, heavy: 1, cauchy: 0}

// scale is a distribution's width in quarter octaves. At unitScale it is one
// unit: the least distance between two values of the format, or else one cell.
type scale int

const (
	octave    scale = 4
	unitScale       = 7 * octave
	// levels bounds a scale that is measured in cells: at most 8 of them.
	levels = unitScale + 3*octave
)

// cells returns the width of a cell as a power of two of the format's unit,
// and the scale measured in such cells.
func (s scale) cells() (shift uint32, level scale) {
	octaves := max(s-levels+octave, 0) / octave
	return uint32(octaves), s - octaves*octave
}

// model is what a row says of its steps.
type model struct {
	shape shape
	scale scale
}

// A distribution's centre may lean towards the next cell, by up to maxLean parts in leanParts.
const (
	leanParts = 8
	maxLean   = leanParts / 2
)

// lazy holds a value that is built on first use. Racing builders get equal values.
type lazy[T any] struct{ value atomic.Pointer[T] }

func (l *lazy[T]) get(build func() *T) *T {
	value := l.value.Load()
	if value == nil {
		value = build()
		l.value.Store(value)
	}
	return value
}

const tableCount = int(shapes) * int(levels) * (maxLean + 1)

// All tables lie in one array, as package ans needs. Each is built on first use, and until then takes no memory.
var (
	tablePool  [tableCount]ans.Table
	tableBuilt [tableCount]sync.Once
)

// newLadder returns a table of one shape for each context, at the level and lean that pick gives it.
func newLadder(s shape, pick func(context int) (level scale, lean int)) *ans.Tables {
	var indexes [ans.Contexts]int
	for context := range indexes {
		level, lean := pick(context)
		index := (lean*int(shapes)+int(s))*int(levels) + int(level)
		tableBuilt[index].Do(func() { tablePool[index] = *ans.NewTable(odds(s, level, lean)) })
		indexes[context] = index
	}
	return ans.NewTables(tablePool[:], indexes)
}

// odds returns how often a weight moves by each number of cells. It samples
// the density, and since the weight starts anywhere in its cell, it splits
// each sample between the two nearest whole steps.
//
// The result is part of the wire format, so it uses integers only.
func odds(s shape, level scale, lean int) (result ans.Odds) {
	const (
		cell      = 1 << 16 // fixed point
		perScale  = 32      // samples
		furthest  = 128 * perScale
		unitShift = int(unitScale / octave)
	)
	quarterOctaves := [octave]int64{65536, 77936, 92682, 110218} // cell * 2^(i/4)
	width := quarterOctaves[level%octave] << (level / octave)
	add := func(step, odds int64) {
		result[min(uint64(step+ans.Reach), uint64(len(result)-1))] += uint64(odds)
	}
	for t := int64(-furthest); t <= furthest; t++ {
		at := t*width/perScale>>unitShift + int64(lean)*cell/leanParts
		step, part := at>>16, at&(cell-1)
		density := density(s, t*t, perScale*perScale)
		add(step, density*(cell-part)/cell)
		add(step+1, density*part/cell)
	}
	return result
}

// density returns the shape's height, as a fraction of 2^30, where t² is square/unit.
func density(s shape, square, unit int64) int64 {
	const point = 30
	twoM := unit << (squarings[s] + 1)
	height := twoM << point / (twoM + square)
	for range squarings[s] {
		height = height * height >> point
	}
	return height
}
