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
	// rows, lists and trailers count the entries of the columns that have been used.
	rows, lists, trailers int
	// gridded is the lattice if the run has a list of grids, and otherwise nil.
	gridded *floats
	grids   gridList

	all, some words
	places    places
	parts     parts
}

// Start begins a run of that many rows, of which some have a base.
func (d *Decoder) Start(stack *bitstack.Reader, t row.Table, rows, withBase int) {
	if rows == 0 {
		return
	}
	d.stack, d.table, d.lattice, d.rows, d.lists, d.trailers = stack, t, lattices[t.Format()], 0, 0, 0
	if t.Format() != row.Int8 {
		withBase = 0
	}
	counts := [columns]int{formColumn: rows, scaleColumn: rows, trailerScaleColumn: withBase, trailerBiasColumn: withBase}
	for c := range d.columns {
		d.columns[c] = column.Pop(stack, d.columns[c], counts[c])
		if c == formColumn {
			counts[countColumn] = countLists(d.columns[c])
		}
	}
	d.gridded = nil
	if f, isFloat := d.lattice.(*floats); isFloat && d.columns[formColumn][0] >= withGrids {
		d.gridded = f
		d.grids.pop(stack, rows)
	}
	d.state = ans.PopState(stack)
	d.all.resize(t.Dimension())
}

func listsPlaces(form uint64) bool { return form%withGrids >= uint64(shapes) }

func countLists(forms []uint64) (lists int) {
	for _, form := range forms {
		if listsPlaces(form) {
			lists++
		}
	}
	return lists
}

// Pop fills value with the next row, given the base that it was pushed with.
func (d *Decoder) Pop(value, base []byte) {
	if d.table.Format() == row.Int8 {
		d.popTrailer(value, base)
	}
	d.lattice.load(&d.all, base, value)
	g := exact
	if d.gridded != nil {
		g = d.grids.next(d.gridded, d.all.bases)
	}
	if g != exact {
		d.gridded.contract(d.all.bases, g)
	}
	words := d.popWords(g)
	if g != exact {
		d.gridded.expand(words, g)
	}
	d.lattice.narrow(value, words)
}

// popWords returns the words of the next row, whose base has been loaded on its grid.
func (d *Decoder) popWords(g grid) []uint32 {
	form := d.columns[formColumn][d.rows]
	onGrid := d.columns[scaleColumn][d.rows] - uint64(g.octaves())
	m := model{shape: shape(form % uint64(shapes)), scale: scale(min(onGrid, uint64(d.lattice.maxScale())))}
	d.rows++
	if !listsPlaces(form) {
		d.popWeights(m, &d.all)
		return d.all.values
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
	return d.all.bases
}

func (d *Decoder) popWeights(m model, w *words) {
	d.parts.resize(len(w.bases))
	d.lattice.contexts(m.scale, w, &d.parts)
	d.state.Decode(d.stack, d.lattice.tables(m), d.parts.contexts, d.parts.steps)
	d.lattice.join(m.scale, w, &d.parts, d.stack)
}

func (d *Decoder) popTrailer(value, base []byte) {
	at := len(value) - trailerBytes
	if base == nil {
		binary.LittleEndian.PutUint64(value[at:], d.stack.Pop(8*trailerBytes))
		return
	}
	for c := trailerScaleColumn; c <= trailerBiasColumn; c, at = c+1, at+4 {
		moved := uint32(bitstack.Unfold(d.columns[c][d.trailers]))
		binary.LittleEndian.PutUint32(value[at:], binary.LittleEndian.Uint32(base[at:])+moved)
	}
	d.trailers++
}
