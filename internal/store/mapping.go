package store

import (
	"fmt"
	"unsafe"

	"golang.org/x/sys/unix"
)

const hugePage = 2 << 20

// toHugePage returns the offset of the first byte at which a huge page can begin.
func toHugePage(mapping []byte) int {
	return int(-uintptr(unsafe.Pointer(&mapping[0])) % hugePage)
}

// mapZeros reserves address space. Like make, it panics if there is none.
func mapZeros(size int) []byte {
	mapping, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON|unix.MAP_NORESERVE)
	if err != nil {
		panic(fmt.Sprintf("store: cannot map %d bytes: %v; check ulimit -v and vm.overcommit_memory", size, err))
	}
	keepSmall(mapping)
	return mapping
}

func unmap(mapping []byte) {
	if err := unix.Munmap(mapping); err != nil {
		panic("store: unmap: " + err.Error())
	}
}
