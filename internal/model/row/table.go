package row

import (
	"fmt"

	"github.com/zeebo/xxh3"
)

// Table identifies a table and describes its rows, so that a node can store
// and forward a table that it has not been told about:
//
//	| 44 bits: hash of the name | 4 bits: format | 16 bits: dimension |
//
// Dimension zero marks a table of dense layers, whose rows vary in length.
type Table uint64

const (
	// MaxDimension is the most weights that an embedding row may have.
	MaxDimension = 1<<16 - 1
	// MaxDenseBytes is the size of the largest dense layer.
	MaxDenseBytes = 64 << 20
)

// NewTable returns the table of the given name and shape.
// The dimension is from 1 to MaxDimension, or zero for dense layers.
func NewTable(name string, format Format, dimension int) Table {
	return Table(xxh3.HashString(name)<<20 | uint64(format)<<16 | uint64(uint16(dimension)))
}

// Named reports whether t is a table of that name, in whatever shape.
func (t Table) Named(name string) bool { return t == NewTable(name, t.Format(), t.Dimension()) }

// Format returns how the table's weights are laid out.
func (t Table) Format() Format { return Format(t >> 16 & 0xf) }

// Dimension returns the number of weights in a row, or zero for dense layers.
func (t Table) Dimension() int { return int(uint16(t)) }

// Dense reports whether the table holds dense layers.
func (t Table) Dense() bool { return t.Dimension() == 0 }

// Width returns the number of bytes in a row, or zero for dense layers.
func (t Table) Width() int {
	if t.Dense() {
		return 0
	}
	return t.Format().Bytes(t.Dimension())
}

// Fits reports whether a value of that many bytes can be a row of t.
func (t Table) Fits(bytes int) bool {
	if t.Dense() {
		return bytes > 0 && bytes <= MaxDenseBytes
	}
	return bytes == t.Width()
}

// Valid reports whether t, read from a network or a disk, can be a table.
func (t Table) Valid() bool { return t.Format() >= FP32 && t.Format() <= Int8 }

func (t Table) String() string {
	return fmt.Sprintf("%011x/%s[%d]", uint64(t>>20), t.Format(), t.Dimension())
}
