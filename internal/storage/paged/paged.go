// Package paged is an array that grows and shrinks a page at a time.
package paged

import (
	"math/bits"
	"unsafe"

	"github.com/larkfeed/freshet/internal/storage/prefetch"
)

// PageSize is the number of elements in the first pages. Later ones are larger,
// up to a sixteenth of all before them, so that the list of pages stays in the cache.
const PageSize = 1 << leastShift

const leastShift, octaveShift = 9, 4

// Locate returns the page of element i, and its place there.
func Locate(i uint32) (page, offset int) {
	shift := max(leastShift, bits.Len32(i>>(octaveShift+1))) & 31
	return (shift-leastShift)<<octaveShift + int(i>>shift), int(i & (1<<shift - 1))
}

// Size returns the number of elements in a page.
func Size(page int) int { return PageSize << max(0, page>>octaveShift-1) }

// Array never copies its elements, so growing takes no pause and little spare
// memory, and pointers to them stay valid. The zero value is empty.
type Array[T any] struct {
	// Pages are slices: Go checks a pointer to an array by reading through it, which is a second cache miss.
	pages [][]T
}

// At returns element i, which is zero until it is first set.
func (a *Array[T]) At(i uint32) *T {
	page, offset := Locate(i)
	for page >= len(a.pages) {
		a.pages = append(a.pages, nil)
	}
	if a.pages[page] == nil {
		a.pages[page] = make([]T, Size(page))
	}
	return &a.pages[page][offset]
}

// Get returns element i without making room for it.
func (a *Array[T]) Get(i uint32) (element T) {
	if page, offset := Locate(i); page < len(a.pages) && offset < len(a.pages[page]) {
		element = a.pages[page][offset]
	}
	return element
}

// Prefetch asks for element i, if there is room for it.
func (a *Array[T]) Prefetch(i uint32) {
	if page, offset := Locate(i); page < len(a.pages) && offset < len(a.pages[page]) {
		prefetch.Value(&a.pages[page][offset])
	}
}

// PrefetchEach asks for many elements, which is several times as fast as asking for each by itself.
func PrefetchEach[T any, I ~uint32](a *Array[T], indexes []I) {
	elements := make([]*T, 0, 2*prefetch.Batch)
	size := int(unsafe.Sizeof(*new(T)))
	for _, i := range indexes {
		if page, offset := Locate(uint32(i)); page < len(a.pages) && offset < len(a.pages[page]) {
			elements = append(elements, &a.pages[page][offset])
		}
		if len(elements) == cap(elements) {
			prefetch.Each(elements, size)
			elements = elements[:0]
		}
	}
	prefetch.Each(elements, size)
}

// Find returns element i, or nil if there is no room for it.
func (a *Array[T]) Find(i uint32) *T {
	if page, offset := Locate(i); page < len(a.pages) && offset < len(a.pages[page]) {
		return &a.pages[page][offset]
	}
	return nil
}

// Release frees a page, whose elements are then zero again.
func (a *Array[T]) Release(page int) {
	if page < len(a.pages) {
		a.pages[page] = nil
	}
}

// Trim frees the pages that hold no element below end.
func (a *Array[T]) Trim(end uint32) {
	kept, offset := Locate(end)
	kept += min(offset, 1)
	if kept < len(a.pages) {
		clear(a.pages[kept:])
		a.pages = a.pages[:kept]
	}
}

// Bytes returns the memory that the pages take.
func (a *Array[T]) Bytes() (bytes int64) {
	for _, page := range a.pages {
		bytes += int64(len(page)) * int64(unsafe.Sizeof(page[0]))
	}
	return bytes
}
