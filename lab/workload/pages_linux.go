package workload

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// preferHugePages spares a random row of a large model its walk through the page tables.
// Call it before the weights are first written.
func preferHugePages(weights []float32) {
	bytes := unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(weights))), 4*len(weights))
	_ = unix.Madvise(bytes, unix.MADV_HUGEPAGE) // only a hint: small pages work too
}
