package store

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// mapZeros reserves address space. Like make, it panics if there is none.
func mapZeros(size int, hugePages bool) []byte {
	mapping, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON|unix.MAP_NORESERVE)
	if err != nil {
		panic(fmt.Sprintf("store: cannot map %d bytes: %v; check ulimit -v and vm.overcommit_memory", size, err))
	}
	advise(mapping, hugePages)
	return mapping
}

func unmap(mapping []byte) {
	if err := unix.Munmap(mapping); err != nil {
		panic("store: unmap: " + err.Error())
	}
}
