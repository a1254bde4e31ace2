package store

import (
	"fmt"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	hugePage = 2 << 20

	protection = unix.PROT_READ | unix.PROT_WRITE
	flags      = unix.MAP_PRIVATE | unix.MAP_ANON | unix.MAP_NORESERVE
)

// toHugePage returns the offset of the first byte at which a huge page can begin.
func toHugePage(mapping []byte) int {
	return int(-uintptr(unsafe.Pointer(&mapping[0])) % hugePage)
}

// mapZeros reserves address space. Like make, it panics if there is none.
func mapZeros(size int) []byte {
	mapping, err := unix.Mmap(-1, 0, size, protection, flags)
	if err != nil {
		panic(fmt.Sprintf("store: cannot map %d bytes: %v; check ulimit -v, vm.overcommit_memory and vm.max_map_count", size, err))
	}
	keepSmall(mapping)
	return mapping
}

// zeroFrom replaces the end of a mapping with zeros that take no memory.
func zeroFrom(mapping []byte, offset int) {
	page := unix.Getpagesize()
	whole := min((offset+page-1)/page*page, len(mapping))
	clear(mapping[offset:whole])
	rest := mapping[whole:]
	if len(rest) == 0 || discard(rest) {
		return
	}
	if _, err := unix.MmapPtr(-1, 0, unsafe.Pointer(&rest[0]), uintptr(len(rest)), protection, flags|unix.MAP_FIXED); err != nil {
		panic("store: remap: " + err.Error())
	}
	keepSmall(rest)
}

// discardWithin frees the whole pages among some bytes of a mapping.
func discardWithin(bytes []byte) {
	page := unix.Getpagesize()
	bytes = bytes[-uintptr(unsafe.Pointer(&bytes[0]))%uintptr(page):]
	zeroFrom(bytes[:len(bytes)/page*page], 0)
}

func unmap(mapping []byte) {
	if err := unix.Munmap(mapping); err != nil {
		panic("store: unmap: " + err.Error())
	}
}
