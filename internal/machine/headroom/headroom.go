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
	// A node that makes little garbage gets only what it makes in adjustEvery, and at least leastBytes.
	adjustEvery  = 500 * time.Millisecond
	leastBytes   = 1 << 20
	leastPercent = 10
	// mostPercent also sets the least heap, which Go makes 4 MiB at 100.
	mostPercent = 200
)

// Limit lets up to so many bytes of garbage gather between collections, or a tenth of
// the live heap if that is more, until ctx ends. An operator who sets GOGC overrides it.
func Limit(ctx context.Context, bytes uint64) {
	if os.Getenv("GOGC") != "" {
		return
	}
	heap := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/allocs:bytes"}}
	before, current := uint64(0), 0
	for range clock.Ticks(ctx, adjustEvery) {
		metrics.Read(heap)
		live, allocated := heap[0].Value.Uint64(), heap[1].Value.Uint64()
		garbage := min(max(allocated-before, leastBytes), bytes)
		percent := int(min(max(100*garbage/(live+1), leastPercent), mostPercent))
		before = allocated
		// Setting it stops the world, so small changes are not worth making.
		if 4*percent < 3*current || 3*percent > 4*current {
			debug.SetGCPercent(percent)
			current = percent
		}
	}
}
