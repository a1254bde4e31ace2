package delta

import (
	"encoding/binary"

	"github.com/larkfeed/freshet/internal/feeding/coding/ans"
	"github.com/larkfeed/freshet/internal/feeding/coding/bitstack"
	"github.com/larkfeed/freshet/internal/feeding/coding/column"
	"github.com/larkfeed/freshet/internal/model/row"
)

// Decoder pops a run of rows. The zero value is ready for Start.
//
// It makes some row of any bits and any base. The caller must check the result.
type Decoder struct {
	stack   *bitstack.Reader
	table   row.Table
	lattice lattice
	state   ans.State
	columns [columns][]uint64
	// rows, lists and grids count the entries of the columns that have been used.
	rows, lists, grids int

	all, some words
	places    places
	parts     parts
}

// Start begins a run of that many rows, of which some have a base.
func (d *Decoder) Start(stack *bitstack.Reader, t row.Table, rows, withBase int) {
	if rows == 0 {
		return
	}
	d.stack, d.table, d.lattice, d.rows, d.lists, d.grids = stack, t, lattices[t.Format()], 0, 0, 0
	if t.Format() != row.Int8 {
		withBase = 0
	}
	counts := [columns]int{formColumn: rows, scaleColumn: rows, gridScaleColumn: withBase, gridBiasColumn: withBase}
	for c := range d.columns {
		d.columns[c] = column.Pop(stack, d.columns[c], counts[c])
		if c == formColumn {
			counts[countColumn] = countLists(d.columns[c])
		}
	}
	d.state = ans.PopState(stack)
	d.all.resize(t.Dimension())
}

func countLists(forms []uint64) (lists int) {
	for _, form := range forms {
		if form >= uint64(shapes) {
			lists++
		}
	}
	return lists
}

// Pop fills value with the next row, given the base that it was pushed with.
func (d *Decoder) Pop(value, base []byte) {
	form := d.columns[formColumn][d.rows]
	m := model{
		shape: shape(form % uint64(shapes)),
		scale: scale(min(d.columns[scaleColumn][d.rows], uint64(d.lattice.maxScale()))),
	}
	d.rows++
	if d.table.Format() == row.Int8 {
		d.popGrid(value, base)
	}
	d.lattice.load(&d.all, base, value)
	if form < uint64(shapes) {
		d.popWeights(m, &d.all)
		d.lattice.narrow(value, d.all.values)
		return
	}
	count := min(d.columns[countColumn][d.lists], uint64(d.table.Dimension()))
	d.lists++
	d.places = d.places.pop(d.stack, int(count), d.table.Dimension())
	d.some.resize(len(d.places))
	d.places.gather(d.some.bases, d.all.bases)
	d.popWeights(m, &d.some)
	for i, place := range d.places {
		d.all.bases[place] = d.some.values[i]
	}
	d.lattice.narrow(value, d.all.bases)
}

func (d *Decoder) popWeights(m model, w *words) {
	d.parts.resize(len(w.bases))
	d.lattice.contexts(m.scale, w, &d.parts)
	d.state.Decode(d.stack, d.lattice.tables(m), d.parts.contexts, d.parts.steps)
	d.lattice.join(m.scale, w, &d.parts, d.stack)
}

func (d *Decoder) popGrid(value, base []byte) {
	at := len(value) - gridBytes
	if base == nil {
		binary.LittleEndian.PutUint64(value[at:], d.stack.Pop(8*gridBytes))
		return
	}
	for c := gridScaleColumn; c <= gridBiasColumn; c, at = c+1, at+4 {
		moved := uint32(bitstack.Unfold(d.columns[c][d.grids]))
		binary.LittleEndian.PutUint32(value[at:], binary.LittleEndian.Uint32(base[at:])+moved)
	}
	d.grids++
}
