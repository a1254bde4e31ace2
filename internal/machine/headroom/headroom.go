// Package headroom keeps the garbage collector from doubling a node's heap, and keeps that heap in huge pages.
//
// Most of that heap is indexes and backlogs, which have no pointers to follow,
// so collecting often is cheap.
package headroom

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/larkfeed/freshet/internal/machine/clock"
)

const (
	adjustEvery = 500 * time.Millisecond
	// A node that makes little garbage gets only what it makes in collectEvery, and at least leastBytes.
	collectEvery = 32 * time.Second
	leastBytes   = 1 << 20
	leastPercent = 10
	// mostPercent bounds the heap of a burst that comes between two adjustments. It also sets the least heap, which Go makes 4 MiB at 100.
	mostPercent = 400
)

// Limit lets up to so many bytes of garbage gather between collections, or a tenth of
// the live heap if that is more, until ctx ends. An operator who sets GOGC overrides it.
func Limit(ctx context.Context, bytes uint64) {
	LimitBy(ctx, func() uint64 { return bytes })
}

// LimitBy is Limit for a number of bytes that changes.
func LimitBy(ctx context.Context, bytes func() uint64) {
	if os.Getenv("GOGC") != "" {
		return
	}
	heap := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/allocs:bytes"}}
	var before, liveBefore uint64
	var current int
	for range clock.Ticks(ctx, adjustEvery) {
		metrics.Read(heap)
		live, allocated := heap[0].Value.Uint64(), heap[1].Value.Uint64()
		// A heap that is growing, as in a load, may grow as much again. Collecting it at every tenth would free little.
		growth := live - min(liveBefore, live)
		percent := percentFor(live, allocated-before, max(bytes(), growth))
		before, liveBefore = allocated, live
		// Setting it stops the world, so small changes are not worth making.
		if 4*percent < 3*current || 3*percent > 4*current {
			debug.SetGCPercent(percent)
			current = percent
		}
	}
}

// Gather moves the full stretches of the heap into huge pages, until ctx ends. Indexes and
// backlogs are read at random, and in small pages each read first waits for the page tables.
// Huge pages for the whole heap would also fill in all that the collector has given back.
//
// It is advice, which a kernel before Linux 6.1 refuses.
func Gather(ctx context.Context) { GatherUnless(ctx, func() bool { return false }) }

// percentFor returns the collector's setting for a heap that has allocated so much in adjustEvery.
func percentFor(live, allocated, mostGarbage uint64) int {
	garbage := min(max(allocated*uint64(collectEvery/adjustEvery), leastBytes), mostGarbage)
	return int(min(max(100*garbage/max(live, 1), leastPercent), mostPercent))
}
