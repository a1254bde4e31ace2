// Package memory has the hints that make random reads of a large model cheap. None of them changes a result.
// journal/a-cheaper-lab.md says what each gains.
package memory

import "unsafe"

// Large returns a slice that is to be read at random. It asks for huge pages, which spare each such read its walk through the page tables.
func Large[T any](count int) []T {
	items := make([]T, count)
	preferHugePages(unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(items))), sizeOf(items)))
	return items
}

func sizeOf[T any](items []T) uintptr { return uintptr(len(items)) * unsafe.Sizeof(*new(T)) }

// mostFetched is how many bytes Fetch asks for. The processor follows a longer run by itself.
const mostFetched = 1024

// Fetch has the processor bring some items into its cache, and does not wait for them.
func Fetch[T any](items []T) {
	fetch(unsafe.Pointer(unsafe.SliceData(items)), min(sizeOf(items), mostFetched))
}
