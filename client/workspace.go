package client

import (
	"slices"
	"sync"

	"github.com/larkfeed/freshet/internal/model/partition"
)

// workspace is the memory in which a lookup keeps track of its rows. For a large one it would be half a megabyte of garbage.
// Only the calling goroutine touches it, so calls that outlive their lookup do not keep it from being used again.
type workspace struct {
	// partitions and sources are by position. A row's source is the request from whose answer it was taken, or nil.
	partitions []partition.ID
	sources    []*request
	// positions lists every position.
	positions []int
	// unused is room for the positions of the lookup's first requests.
	unused, room []int
}

var workspaces = sync.Pool{New: func() any { return new(workspace) }}

// takeWorkspace returns one for some rows, none of which has a source, in a cluster of so many partitions.
func takeWorkspace(rows results, partitions int) *workspace {
	w, count := workspaces.Get().(*workspace), rows.count()
	w.partitions = rows.appendPartitions(w.partitions[:0], partitions)
	if len(w.room) < count {
		w.sources, w.positions, w.room = make([]*request, count), rows.positions(), make([]int, count)
	}
	w.sources, w.positions, w.unused = w.sources[:count], w.positions[:count], w.room
	return w
}

// newList returns an empty list with room for so many positions.
func (w *workspace) newList(size int) []int {
	if size > len(w.unused) {
		return make([]int, 0, size)
	}
	list := slices.Clip(w.unused[:size])
	w.unused = w.unused[size:]
	return list[:0]
}

// release ends the lookup's use of it.
func (w *workspace) release() {
	clear(w.sources)
	workspaces.Put(w)
}
