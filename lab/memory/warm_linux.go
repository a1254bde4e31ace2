package memory

import (
	"fmt"
	"runtime"
	"slices"
	"sync"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// Warm writes to so many bytes of the machine's free memory, or to half of it if that is less, and frees them again.
//
// A virtual machine gets a page from its host when the page is first written, which has taken 14 µs. Servers that
// grow into such memory stall in their locks, and so a first run on a new machine would measure the host.
func Warm(bytes int64) error {
	machine, err := procfs.NewDefaultFS()
	if err != nil {
		return err
	}
	info, err := machine.Meminfo()
	if err != nil {
		return err
	}
	bytes = min(bytes, int64(*info.MemFreeBytes/2))
	all, err := unix.Mmap(-1, 0, int(bytes), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		return fmt.Errorf("map %d bytes to warm them: %w", bytes, err)
	}
	preferHugePages(all)
	var writers sync.WaitGroup
	for part := range slices.Chunk(all, len(all)/runtime.GOMAXPROCS(0)+1) {
		writers.Go(func() {
			for i := 0; i < len(part); i += unix.Getpagesize() {
				part[i] = 1
			}
		})
	}
	writers.Wait()
	return unix.Munmap(all)
}
