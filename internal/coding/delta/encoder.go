package delta

import (
	"encoding/binary"
	"slices"

	"github.com/larkfeed/freshet/internal/coding/ans"
	"github.com/larkfeed/freshet/internal/coding/bitstack"
	"github.com/larkfeed/freshet/internal/coding/column"
	"github.com/larkfeed/freshet/internal/row"
)

// The columns that describe a run of rows. Only int8 has the last two: how far
// the bits of the grid's scale and bias moved, for each row with a base.
const (
	formColumn = iota // the shape, plus shapes if the row lists its places
	scaleColumn
	gridScaleColumn
	gridBiasColumn
	columns
)

// Encoder pushes a run of rows of one table. The zero value is ready for Start.
type Encoder struct {
	stack   *bitstack.Writer
	table   row.Table
	lattice lattice
	state   ans.State
	columns [columns][]uint64

	all, some words // the row, and its weights that moved
	places    places
	parts     parts
	scratch   []bitstack.Field
}

// Start begins a run.
func (e *Encoder) Start(stack *bitstack.Writer, t row.Table) {
	e.stack, e.table, e.lattice, e.state = stack, t, lattices[t.Format()], ans.State{}
	for i := range e.columns {
		e.columns[i] = e.columns[i][:0]
	}
	e.all.resize(t.Dimension())
	e.scratch = resize(e.scratch, t.Dimension())
}

// Push pushes value, given base, which may be nil for a row of zeros. If that
// would save nothing, it pushes nothing and returns false.
func (e *Encoder) Push(base, value []byte) bool {
	s := e.newSearch(base, value)
	best := s.run(e.lattice.moved(&e.all, base, value))
	if s.shortest+describeBits >= 8*uint(len(value)-e.table.Format().Bytes(0)) {
		s.undo()
		return false
	}
	e.describe(best, base, value)
	return true
}

// describeBits is about what a row's entries in the columns cost.
const describeBits = 8

// describe adds a pushed row to the columns.
func (e *Encoder) describe(c choice, base, value []byte) {
	form := uint64(c.shape)
	if c.sparse {
		form += uint64(shapes)
	}
	e.columns[formColumn] = append(e.columns[formColumn], form)
	e.columns[scaleColumn] = append(e.columns[scaleColumn], uint64(c.scale))
	if e.table.Format() == row.Int8 {
		e.pushGrid(base, value)
	}
}

func (e *Encoder) pushGrid(base, value []byte) {
	at := len(value) - gridBytes
	if base == nil {
		e.stack.Push(binary.LittleEndian.Uint64(value[at:]), 8*gridBytes)
		return
	}
	for c := gridScaleColumn; c <= gridBiasColumn; c, at = c+1, at+4 {
		moved := binary.LittleEndian.Uint32(value[at:]) - binary.LittleEndian.Uint32(base[at:])
		e.columns[c] = append(e.columns[c], bitstack.Fold(int32(moved)))
	}
}

// Finish ends the run. The rows will pop in the opposite order.
func (e *Encoder) Finish() {
	if len(e.columns[formColumn]) == 0 {
		return
	}
	e.state.Push(e.stack)
	for _, values := range slices.Backward(e.columns[:]) {
		slices.Reverse(values)
		column.Push(e.stack, values)
	}
}
