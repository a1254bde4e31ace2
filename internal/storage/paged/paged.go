// Package paged is an array that grows and shrinks a page at a time.
package paged

import (
	"math/bits"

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
		a.pages = append(a.pages, make([]T, Size(len(a.pages))))
	}
	return &a.pages[page][offset]
}

// Get returns element i without making room for it.
func (a *Array[T]) Get(i uint32) (element T) {
	if page, offset := Locate(i); page < len(a.pages) {
		element = a.pages[page][offset]
	}
	return element
}

// Prefetch asks for element i, if there is room for it.
func (a *Array[T]) Prefetch(i uint32) {
	if page, offset := Locate(i); page < len(a.pages) {
		prefetch.Value(&a.pages[page][offset])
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
