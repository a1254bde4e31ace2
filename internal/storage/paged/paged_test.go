package paged

import (
	"math"
	"testing"
)

func TestPagesLieEndToEndAndWasteLittle(t *testing.T) {
	for page, first := 0, 0; first <= math.MaxUint32; page, first = page+1, first+Size(page) {
		for _, place := range []int{0, Size(page) - 1} {
			if gotPage, offset := Locate(uint32(first + place)); gotPage != page || offset != place {
				t.Fatalf("element %d is at %d of page %d, not at %d of %d", first+place, offset, gotPage, place, page)
			}
		}
		if Size(page) > max(PageSize, first/16) {
			t.Fatalf("a page of %d follows %d elements", Size(page), first)
		}
	}
}

func TestTrimKeepsAllBelowItsEnd(t *testing.T) {
	const size = 100_000
	for _, end := range []uint32{0, 1, PageSize, 1 << 15, 1<<15 + 1} {
		var a Array[uint32]
		for i := range uint32(size) {
			*a.At(i) = i + 1
		}
		if a.Trim(end); a.Get(end-1) != end || a.Get(end+end/16+PageSize) != 0 {
			t.Errorf("trimmed at %d, the array has %d before that and %d a page later", end, a.Get(end-1), a.Get(end+end/16+PageSize))
		}
	}
}
