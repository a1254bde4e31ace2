// Package guard stops bad training before it is published. [Limits] refuse a batch, and a
// [ScaleWatch] only notices one. docs/rollback.md is the manual, and journal/guards.md has the reasons.
//
// Both run on a group's leader, before it proposes. They must never run when an entry is applied: a member
// that replays its log over a newer checkpoint has other rows to compare with, and would decide otherwise.
package guard

import (
	"fmt"
	"math"

	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/model/weight"
	"github.com/larkfeed/freshet/internal/publishing/batch"
)

// Limits are one table's. Zero is no limit.
type Limits struct {
	// MaxNorm bounds a row's Euclidean norm.
	MaxNorm float64
	// MaxMove bounds the Euclidean distance between a row's published value and the next. A new row has not moved.
	MaxMove float64
}

// The limits' names in the configuration.
const (
	MaxNorm = "max_norm"
	MaxMove = "max_move"
)

// Violation describes the worst of the rows that break a limit.
type Violation struct {
	Setting       string
	ID            uint64
	Figure, Limit float64
	// Rows is how many rows of the batch break this limit.
	Rows int
}

func (v Violation) String() string {
	verb := "has a norm of"
	if v.Setting == MaxMove {
		verb = "would move by"
	}
	text := fmt.Sprintf("row %d %s %.7g, over the table's %s of %g", v.ID, verb, v.Figure, v.Setting, v.Limit)
	if v.Rows > 1 {
		text += fmt.Sprintf(" (the worst of %d such rows in the request)", v.Rows)
	}
	return text
}

// Published calls found with the present value of each key, which is nil if there is none, and is good only
// during that call. It reports false if the rows cannot be read.
type Published func(table row.Table, keys []row.Key, found func(i int, value []byte)) bool

// roundingMargin lets a row that is exactly at its limit pass, though its squares are summed in float32.
const roundingMargin = 1 + 1e-6

// Check returns how a batch breaks the limits, or nil. It reports false if the published rows could not be read.
func (l Limits) Check(b batch.Batch, published Published) (_ *Violation, ok bool) {
	norms := Violation{Setting: MaxNorm, Limit: l.MaxNorm}
	if l.MaxNorm > 0 {
		for i, id := range b.IDs {
			norms.consider(b.Table, id, distance(b.Table.Format(), b.Value(i), nil))
		}
	}
	if norms.Rows > 0 {
		return &norms, true
	}
	if l.MaxMove == 0 {
		return nil, true
	}

	moves := Violation{Setting: MaxMove, Limit: l.MaxMove}
	keys := make([]row.Key, len(b.IDs))
	for i, id := range b.IDs {
		keys[i] = b.Table.Key(id)
	}
	ok = published(b.Table, keys, func(i int, old []byte) { moves.considerMove(b.Table, b.IDs[i], old, b.Value(i)) })
	if !ok || moves.Rows == 0 {
		return nil, ok
	}
	return &moves, true
}

// MovesTooFar reports whether MaxMove, which must be set, forbids one of a row's values to follow the other.
func (l Limits) MovesTooFar(table row.Table, id uint64, old, value []byte) bool {
	moves := Violation{Limit: l.MaxMove}
	moves.considerMove(table, id, old, value)
	return moves.Rows > 0
}

func (v *Violation) considerMove(table row.Table, id uint64, old, value []byte) {
	if len(old) == len(value) { // a dense layer of another length is a new one
		v.consider(table, id, distance(table.Format(), value, old))
	}
}

func (v *Violation) consider(table row.Table, id uint64, figure float64) {
	if figure <= v.Limit*roundingMargin || !holdsWeights(table, id) {
		return
	}
	v.Rows++
	if figure > v.Figure {
		v.ID, v.Figure = id, figure
	}
}

// holdsWeights is false for the rows in which the clients keep a tower's layouts, tags and constant buffers, as
// bytes. The last lie a little below tower.AllLayoutsID.
func holdsWeights(table row.Table, id uint64) bool {
	const firstReserved, lastReserved = 1<<63 - 1<<33, 1<<63 - 1
	return !table.Dense() || id < firstReserved || id > lastReserved
}

// distance returns how far a value is from another of the same length, or from zero if that is nil.
func distance(format row.Format, value, other []byte) float64 {
	// A float32 sum stops growing after some millions of terms, so a layer is summed in pieces.
	// An int8 row cannot be cut, since its scale is at its end.
	const pieceBytes = 4 << 10
	var squares float64
	for format != row.Int8 && len(value) > pieceBytes {
		var otherPiece []byte
		if other != nil {
			otherPiece, other = other[:pieceBytes], other[pieceBytes:]
		}
		squares += float64(weight.Compare(format, value[:pieceBytes], otherPiece).Squares)
		value = value[pieceBytes:]
	}
	return math.Sqrt(squares + float64(weight.Compare(format, value, other).Squares))
}
