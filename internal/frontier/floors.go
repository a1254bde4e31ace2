package frontier

import (
	"container/heap"

	"github.com/larkfeed/freshet/internal/row"
)

// Floors finds how far a receiver's frontier may go. Each row that the
// receiver lacks has a floor, a version up to which it does hold that row's
// changes. The frontier is the lowest floor.
//
// Rows that changed together share a floor, so the heap sees one entry for
// each publish, not for each row. The zero value is empty.
type Floors struct {
	// counts has exactly the versions in lowest. A count may be zero.
	counts map[row.Version]int
	lowest versionHeap
}

// Add counts one more row at a floor.
func (f *Floors) Add(floor row.Version) {
	if f.counts == nil {
		f.counts = map[row.Version]int{}
	}
	known := len(f.counts)
	if f.counts[floor]++; len(f.counts) > known {
		heap.Push(&f.lowest, floor)
	}
}

// Remove undoes an Add.
func (f *Floors) Remove(floor row.Version) {
	if f.counts[floor]--; floor != f.lowest[0] {
		return
	}
	for len(f.lowest) > 0 && f.counts[f.lowest[0]] == 0 {
		delete(f.counts, heap.Pop(&f.lowest).(row.Version))
	}
}

// Lowest returns the lowest floor, or limit if that is lower.
func (f *Floors) Lowest(limit row.Version) row.Version {
	if len(f.lowest) == 0 {
		return limit
	}
	return min(f.lowest[0], limit)
}

// Len returns how many floors are remembered.
func (f *Floors) Len() int { return len(f.lowest) }

// Below counts the rows whose floor is under limit, at a cost of one step for each such floor.
func (f *Floors) Below(limit row.Version) int { return f.below(limit, 0) }

func (f *Floors) below(limit row.Version, at int) int {
	if at >= len(f.lowest) || f.lowest[at] >= limit {
		return 0
	}
	return f.counts[f.lowest[at]] + f.below(limit, 2*at+1) + f.below(limit, 2*at+2)
}

type versionHeap []row.Version

func (h versionHeap) Len() int           { return len(h) }
func (h versionHeap) Less(i, j int) bool { return h[i] < h[j] }
func (h versionHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *versionHeap) Push(v any)        { *h = append(*h, v.(row.Version)) }

func (h *versionHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
