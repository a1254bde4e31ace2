// Package paged is an array that grows and shrinks a page at a time.
package paged

import "github.com/larkfeed/freshet/internal/prefetch"

// PageSize is the number of elements in a page.
const PageSize = 512

// Array never copies its elements, so growing takes no pause and no spare
// memory, and pointers to them stay valid. The zero value is empty.
type Array[T any] struct {
	// Pages are slices: Go checks a pointer to an array by reading through it, which is a second cache miss.
	pages [][]T
}

// At returns element i, which is zero until it is first set.
func (a *Array[T]) At(i uint32) *T {
	if int(i/PageSize) >= len(a.pages) {
		a.grow(i)
	}
	return &a.pages[i/PageSize][i%PageSize]
}

func (a *Array[T]) grow(i uint32) {
	for int(i/PageSize) >= len(a.pages) {
		a.pages = append(a.pages, make([]T, PageSize))
	}
}

// Get returns element i without making room for it.
func (a *Array[T]) Get(i uint32) (element T) {
	if int(i/PageSize) < len(a.pages) {
		element = a.pages[i/PageSize][i%PageSize]
	}
	return element
}

// Prefetch asks for element i, if there is room for it.
func (a *Array[T]) Prefetch(i uint32) {
	if int(i/PageSize) < len(a.pages) {
		prefetch.Value(&a.pages[i/PageSize][i%PageSize])
	}
}

// Trim frees the pages that hold no element below end.
func (a *Array[T]) Trim(end uint32) {
	if kept := (int(end) + PageSize - 1) / PageSize; kept < len(a.pages) {
		clear(a.pages[kept:])
		a.pages = a.pages[:kept]
	}
}
