package frontier

import (
	"container/heap"

	"github.com/larkfeed/freshet/internal/model/row"
)

// Floors finds how far a receiver's frontier may go. Each row that the
// receiver lacks has a floor, a version up to which it does hold that row's
// changes. The frontier is the lowest floor.
//
// Rows that changed together share a floor, so the heap sees one entry for
// each publish, not for each row. The zero value is empty.
type Floors struct {
	// counters has exactly the versions in lowest. A count may be zero.
	counters map[row.Version]Counter
	lowest   floorHeap
	counts   []uint32 // by counter
	unused   []Counter
	// empty is how many of the floors in lowest have a count of zero.
	empty int
	// last spares the rows of one publish a look in the map. It is good while its count is not zero.
	last floor
}

// Counter names the count of rows at one floor.
type Counter uint32

type floor struct {
	version row.Version
	counter Counter
}

// Add counts one more row at a floor.
func (f *Floors) Add(version row.Version) Counter {
	if len(f.lowest) == 0 || f.last.version != version || f.counts[f.last.counter] == 0 {
		f.last = floor{version, f.counterOf(version)}
	}
	if f.counts[f.last.counter] == 0 {
		f.empty--
	}
	f.counts[f.last.counter]++
	return f.last.counter
}

func (f *Floors) counterOf(version row.Version) Counter {
	if counter, known := f.counters[version]; known {
		return counter
	}
	if f.counters == nil {
		f.counters = map[row.Version]Counter{}
	}
	if len(f.unused) == 0 {
		f.unused, f.counts = append(f.unused, Counter(len(f.counts))), append(f.counts, 0)
	}
	counter := f.unused[len(f.unused)-1]
	f.unused, f.counters[version] = f.unused[:len(f.unused)-1], counter
	heap.Push(&f.lowest, floor{version, counter})
	f.empty++
	return counter
}

// Remove undoes the Add that returned a counter.
func (f *Floors) Remove(counter Counter) {
	f.counts[counter]--
	if f.counts[counter] > 0 {
		return
	}
	f.empty++
	for len(f.lowest) > 0 && f.counts[f.lowest[0].counter] == 0 {
		f.free(heap.Pop(&f.lowest).(floor))
	}
	// One row that waits for long keeps every later floor from the top of the heap.
	const few = 64
	if f.empty > max(few, len(f.lowest)/2) {
		f.freeAllEmpty()
	}
}

func (f *Floors) freeAllEmpty() {
	kept := f.lowest[:0]
	for _, next := range f.lowest {
		if f.counts[next.counter] == 0 {
			f.free(next)
		} else {
			kept = append(kept, next)
		}
	}
	f.lowest = kept
	heap.Init(&f.lowest)
}

// free follows the removal of an empty floor from the heap.
func (f *Floors) free(gone floor) {
	delete(f.counters, gone.version)
	f.unused = append(f.unused, gone.counter)
	f.empty--
}

// Lowest returns the lowest floor, or limit if that is lower.
func (f *Floors) Lowest(limit row.Version) row.Version {
	if len(f.lowest) == 0 {
		return limit
	}
	return min(f.lowest[0].version, limit)
}

// Len returns how many floors are remembered.
func (f *Floors) Len() int { return len(f.lowest) }

// Below counts the rows whose floor is under limit, at a cost of one step for each such floor.
func (f *Floors) Below(limit row.Version) int { return f.below(limit, 0) }

func (f *Floors) below(limit row.Version, at int) int {
	if at >= len(f.lowest) || f.lowest[at].version >= limit {
		return 0
	}
	return int(f.counts[f.lowest[at].counter]) + f.below(limit, 2*at+1) + f.below(limit, 2*at+2)
}

type floorHeap []floor

func (h floorHeap) Len() int           { return len(h) }
func (h floorHeap) Less(i, j int) bool { return h[i].version < h[j].version }
func (h floorHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *floorHeap) Push(v any)        { *h = append(*h, v.(floor)) }

func (h *floorHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
