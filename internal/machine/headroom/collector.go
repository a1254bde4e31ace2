package headroom

import (
	"math"
	"os"
	"runtime/debug"
	"runtime/metrics"
)

// collector keeps garbage within a Room. Limit lets it grow with the live heap, which is mostly dense layers on a node that has any.
type collector struct {
	// limit is the last that Go was given.
	limit float64
}

// reclaim gives all garbage back to the system.
func (*collector) reclaim() { debug.FreeOSMemory() }

// confine has Go collect before it takes more than some bytes beyond what it has now. An operator who sets GOMEMLIMIT overrides it.
func (c *collector) confine(room float64) {
	if os.Getenv("GOMEMLIMIT") != "" || math.IsInf(room, 1) {
		return
	}
	samples := []metrics.Sample{
		{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"},
		{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/free:bytes"}, {Name: "/gc/heap/live:bytes"},
	}
	metrics.Read(samples)
	value := func(i int) float64 { return float64(samples[i].Value.Uint64()) }
	held, live := value(0)-value(1), value(4)
	needed := held - value(2) - value(3) + live
	// With no garbage allowed at all, a full node would do nothing but collect. This much fits in the margin.
	const leastGarbage, leastGarbageShare = 12 << 20, 0.015
	limit := max(held+room, needed+leastGarbage+leastGarbageShare*live)
	// Setting it stops the world, so small changes are not worth making.
	if math.Abs(limit-c.limit) > max(room/8, leastBytes) {
		debug.SetMemoryLimit(int64(limit))
		c.limit = limit
	}
}
