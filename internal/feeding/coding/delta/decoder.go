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
	position
	// wide says that lanes are in use. state takes over after wideRows rows.
	wide     bool
	wideRows int
	columns  [columns][]uint64
	// rows and trailers count the entries of the columns that have been used.
	rows, trailers int
	// gridded is the lattice if the run has a list of grids, and otherwise nil.
	gridded *floats
	grids   gridList

	all, some words
	midpoints midpoints
	places    places
	parts     parts
}

// position is all that popping a row's weights changes, besides the stack's height.
type position struct {
	state ans.State
	lanes ans.Lanes
	lists int // the entries of countColumn that have been used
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
	if f, isFloat := d.lattice.(*floats); isFloat && d.columns[formColumn][0]&withGrids != 0 {
		d.gridded = f
		d.grids.pop(stack, rows)
	}
	d.wide = d.columns[formColumn][0]&withLanes != 0
	if d.wide {
		d.wideRows = rows - 1 - int(stack.PopNumber())
		d.lanes.Pop(stack, t.Dimension())
	} else {
		d.state = ans.PopState(stack)
	}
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
	if d.wide && d.rows == d.wideRows {
		d.lanes.ReturnSeed(d.stack)
		d.state, d.wide = ans.PopState(d.stack), false
	}
	if d.table.Format() == row.Int8 {
		d.popTrailer(value, base)
	}
	d.all.resize(d.table.Dimension())
	if d.gridded == nil {
		d.lattice.load(&d.all, base, value)
		d.lattice.narrow(value, d.popWords(d.lattice, d.choice(exact)))
	} else {
		if f := d.gridded; !d.popMultiples(f, value, base) {
			f.load(&d.all, base, value)
			f.narrow(value, d.popOnGrid(f))
		}
		d.grids.advance()
	}
	d.rows++
}

// choice returns how the next row was pushed, given its grid.
func (d *Decoder) choice(g grid) choice {
	form := d.columns[formColumn][d.rows]
	onGrid := d.columns[scaleColumn][d.rows] - uint64(g.octaves())
	m := model{shape: shape(form % uint64(shapes)), scale: scale(min(onGrid, uint64(d.lattice.maxScale())))}
	return choice{model: m, sparse: listsPlaces(form)}
}

// popOnGrid returns the words of the next row of a run that has a list of grids.
func (d *Decoder) popOnGrid(f *floats) []uint32 {
	g, named := d.grids.peek(f)
	if !named {
		g = f.gridOf(d.all.bases)
	}
	c := d.choice(g)
	if g == exact {
		return d.popWords(f, c)
	}
	d.midpoints.count = 0
	if named && f.coarsestGrid(d.all.bases) < g {
		d.midpoints.find(f.gridRuler(g), d.all.bases)
	}
	f.contract(d.all.bases, g)
	if d.midpoints.count > 0 {
		d.midpoints.takeFrom(f.gridRuler(g), &d.all)
		s, tables := f.midpointCode(c)
		d.popSteps(f, &d.midpoints.words, s, tables)
	}
	values := d.midpoints.putBack(d.popWords(f, c))
	f.expand(values, g)
	return values
}

// popWords returns the values that follow the bases in d.all.
func (d *Decoder) popWords(l lattice, c choice) []uint32 {
	if !c.sparse {
		d.popSteps(l, &d.all, c.scale, l.tables(c.model))
		return d.all.values
	}
	count := min(d.columns[countColumn][d.lists], uint64(len(d.all.bases)))
	d.lists++
	d.places = d.places.pop(d.stack, int(count), len(d.all.bases))
	d.some.resize(len(d.places))
	d.places.gather(d.some.bases, d.all.bases)
	d.popSteps(l, &d.some, c.scale, l.tables(c.model))
	for i, place := range d.places {
		d.all.bases[place] = d.some.values[i]
	}
	return d.all.bases
}

func (d *Decoder) popSteps(l lattice, w *words, s scale, tables *ans.Tables) {
	d.parts.resize(len(w.bases))
	l.contexts(s, w, &d.parts)
	d.decodeSteps(tables)
	l.join(s, w, &d.parts, d.stack)
}

func (d *Decoder) decodeSteps(tables *ans.Tables) {
	if d.wide {
		d.lanes.Decode(d.stack, tables, d.parts.contexts, d.parts.steps)
	} else {
		d.state.Decode(d.stack, tables, d.parts.contexts, d.parts.steps)
	}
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
