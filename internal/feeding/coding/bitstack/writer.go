// Package bitstack is a stack of bits, with a few codes for integers.
//
// The bits pushed last are popped first, as package ans needs. So an encoder
// takes its decoder's steps in reverse order.
//
// Bits fill each byte from its low end. One set bit above the last marks the top.
package bitstack

import "encoding/binary"

// MaxWidth is the most bits that a Field holds, or that one load or store moves.
const MaxWidth = 56

// Field is up to MaxWidth bits, and their number.
type Field uint64

// NewField returns a field of the given width. The value must fit in it.
func NewField(value uint64, width uint) Field { return Field(value<<8 | uint64(width)) }

// Writer pushes bits. The zero value is an empty stack.
type Writer struct {
	bytes  []byte // above height there is rubbish
	height uint   // in bits
}

// Height returns the number of bits on the stack.
func (w *Writer) Height() uint { return w.height }

// Truncate drops all bits above the given height.
func (w *Writer) Truncate(height uint) { w.height = height }

// PushFields pushes fields from the last to the first, so that they pop in order.
func (w *Writer) PushFields(fields []Field) {
	w.reserve(8 * len(fields))
	bytes, at, used := w.bytes, w.height/8, w.height%8
	pending := uint64(bytes[at]) & (1<<used - 1)
	for i := len(fields) - 1; i >= 0; i-- {
		pending |= uint64(fields[i]>>8) << (used & 7)
		binary.LittleEndian.PutUint64(bytes[at:at+8:at+8], pending)
		used += uint(uint8(fields[i]))
		at += used / 8
		pending >>= used & MaxWidth
		used %= 8
	}
	w.height = 8*at + used
}

// Push pushes the low bits of value, from none to all 64.
func (w *Writer) Push(value uint64, width uint) {
	if width > MaxWidth {
		w.Push(value, 32)
		value, width = value>>32, width-32
	}
	w.reserve(8)
	store(w.bytes, w.height, value)
	w.height += width
}

// store writes at least MaxWidth bits of value at a height, and keeps the bits below it.
func store(stack []byte, height uint, value uint64) {
	top, used := stack[height/8:], height%8
	binary.LittleEndian.PutUint64(top, uint64(top[0])&(1<<used-1)|value<<used)
}

// Take removes the top bits and returns them. There must be that many, and at most MaxWidth.
func (w *Writer) Take(width uint) uint64 {
	w.reserve(0)
	w.height -= width
	return binary.LittleEndian.Uint64(w.bytes[w.height/8:]) >> (w.height % 8) & (1<<width - 1)
}

// reserve makes room for that many more bytes, and for a store of eight beyond them.
func (w *Writer) reserve(bytes int) {
	if need := int(w.height/8) + bytes + 8; need > len(w.bytes) {
		w.bytes = append(w.bytes, make([]byte, need)...)
	}
}

// Finish appends the stack to dst, and empties it.
func (w *Writer) Finish(dst []byte) []byte {
	w.Push(1, 8-w.height%8)
	dst = append(dst, w.bytes[:w.height/8]...)
	w.height = 0
	return dst
}
