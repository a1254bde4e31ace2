package priority

import "slices"

const (
	pageBits = 9
	pageSize = 1 << pageBits
)

// paged is an array that grows a page at a time. It never copies its elements,
// so growing takes no pause and no spare memory, and pointers to them stay valid.
type paged[T any] struct {
	pages []*[pageSize]T
}

// at returns element i, which is zero until it is first set.
func (a *paged[T]) at(i uint32) *T {
	if int(i>>pageBits) >= len(a.pages) {
		a.grow(i)
	}
	return &a.pages[i>>pageBits][i%pageSize]
}

func (a *paged[T]) grow(i uint32) {
	for int(i>>pageBits) >= len(a.pages) {
		a.pages = append(a.pages, new([pageSize]T))
	}
}

// get returns element i without making room for it.
func (a *paged[T]) get(i uint32) (element T) {
	if int(i>>pageBits) < len(a.pages) {
		element = a.pages[i>>pageBits][i%pageSize]
	}
	return element
}

// keptPages is enough for the heads of any lists, and for a feed that keeps up.
const keptPages = 16

// shrink gives back what a long backlog needed. Later elements become zero.
func (a *paged[T]) shrink() {
	if len(a.pages) > keptPages {
		a.pages = slices.Clone(a.pages[:keptPages])
	}
}
