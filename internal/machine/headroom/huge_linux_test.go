package headroom

import (
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

func TestGatheringFillsInNothingThatIsMostlyFree(t *testing.T) {
	mapping, err := unix.Mmap(-1, 0, 3*hugePage, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		t.Fatal(err)
	}
	defer unix.Munmap(mapping)
	pages := mapping[-uintptr(unsafe.Pointer(&mapping[0]))%hugePage:][:2*hugePage]
	for i := range pages {
		pages[i] = 1
	}
	if err := unix.Madvise(pages[hugePage*3/2:], unix.MADV_DONTNEED); err != nil { // as the collector does
		t.Fatal(err)
	}
	first := uintptr(unsafe.Pointer(&pages[0]))
	gatherTimes{}.gather(t.Context(), 0, first, first+2*hugePage, func() bool { return false })
	if full, half := nearlyFull(first), nearlyFull(first+hugePage); !full || half {
		t.Errorf("the full stretch is resident: %t; the half-free one: %t", full, half)
	}
}

func TestTheHeapIsFound(t *testing.T) {
	if first, end := heap(); first >= end || first > uintptr(unsafe.Pointer(t)) || uintptr(unsafe.Pointer(t)) >= end {
		t.Errorf("%p is not between %x and %x", t, first, end)
	}
}
