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
// the bits of the grid's scale and bias moved, for each row with a base.
const (
	formColumn = iota // the shape, plus shapes if the row lists its places
	scaleColumn
	countColumn // of the places, for each row that lists them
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
	// parted says which words and cells parts was last made from.
	parted  parting
	scratch []bitstack.Field
}

type parting struct {
	words *words
	shift uint32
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
	e.load(base, value)
	best := e.choose(e.lattice.moved(&e.all, base, value))
	height, state := e.stack.Height(), e.state
	e.pushWeights(best)
	if e.stack.Height()-height+describeBits >= 8*uint(len(value)-e.table.Format().Bytes(0)) {
		e.stack.Truncate(height)
		e.state = state
		return false
	}
	e.describe(best, base, value)
	return true
}

func (e *Encoder) load(base, value []byte) {
	e.lattice.load(&e.all, base, value)
	e.lattice.widen(e.all.values, value)
	e.parted = parting{}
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
	e.split(w, c.scale)
	e.lattice.pushOffsets(c.scale, w, &e.parts, e.stack)
	e.state.Encode(e.stack, e.lattice.tables(c.model), e.parts.contexts, e.parts.steps, e.scratch)
	if c.sparse {
		e.places.push(e.stack, len(e.all.bases))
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
