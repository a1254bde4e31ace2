// Package prefetch asks for memory without waiting for it.
//
// Rows are spread over far more memory than any cache holds, so most of what a
// row costs is waiting. Code that has a batch asks for all that the batch will
// touch, and so waits once. A prefetch changes nothing but speed.
package prefetch

import "unsafe"

// Batch is about how many rows are worth asking for at once.
const Batch = 32

const lineBytes = 64

// Value asks for an element of an array, which is no larger than a cache line.
func Value[T any](value *T) {
	line(unsafe.Pointer(value))
	if size := unsafe.Sizeof(*value); size&(size-1) != 0 { // so it may lie across two
		line(unsafe.Add(unsafe.Pointer(value), size-1))
	}
}

// Bytes asks for the start of a slice. Beyond that the processor sees the
// pattern and fetches ahead by itself.
func Bytes(data []byte) {
	const mostLines = 5
	end := min(len(data), mostLines*lineBytes)
	for offset := 0; offset < end; offset += lineBytes {
		line(unsafe.Pointer(&data[offset]))
	}
	if end > 0 {
		line(unsafe.Pointer(&data[end-1]))
	}
}
