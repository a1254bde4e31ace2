package client

import (
	"context"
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

// rowsInStep is how many rows a lookup goes through between two looks at its context. That takes well under a millisecond.
const rowsInStep = 1 << 16

// endsPass reports whether a pass over a lookup's rows should end, when so many are done.
func endsPass(ctx context.Context, done int) bool {
	return (done+1)%rowsInStep == 0 && ctx.Err() != nil
}

// takeWorkspace returns one for some rows, none of which has a source, in a cluster of so many partitions.
// If the context ends meanwhile, it may have no positions.
func takeWorkspace(ctx context.Context, rows results, partitions int) *workspace {
	w, count := workspaces.Get().(*workspace), rows.count()
	if len(w.room) < count {
		if w = awaitWorkspace(ctx, count); w == nil {
			return new(workspace)
		}
	}
	if !rows.findPartitions(ctx, w.partitions, partitions) {
		count = 0
	}
	w.sources, w.positions, w.unused = w.sources[:count], w.positions[:count], w.room
	return w
}

// awaitWorkspace makes a new one, or returns nil if the context ends first. Nothing can interrupt an allocation, so a large one has a goroutine.
func awaitWorkspace(ctx context.Context, count int) *workspace {
	if count <= rowsInStep {
		return newWorkspace(count)
	}
	made := make(chan *workspace)
	go func() {
		w := newWorkspace(count)
		select {
		case made <- w:
		case <-ctx.Done():
			workspaces.Put(w)
		}
	}()
	select {
	case w := <-made:
		return w
	case <-ctx.Done():
		return nil
	}
}

func newWorkspace(count int) *workspace {
	return &workspace{
		partitions: make([]partition.ID, count), sources: make([]*request, count), positions: positionsUpTo(count), room: make([]int, count),
	}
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
	if len(w.sources) > rowsInStep {
		go w.putBack()
	} else {
		w.putBack()
	}
}

func (w *workspace) putBack() {
	clear(w.sources)
	workspaces.Put(w)
}
