package client

import (
	"math/bits"
	"sync"
)

// pageBytes is the smallest page of memory that systems have.
const pageBytes = 4 << 10

// spareValues has the memory of recycled rows, by the number of bits in its capacity.
var spareValues [bits.UintSize]sync.Pool

// Recycle lets a later lookup use the memory of Values, and sets Values to nil. Nothing may use that memory
// afterwards, which includes the slices from Value. Calling it is optional. It spares the garbage collector megabytes for each large request.
func (r *Rows) Recycle() {
	if cap(r.Values) >= pageBytes {
		spareValues[bits.Len(uint(cap(r.Values)))].Put(new(r.Values))
	}
	r.Values = nil
}

// zeroedValues writes to every page that it returns. The kernel then supplies fresh pages while the hosts work, and not after they have answered.
func zeroedValues(size int) []byte {
	spare, _ := spareValues[bits.Len(uint(size))].Get().(*[]byte)
	if spare != nil && cap(*spare) >= size {
		values := (*spare)[:size]
		clear(values)
		return values
	}
	values := make([]byte, size)
	for at := 0; at < size; at += pageBytes {
		values[at] = 0
	}
	return values
}
