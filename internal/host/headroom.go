package host

import (
	"context"
	"os"
	"runtime/debug"
	runtimemetrics "runtime/metrics"
	"time"

	"github.com/larkfeed/freshet/internal/regional"
)

const (
	// headroom is how much garbage may gather between collections,
	// unless leastPercent of the live heap is more.
	headroom     = 8 << 20
	leastPercent = 10
	// mostPercent also sets the least heap, which Go makes 4 MiB at 100.
	mostPercent = 200
)

// limitHeadroom keeps the collector from doubling the heap, until ctx ends.
// Most of a host's heap is its index, which has no pointers to follow, so
// collecting often is cheap. An operator who sets GOGC overrides this.
func limitHeadroom(ctx context.Context) {
	if os.Getenv("GOGC") != "" {
		return
	}
	live := []runtimemetrics.Sample{{Name: "/gc/heap/live:bytes"}}
	for current := 0; regional.Sleep(ctx, 250*time.Millisecond); {
		runtimemetrics.Read(live)
		percent := int(min(max(100*headroom/(live[0].Value.Uint64()+1), leastPercent), mostPercent))
		// Setting it stops the world, so small changes are not worth making.
		if 4*percent < 3*current || 3*percent > 4*current {
			debug.SetGCPercent(percent)
			current = percent
		}
	}
}
