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
//
// A flipped bit must not let the frontier pass a row. So each version and each count is kept twice.
// Once two counts have differed the floors are Damaged: they allow no frontier, and must be made again.
type Floors struct {
	// counters has exactly the versions in lowest. A count may be zero.
	counters map[row.Version][2]Counter
	lowest   floorHeap
	// counts is by counter. A count lies beside its copy, so that the two cost one cache miss.
	counts  [][2]uint32
	damaged bool
	unused  []Counter
	// empty is how many of the floors in lowest have a count of zero.
	empty int
	// last spares the rows of one publish a look in the map. It is good while its count is not zero.
	last floor
}

// Counter names the count of rows at one floor.
type Counter uint32

type floor struct {
	version              Floor
	counter, counterCopy Counter
}

// Floor is a version that is kept twice, and read as the lower of the two.
// A floor that is too low only holds a frontier back until its row has been sent.
type Floor [2]row.Version

// NewFloor returns the floor at a version.
func NewFloor(version row.Version) Floor { return Floor{version, version} }

// Version returns the floor's version, or a lower one if a bit has flipped.
func (f Floor) Version() row.Version { return min(f[0], f[1]) }

// Damaged reports whether a bit has been found flipped.
func (f *Floors) Damaged() bool { return f.damaged }

// MarkDamaged says that a row's own record of its floor or its counter has failed a check.
func (f *Floors) MarkDamaged() { f.damaged = true }

// isEmpty reports whether it is certain that no row is at a floor.
func (f *Floors) isEmpty(at floor) bool {
	if at.counter != at.counterCopy || f.counts[at.counter][0] != f.counts[at.counter][1] {
		f.damaged = true
	}
	return !f.damaged && f.counts[at.counter][0] == 0
}

// Add counts one more row at a floor.
func (f *Floors) Add(version row.Version) Counter {
	if len(f.lowest) == 0 || f.last.version != NewFloor(version) || f.isEmpty(f.last) {
		f.last = f.floorAt(version)
	}
	if f.damaged {
		return 0
	}
	if f.isEmpty(f.last) {
		f.empty--
	}
	f.counts[f.last.counter][0]++
	f.counts[f.last.counterCopy][1]++
	return f.last.counter
}

func (f *Floors) floorAt(version row.Version) floor {
	if counters, known := f.counters[version]; known {
		return floor{NewFloor(version), counters[0], counters[1]}
	}
	if f.counters == nil {
		f.counters = map[row.Version][2]Counter{}
	}
	if len(f.unused) == 0 {
		f.unused, f.counts = append(f.unused, Counter(len(f.counts))), append(f.counts, [2]uint32{})
	}
	counter := f.unused[len(f.unused)-1]
	f.unused, f.counters[version] = f.unused[:len(f.unused)-1], [2]Counter{counter, counter}
	added := floor{NewFloor(version), counter, counter}
	f.damaged = !f.isEmpty(added)
	heap.Push(&f.lowest, added)
	f.empty++
	return added
}

// Place returns where a counter's count lies, for a caller that prefetches it. That is nil if there is no such counter.
func (f *Floors) Place(counter Counter) *uint32 {
	if int(counter) >= len(f.counts) {
		return nil
	}
	return &f.counts[counter][0]
}

// Remove undoes the Add that returned a counter.
func (f *Floors) Remove(counter Counter) {
	if f.damaged {
		return
	}
	f.counts[counter][0]--
	f.counts[counter][1]--
	if !f.isEmpty(floor{counter: counter, counterCopy: counter}) {
		return
	}
	f.empty++
	for len(f.lowest) > 0 && f.isEmpty(f.lowest[0]) {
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
		if f.isEmpty(next) {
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
	delete(f.counters, gone.version[0])
	delete(f.counters, gone.version[1])
	f.unused = append(f.unused, gone.counter)
	f.empty--
}

// Lowest returns the lowest floor, or limit if that is lower.
func (f *Floors) Lowest(limit row.Version) row.Version {
	if f.damaged {
		return 0
	}
	if len(f.lowest) == 0 {
		return limit
	}
	return min(f.lowest[0].version.Version(), limit)
}

// Len returns how many floors are remembered.
func (f *Floors) Len() int { return len(f.lowest) }

// Below counts the rows whose floor is under limit, at a cost of one step for each such floor.
func (f *Floors) Below(limit row.Version) int { return f.below(limit, 0) }

func (f *Floors) below(limit row.Version, at int) int {
	if at >= len(f.lowest) || f.lowest[at].version.Version() >= limit {
		return 0
	}
	return int(f.counts[f.lowest[at].counter][0]) + f.below(limit, 2*at+1) + f.below(limit, 2*at+2)
}

type floorHeap []floor

func (h floorHeap) Len() int           { return len(h) }
func (h floorHeap) Less(i, j int) bool { return h[i].version.Version() < h[j].version.Version() }
func (h floorHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *floorHeap) Push(v any)        { *h = append(*h, v.(floor)) }

func (h *floorHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
