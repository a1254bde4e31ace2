package feed

import (
	"testing"

	"github.com/larkfeed/freshet/internal/feeding/priority"
	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/storage/store"
)

// sparseRegion has a relay in session, and an origin whose rows all lie behind as many free slots.
func sparseRegion(t *testing.T, options Options) *region {
	r := &region{deltaPair: newDeltaPair(t)}
	r.feed.Close()
	table := r.from.Rows.Table(deltaTable)
	r.train(r.from, deltaRows, 1, 0.1)
	r.train(r.from, 0, 1, 0.1)
	for id := range uint64(deltaRows) {
		slot, _ := table.Find(deltaTable.Key(deltaRows + id))
		table.Remove(slot)
	}
	r.version = 1
	r.from.Rows.Advance(1)
	r.feed, r.relay = r.from.NewFeed(options), r.to
	r.imported = r.connect(r.feed, r.relay, func(*wire.Subscribe) {})
	return r
}

func TestRowsThatAreMovedWhilePendingStillArrive(t *testing.T) {
	const mostCodedBytes = 150 // of 256
	for name, each := range map[string]struct {
		shared, overflowed bool
	}{"with their bases": {}, "from the shared log": {shared: true}, "if they have overflowed": {overflowed: true}} {
		t.Run(name, func(t *testing.T) {
			r := sparseRegion(t, Options{Policy: priority.OldestFirst, Delta: true, Shared: each.shared})
			r.imported.drain()
			r.version++
			r.train(r.from, 0, r.version, 0.001)
			r.from.Rows.Advance(r.version)
			if r.feed.Sharing() != each.shared {
				t.Fatalf("sharing is %v", r.feed.Sharing())
			}
			if each.overflowed {
				for ticket := range r.feed.backlog.From(0) {
					entry := r.feed.backlog.At(ticket)
					r.feed.remove(ticket)
					r.feed.backlog.Overflow(&entry)
				}
			}
			for r.from.Compact(r.now, store.Ample) {
			}
			pending, _ := r.feed.Backlog()
			if slots := r.from.Rows.Table(deltaTable).Slots(); slots != deltaRows || pending != deltaRows || r.feed.Frontier() != 1 {
				t.Fatalf("there are %d slots and %d pending rows, and the frontier is %d", slots, pending, r.feed.Frontier())
			}
			r.imported.raw = 0
			if r.imported.drain(); !each.overflowed && r.imported.raw > mostCodedBytes*deltaRows {
				t.Errorf("a row took %d bytes, as if it had lost its base", r.imported.raw/deltaRows)
			}
		})
	}
}

func TestNoRowIsMovedWhileASessionCompares(t *testing.T) {
	r := sparseRegion(t, Options{Policy: priority.OldestFirst, Delta: true})
	if r.from.Compact(r.now, store.Ample) {
		t.Error("rows were moved, and a survey would have missed them")
	}
	if r.imported.drain(); !r.from.Compact(r.now, store.Ample) {
		t.Error("no row is moved afterwards")
	}
}
