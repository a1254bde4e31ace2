// Package prefetch asks for memory without waiting for it.
//
// Rows are spread over far more memory than any cache holds, so most of what a
// row costs is waiting. Code that has a batch asks for all that the batch will
// touch, and so waits once. A prefetch changes nothing but speed.
package prefetch

import "unsafe"

// Batch is about how many rows are worth asking for at once.
const Batch = 32

// Value asks for the cache line in which a value begins.
func Value[T any](value *T) { line(unsafe.Pointer(value)) }

// Bytes asks for the start of a slice. Beyond that the processor sees the
// pattern and fetches ahead by itself.
func Bytes(data []byte) {
	const lineBytes, mostLines = 64, 5
	end := min(len(data), mostLines*lineBytes)
	for offset := 0; offset < end; offset += lineBytes {
		Value(&data[offset])
	}
	if end > 0 {
		Value(&data[end-1])
	}
}
