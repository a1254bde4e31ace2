package delta

import (
	"encoding/binary"
	"slices"

	"github.com/larkfeed/freshet/internal/feeding/coding/ans"
	"github.com/larkfeed/freshet/internal/feeding/coding/bitstack"
	"github.com/larkfeed/freshet/internal/feeding/coding/column"
	"github.com/larkfeed/freshet/internal/model/row"
)

// The columns that describe a run of rows. Only int8 has the last two: how far
// the bits of the scale and bias moved, for each row with a base.
const (
	formColumn = iota // the shape, plus shapes if the row lists its places
	scaleColumn
	countColumn // of the places, for each row that lists them
	trailerScaleColumn
	trailerBiasColumn
	columns
)

// withGrids is added to the form of every row in a run that has a gridList, which
// then follows the columns. A run of exact rows has none, and pays nothing for it.
const withGrids = 2 * uint64(shapes)

// withLanes is added to the form of every row in a run that went over to ans.Lanes after its first rows.
// A run of a few dozen bytes never does. Neither do the blocks in the logs of older releases.
const withLanes = 2 * withGrids

// Encoder pushes a run of rows of one table. The zero value is ready for Start.
type Encoder struct {
	stack   *bitstack.Writer
	table   row.Table
	lattice lattice
	state   ans.State
	lanes   ans.Lanes
	// narrowRows is how many rows were pushed with state before lanes took over, or zero if they have not.
	narrowRows int
	columns    [columns][]uint64

	// pushed is the rows of the run so far.
	pushed    []pushedRow
	anyOnGrid bool
	grids     gridList

	// grid is that of the row being pushed. All words and scales are measured on it.
	grid, baseGrid grid
	all, some      words // the row, and its weights that moved
	midpoints      midpoints
	rounded        []byte // its base, on its grid
	still          bitmap
	places         places
	parts          parts
	// parted says which words and cells parts was last made from.
	parted  parting
	scratch ans.Scratch
}

type pushedRow struct {
	grid grid
	// baseGrid is known only if grid is not exact. Otherwise it is found from base, should the run need it.
	baseGrid grid
	base     []byte
}

type parting struct {
	words *words
	shift uint32
}

// Start begins a run, on an empty stack.
func (e *Encoder) Start(stack *bitstack.Writer, t row.Table) {
	e.stack, e.table, e.state = stack, t, ans.State{}
	for i := range e.columns {
		e.columns[i] = e.columns[i][:0]
	}
	e.narrowRows, e.anyOnGrid = 0, false
	e.scratch.Reserve(t.Dimension())
}

// Push pushes value, given base, which may be nil for a row of zeros. If that
// would save nothing, it pushes nothing and returns false. The base must not change before Finish.
func (e *Encoder) Push(base, value []byte) bool {
	if e.narrowRows == 0 && e.stack.Height() >= ans.SeedBits(e.table.Dimension()) {
		e.state.Push(e.stack)
		e.lanes.Seed(e.stack, e.table.Dimension())
		e.narrowRows = len(e.pushed)
	}
	best := e.choose(e.loadOnGrid(base, value))
	height, state, lanes := e.stack.Height(), e.state, e.lanes
	e.pushWeights(best)
	if e.stack.Height()-height+describeBits >= 8*uint(len(value)-e.table.Format().Bytes(0)) {
		e.stack.Truncate(height)
		e.state, e.lanes = state, lanes
		return false
	}
	e.describe(best, base, value)
	return true
}

// loadOnGrid loads a row, on its grid if it has one, and returns what lattice.moved does.
func (e *Encoder) loadOnGrid(base, value []byte) (sizes, squares float64) {
	e.startRow()
	f, isFloat := e.lattice.(*floats)
	if !isFloat {
		e.load(base, value)
		return e.lattice.moved(&e.all, base, value)
	}
	// A run that begins with exact rows most likely has no others, so the rest get only a glance.
	const enoughRows = 2
	expectExact := !e.anyOnGrid && len(e.pushed) >= enoughRows
	if !expectExact {
		if sizes, squares, ok := e.loadMultiples(f, base, value); ok {
			return sizes, squares
		}
	}
	e.load(base, value)
	if expectExact && f.seemsExact(e.all.values) {
		return f.moved(&e.all, base, value)
	}
	return f.moved(&e.all, e.moveToGrid(f, f.gridOf(e.all.values), base), value)
}

func (e *Encoder) startRow() {
	e.all.resize(e.table.Dimension())
	e.midpoints.count = 0
	e.lattice, e.parted, e.grid = lattices[e.table.Format()], parting{}, exact
}

func (e *Encoder) load(base, value []byte) {
	e.lattice.load(&e.all, base, value)
	e.lattice.widen(e.all.values, value)
}

