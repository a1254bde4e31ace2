package headroom

import (
	"context"
	"os"
	"time"
	"unsafe"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

const (
	hugePage    = 2 << 20
	gatherEvery = 5 * time.Second
)

// anchor lies in the heap, and so tells which mapping that is.
var anchor []byte

// Gather moves the full stretches of the heap into huge pages, until ctx ends. Indexes and
// backlogs are read at random, and in small pages each read first waits for the page tables.
// Huge pages for the whole heap would also fill in all that the collector has given back.
//
// It is advice, which a kernel before Linux 6.1 refuses.
func Gather(ctx context.Context) {
	resident := make([]byte, hugePage/os.Getpagesize())
	anchor = resident
	for ticks := time.Tick(gatherEvery); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		first, end := heap()
		for at := (first + hugePage - 1) &^ (hugePage - 1); at+hugePage <= end && ctx.Err() == nil; at += hugePage {
			if nearlyFull(at, resident) {
				_, _, _ = unix.Syscall(unix.SYS_MADVISE, at, hugePage, unix.MADV_COLLAPSE)
			}
		}
	}
}

// heap returns the bounds of the heap's first mapping, which Go extends for as long as it can.
func heap() (first, end uintptr) {
	self, err := procfs.Self()
	if err != nil {
		return 0, 0
	}
	mappings, _ := self.ProcMaps()
	for _, mapping := range mappings {
		if at := uintptr(unsafe.Pointer(&anchor[0])); mapping.StartAddr <= at && at < mapping.EndAddr {
			return mapping.StartAddr, mapping.EndAddr
		}
	}
	return 0, 0
}

// nearlyFull reports whether a huge page at an address would waste at most an eighth of itself.
func nearlyFull(at uintptr, resident []byte) bool {
	_, _, failure := unix.Syscall(unix.SYS_MINCORE, at, hugePage, uintptr(unsafe.Pointer(&resident[0])))
	pages := 0
	for _, state := range resident {
		pages += int(state & 1)
	}
	return failure == 0 && pages >= len(resident)/8*7
}
