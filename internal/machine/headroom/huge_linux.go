package headroom

import (
	"context"
	"os"
	"runtime/metrics"
	"time"
	"unsafe"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/larkfeed/freshet/internal/machine/clock"
)

const (
	hugePage    = 2 << 20
	gatherEvery = 5 * time.Second
	// A move takes up to 6 ms on a virtual machine, and the collector soon splits the huge pages that hold only garbage.
	// So a heap is left alone while under leastGathered of it is live, and a stretch is moved again only after gatherAgainAfter.
	leastGathered    = 32 << 20
	gatherAgainAfter = 2 * time.Minute
	// A move holds up the process's page faults. A few hundred in a row, as after a burst of new
	// connections, would outlast a Raft leader's timeout. So each is followed by a rest of so many times its length.
	restPerMove = 3
)

// GatherUnless is Gather for a node that can be overloaded. Moves take up to a quarter of a core, so it makes none meanwhile.
func GatherUnless(ctx context.Context, isOverloaded func() bool) {
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	due := gatherTimes{}
	for now := range clock.Ticks(ctx, gatherEvery) {
		metrics.Read(live)
		if live[0].Value.Uint64() >= leastGathered {
			first, end := heap()
			due.gather(ctx, now, first, end, isOverloaded)
		}
	}
}

// heap returns the bounds of the mapping that Go allocates from. It extends that one for as long as it can.
func heap() (first, end uintptr) {
	self, err := procfs.Self()
	if err != nil {
		return 0, 0
	}
	mappings, _ := self.ProcMaps() // without them there is nothing to do
	for _, mapping := range mappings {
		if at := uintptr(unsafe.Pointer(mapping)); mapping.StartAddr <= at && at < mapping.EndAddr {
			return mapping.StartAddr, mapping.EndAddr
		}
	}
	return 0, 0
}

// gatherTimes has, by its address, when a stretch that has been moved may be moved again.
type gatherTimes map[uintptr]time.Duration

// gather gives up when the kernel has no huge page, since it works hard to find each.
func (due gatherTimes) gather(ctx context.Context, now time.Duration, first, end uintptr, isOverloaded func() bool) {
	for at := (first + hugePage - 1) &^ (hugePage - 1); at+hugePage <= end && !isOverloaded(); at += hugePage {
		if now < due[at] || !nearlyFull(at) {
			continue
		}
		began := clock.Now()
		if _, _, failure := unix.Syscall(unix.SYS_MADVISE, at, hugePage, unix.MADV_COLLAPSE); failure == unix.ENOMEM {
			return
		}
		due[at] = now + gatherAgainAfter
		if !clock.Sleep(ctx, restPerMove*(clock.Now()-began)) {
			return
		}
	}
}

// nearlyFull reports whether a huge page at an address would waste at most an eighth of itself.
func nearlyFull(at uintptr) bool {
	var states [hugePage / 4096]byte
	_, _, failure := unix.Syscall(unix.SYS_MINCORE, at, hugePage, uintptr(unsafe.Pointer(&states)))
	resident := 0
	for _, state := range states {
		resident += int(state&1) * os.Getpagesize()
	}
	return failure == 0 && resident >= hugePage/8*7
}