// moveToGrid rewrites the loaded row on a grid that its value lies on. It returns
// the base rounded to that grid, with its midpoints as if they had not moved.
func (e *Encoder) moveToGrid(f *floats, g grid, base []byte) (rounded []byte) {
	e.grid = g
	if g == exact {
		return base
	}
	coarsest := f.coarsestGrid(e.all.bases)
	e.baseGrid = f.ifWorthNaming(e.all.bases, coarsest)
	baseIsFiner := coarsest < g
	if baseIsFiner {
		e.midpoints.find(f.gridRuler(g), e.all.bases)
	}
	f.contract(e.all.bases, g)
	f.contract(e.all.values, g)
	if !baseIsFiner {
		return base
	}
	e.some.resize(len(e.all.bases))
	copy(e.some.bases, e.all.bases)
	for place := range e.midpoints.marked.places {
		e.some.bases[place] = e.all.values[place]
	}
	f.expand(e.some.bases, g)
	e.rounded = resize(e.rounded, len(base))
	f.narrow(e.rounded, e.some.bases)
	e.midpoints.takeFrom(f.gridRuler(g), &e.all)
	return e.rounded
}

func (e *Encoder) split(w *words, s scale) {
	if shift, _ := s.cells(); e.parted != (parting{w, shift}) {
		e.parted = parting{w, shift}
		e.parts.resize(len(w.bases))
		e.lattice.split(s, w, &e.parts)
	}
}

func (e *Encoder) pushWeights(c choice) {
	w := &e.all
	if c.sparse {
		w = &e.some
	}
	e.pushSteps(w, c.scale, e.lattice.tables(c.model))
	if c.sparse {
		e.places.push(e.stack, len(e.all.bases))
	}
	if e.midpoints.count > 0 {
		s, tables := e.lattice.(*floats).midpointCode(c)
		e.pushSteps(&e.midpoints.words, s, tables)
	}
}

func (e *Encoder) pushSteps(w *words, s scale, tables *ans.Tables) {
	e.split(w, s)
	e.lattice.pushOffsets(s, w, &e.parts, e.stack)
	if e.narrowRows > 0 {
		e.lanes.Encode(e.stack, tables, e.parts.contexts, e.parts.steps, &e.scratch)
	} else {
		e.state.Encode(e.stack, tables, e.parts.contexts, e.parts.steps, &e.scratch)
	}
}

// describeBits is about what a row's entries in the columns cost.
const describeBits = 8

// describe adds a pushed row to the columns.
func (e *Encoder) describe(c choice, base, value []byte) {
	form := uint64(c.shape)
	if c.sparse {
		form += uint64(shapes)
		e.columns[countColumn] = append(e.columns[countColumn], uint64(len(e.places)))
	}
	e.columns[formColumn] = append(e.columns[formColumn], form)
	// Rows on different grids move by like amounts, so a scale is named in the format's units.
	e.columns[scaleColumn] = append(e.columns[scaleColumn], uint64(c.scale+e.grid.octaves()))
	e.anyOnGrid = e.anyOnGrid || e.grid != exact
	e.pushed = append(e.pushed, pushedRow{e.grid, e.baseGrid, base})
	if e.table.Format() == row.Int8 {
		e.pushTrailer(base, value)
	}
}

func (e *Encoder) pushTrailer(base, value []byte) {
	at := len(value) - trailerBytes
	if base == nil {
		e.stack.Push(binary.LittleEndian.Uint64(value[at:]), 8*trailerBytes)
		return
	}
	for c := trailerScaleColumn; c <= trailerBiasColumn; c, at = c+1, at+4 {
		moved := binary.LittleEndian.Uint32(value[at:]) - binary.LittleEndian.Uint32(base[at:])
		e.columns[c] = append(e.columns[c], bitstack.Fold(int32(moved)))
	}
}

// Finish ends the run. The rows will pop in the opposite order.
func (e *Encoder) Finish() {
	if len(e.columns[formColumn]) == 0 {
		return
	}
	if e.narrowRows > 0 {
		e.lanes.Push(e.stack)
		e.stack.PushNumber(uint64(e.narrowRows - 1))
		e.flagRun(withLanes)
	} else {
		e.state.Push(e.stack)
	}
	if e.anyOnGrid {
		e.pushGrids(lattices[e.table.Format()].(*floats))
	}
	clear(e.pushed)
	e.pushed = e.pushed[:0]
	for _, values := range slices.Backward(e.columns[:]) {
		slices.Reverse(values)
		column.Push(e.stack, values)
	}
}

func (e *Encoder) pushGrids(f *floats) {
	e.all.resize(e.table.Dimension())
	for _, r := range slices.Backward(e.pushed) {
		if r.grid == exact {
			f.load(&e.all, r.base, nil)
			r.baseGrid = f.gridOf(e.all.bases)
		}
		e.grids.add(r.grid, r.baseGrid)
	}
	e.grids.push(e.stack)
	e.flagRun(withGrids)
}

func (e *Encoder) flagRun(flag uint64) {
	for i := range e.columns[formColumn] {
		e.columns[formColumn][i] += flag
	}
}
