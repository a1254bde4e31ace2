package ans

import (
	"unsafe"

	"github.com/larkfeed/freshet/internal/feeding/coding/bitstack"
)

// Contexts is the number of tables that one run of integers can choose from.
const Contexts = 16

// Tables holds a table for each context.
type Tables struct {
	each [Contexts]*Table
	// offsets is where each table lies, in bytes from the first. With it one instruction can read from sixteen tables.
	offsets [Contexts]int32
}

// NewTables gives each context the table at its index in the pool.
func NewTables(pool []Table, indexes [Contexts]int) *Tables {
	t := new(Tables)
	for context, index := range indexes {
		t.each[context] = &pool[index]
		t.offsets[context] = int32((index - indexes[0]) * int(unsafe.Sizeof(Table{})))
	}
	return t
}

// Of returns the table of a context.
func (ts *Tables) Of(context int) *Table { return ts.each[context] }

// pushEscapes pushes the values that have no symbol of their own.
func (ts *Tables) pushEscapes(w *bitstack.Writer, contexts []uint32, values []int32) {
	for i := len(values) - 1; i >= 0; i-- {
		if t := ts.each[contexts[i]]; t.encoding(values[i]).escaped() {
			t.pushEscaped(w, values[i])
		}
	}
}

// popEscapes replaces each escape symbol with its value.
func (ts *Tables) popEscapes(r *bitstack.Reader, contexts []uint32, values []int32) {
	for i, value := range values {
		if value > Reach {
			values[i] = ts.each[contexts[i]].popEscaped(r)
		}
	}
}
