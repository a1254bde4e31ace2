package headroom

import (
	"context"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/larkfeed/freshet/internal/machine/clock"
)

// trimEvery is how often Trim looks at the heap.
const trimEvery = time.Second

// Trim gives back the heap that a burst has left unused, until ctx ends. After a
// first load that is tens of megabytes, which Go by itself returns slowly and only in part.
func Trim(ctx context.Context) {
	samples := []metrics.Sample{
		{Name: "/memory/classes/heap/free:bytes"}, {Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/allocs:bytes"},
		{Name: "/gc/heap/goal:bytes"},
	}
	var before uint64
	for range clock.Ticks(ctx, trimEvery) {
		metrics.Read(samples)
		free, live, allocated := samples[0].Value.Uint64(), samples[1].Value.Uint64(), samples[2].Value.Uint64()
		if worthTrimming(beyondGoal(free, live, samples[3].Value.Uint64()), live, allocated-before) {
			debug.FreeOSMemory()
		}
		before = allocated
	}
}

// beyondGoal returns the part of the free heap that will not be filled again before the next collection.
// Without that, every collection of an idle node would be followed by a second one, to give back its garbage's room.
func beyondGoal(free, live, goal uint64) uint64 {
	return max(free+live, goal) - max(live, goal)
}

// worthTrimming weighs the free heap against what was allocated since the last look. Trimming
// costs a collection, and memory that is about to be used again would only have to be faulted back in.
func worthTrimming(free, live, allocated uint64) bool {
	return free > 2*allocated+live/50+leastBytes
}
