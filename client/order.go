package client

import (
	"context"
	"slices"
	"sync"

	"github.com/larkfeed/freshet/internal/publishing/batch"
)

// A lane keeps its parts in order, but a large or paced batch enters its lanes bit by bit. So that the rest of it cannot land over
// a batch that began later, each batch takes a place among those of its table before any work is done on it.
//
//   - A batch waits until the earlier ones have been queued, unless they are loads, which may take hours.
//   - A load leaves out the rows that a later batch has published meanwhile. It sends those that are known not to have
//     landed. If a later batch has failed for want of an answer, the origin is asked; see inquiry.go.
//
// Only a load waits for a later batch, and nothing waits for an earlier load, so no batches can wait for each other.

// order has, for each table, the places of the batches that have begun and are not yet wholly queued. The zero value has none.
type order struct {
	mu   sync.Mutex
	open map[string][]*place
}

// place is that of one batch.
type place struct {
	table string
	// earlier has the places that were open when it was taken. Once its turn has come, only loads are left.
	earlier []*place
	// queued is closed once the batch will queue nothing more.
	queued chan struct{}
	// overtaken is nil unless the batch is a load. It has an entry for each group, which is under the lock of that group's lane.
	overtaken []overtaken
	own       ownIDs
}

// take gives a batch its place, which it must give back by release. table is the name that the catalog records.
func (o *order) take(table string, isLoad bool, groups int) *place {
	p := &place{table: table, queued: make(chan struct{})}
	if isLoad {
		p.overtaken = slices.Repeat([]overtaken{{own: &p.own}}, groups)
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.open == nil {
		o.open = map[string][]*place{}
	}
	p.earlier = slices.Clone(o.open[table])
	o.open[table] = append(o.open[table], p)
	return p
}

func (o *order) release(p *place) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.open[p.table] = slices.DeleteFunc(o.open[p.table], func(other *place) bool { return other == p })
	if len(o.open[p.table]) == 0 {
		delete(o.open, p.table)
	}
	p.earlier = nil
	close(p.queued)
}

// awaitTurn returns once only loads are ahead of the batch, or ctx has ended, after which no lane takes its parts.
func (p *place) awaitTurn(ctx context.Context) {
	for _, other := range p.earlier {
		if other.overtaken == nil {
			select {
			case <-other.queued:
			case <-ctx.Done():
			}
		}
	}
	p.earlier = slices.DeleteFunc(p.earlier, func(other *place) bool { return other.overtaken == nil || other.isQueued() })
}

func (p *place) isQueued() bool {
	select {
	case <-p.queued:
		return true
	default:
		return false
	}
}

// passage takes one piece of a batch into its lane. Its methods are called under that lane's lock. The nil passage changes nothing.
type passage struct {
	place *place
	// piece loses the rows that are left out, and leftOut gets them.
	piece   *batch.Part
	leftOut *[]replacedRow
	// ids has the piece's, once they have been needed.
	ids map[uint64]bool
}

// passageOf returns nil for a batch that is no load, and has none ahead of it.
func (p *place) passageOf(piece *batch.Part, leftOut *[]replacedRow) *passage {
	if p.overtaken == nil && len(p.earlier) == 0 {
		return nil
	}
	return &passage{place: p, piece: piece, leftOut: leftOut}
}

// isClear reports whether it is known of each of the piece's rows if a later batch has published it.
func (g *passage) isClear() bool {
	if g == nil || g.place.overtaken == nil {
		return true
	}
	later := &g.place.overtaken[g.piece.Group]
	later.settle()
	if len(later.pending) > 0 && g.ids == nil {
		g.ids = make(map[uint64]bool, g.piece.Len())
		for i := range g.piece.Len() {
			g.ids[g.piece.ID(i)] = true
		}
	}
	return !later.leavesOpen(g.ids)
}

// enter follows isClear, just before the lane takes the piece's part.
func (g *passage) enter(p *part) error {
	if g == nil {
		return nil
	}
	if g.place.overtaken != nil {
		later := &g.place.overtaken[g.piece.Group]
		if err := later.checkKnows(g.piece); err != nil {
			return err
		}
		if err := g.leaveOut(later.versions, p); err != nil {
			return err
		}
	}
	for _, load := range g.place.earlier {
		p.isWatched = p.isWatched || !load.isQueued()
		load.overtaken[g.piece.Group].note(slices.Concat(g.piece.IDs, g.piece.Deletes), p)
	}
	return nil
}
