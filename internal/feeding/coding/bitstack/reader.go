package bitstack

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

// Reader pops bits. Below the bottom it pops zeros and its height goes
// negative, so a decoder need check only once, at its end.
type Reader struct {
	Bytes []byte
	// Height is the number of bits left. Only PutBack raises it.
	Height int

	bottom uint64 // the first eight bytes
	// padded is empty, or else holds Bytes between two margins.
	padded []byte
}

// NewReader returns a reader of the stack that ends with bytes.
// Whatever precedes the stack lies beneath it. The reader never writes to them.
func NewReader(bytes []byte) (r Reader) {
	r.Reset(bytes)
	return r
}

// Reset is NewReader, but keeps the reader's memory.
func (r *Reader) Reset(bytes []byte) {
	*r = Reader{Height: -1, padded: r.padded[:0]}
	if len(bytes) == 0 || bytes[len(bytes)-1] == 0 {
		return
	}
	var bottom [8]byte
	copy(bottom[:], bytes)
	r.Bytes, r.bottom = bytes, binary.LittleEndian.Uint64(bottom[:])
	r.Height = 8*(len(bytes)-1) + bits.Len8(bytes[len(bytes)-1]) - 1
}

// Margin is how many bytes may be read on either side of a Padded stack. Those below it are zeros.
const Margin = 64

// Padded moves the stack into the reader's own memory, unless it is there already, and returns its first byte.
func (r *Reader) Padded() *byte {
	if len(r.padded) == 0 {
		r.pad()
	}
	return &r.padded[Margin]
}

func (r *Reader) pad() {
	size := Margin + len(r.Bytes) + Margin
	r.padded = slices.Grow(r.padded, size)[:size]
	r.Bytes = append(r.padded[Margin:Margin], r.Bytes...)
}

// PutBack is the inverse of Writer.Take. At least as many bits must have been popped as are put back.
// A reader that has gone below the bottom stays there.
func (r *Reader) PutBack(value uint64, width uint) {
	if r.Height < 0 {
		return
	}
	r.Padded()
	store(r.padded[Margin:], uint(r.Height), value)
	r.Height += int(width)
	r.bottom = binary.LittleEndian.Uint64(r.padded[Margin:])
}

// peek returns at least the top MaxWidth bits, in its high end.
func (r *Reader) peek() uint64 {
	if r.Height < 64 {
		return r.bottom << uint(64-r.Height)
	}
	at := (r.Height - 57) >> 3 // the first of the eight bytes that end at the top
	return binary.LittleEndian.Uint64(r.Bytes[at:at+8:at+8]) << (-r.Height & 7)
}

// Pop is the inverse of Push.
func (r *Reader) Pop(width uint) uint64 {
	if width > MaxWidth {
		high := r.Pop(min(width, 64) - 32)
		return high<<32 | r.Pop(32)
	}
	value := r.peek() >> (64 - width)
	r.Height -= int(width)
	return value
}
