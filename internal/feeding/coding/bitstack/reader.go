package bitstack

import (
	"encoding/binary"
	"math/bits"
)

// Reader pops bits. Below the bottom it pops zeros and its height goes
// negative, so a decoder need check only once, at its end.
type Reader struct {
	Bytes []byte
	// Height is the number of bits left. It only ever falls.
	Height int

	bottom uint64 // the first eight bytes
}

// NewReader returns a reader of the stack that ends with bytes.
// Whatever precedes the stack lies beneath it.
func NewReader(bytes []byte) Reader {
	if len(bytes) == 0 || bytes[len(bytes)-1] == 0 {
		return Reader{Height: -1}
	}
	var bottom [8]byte
	copy(bottom[:], bytes)
	return Reader{
		Bytes:  bytes,
		Height: 8*(len(bytes)-1) + bits.Len8(bytes[len(bytes)-1]) - 1,
		bottom: binary.LittleEndian.Uint64(bottom[:]),
	}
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
