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

// mostBytes is the most that is asked for of one slice. Beyond that the
// processor sees the pattern and fetches ahead by itself.
const mostBytes = 5 * lineBytes

// Bytes asks for the start of a slice.
func Bytes(data []byte) {
	if len(data) > 0 {
		start := unsafe.Pointer(&data[0])
		spans(&start, 1, min(len(data), mostBytes))
	}
}

// Each asks for the same number of bytes at each of many places.
//
// It is several times as fast as asking for each place as soon as its address is known.
// A processor looks only a few hundred instructions ahead, so the fewer that lie
// between one request and the next, the more requests are under way together.
func Each[T any](starts []*T, bytes int) {
	if len(starts) > 0 {
		spans((*unsafe.Pointer)(unsafe.Pointer(&starts[0])), len(starts), min(bytes, mostBytes))
	}
}
