package ans

import (
	"math/bits"
	"unsafe"

	"github.com/larkfeed/freshet/internal/feeding/coding/bitstack"
)

// Contexts is the number of tables that one run of integers can choose from.
const Contexts = 16

// Tables holds a table for each context.
type Tables struct {
	each [Contexts]*Table
	// offsets is where each table lies, in words of four bytes from the first. With it one instruction can read from eight tables.
	offsets [Contexts]int32
	// varied is false if all contexts have one table, so that there is no need to look at them.
	varied bool
}

// NewTables gives each context the table at its index in the pool.
func NewTables(pool []Table, indexes [Contexts]int) *Tables {
	t := new(Tables)
	for context, index := range indexes {
		t.each[context] = &pool[index]
		t.varied = t.varied || index != indexes[0]
		t.offsets[context] = int32((index - indexes[0]) * int(unsafe.Sizeof(Table{})/4))
	}
	return t
}

// Of returns the table of a context.
func (ts *Tables) Of(context int) *Table { return ts.each[context] }

// suspects says where in a run to look for escapes: bit k stands for all values at k, k+32, k+64 and so on.
// Vectors learn that for nothing, and a row seldom has more than one or two.
type suspects uint32

const (
	suspectStride          = 32
	allSuspect    suspects = 1<<suspectStride - 1
)

// suspectIf returns the suspects that include the i-th value, if it escaped, and otherwise none.
func suspectIf(escaped bool, i int) suspects {
	if !escaped {
		return 0
	}
	return 1 << (uint(i) % suspectStride)
}

// pushEscapes pushes the values that have no symbol of their own, from the last to the first.
func (ts *Tables) pushEscapes(w *bitstack.Writer, contexts []uint32, values []int32, where suspects) {
	for start := (len(values) - 1) &^ (suspectStride - 1); start >= 0; start -= suspectStride {
		for left := bits.Reverse32(uint32(where)); left != 0; left &= left - 1 {
			i := start + suspectStride - 1 - bits.TrailingZeros32(left)
			if i < len(values) && ts.each[contexts[i]].encoding(values[i]).escaped() {
				ts.each[contexts[i]].pushEscaped(w, values[i])
			}
		}
	}
}

// popEscapes replaces each escape symbol with its value.
func (ts *Tables) popEscapes(r *bitstack.Reader, contexts []uint32, values []int32, where suspects) {
	for start := 0; start < len(values); start += suspectStride {
		for left := uint32(where); left != 0; left &= left - 1 {
			i := start + bits.TrailingZeros32(left)
			if i < len(values) && values[i] > Reach {
				values[i] = ts.each[contexts[i]].popEscaped(r)
			}
		}
	}
}
