package feed

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/priority"
	"github.com/larkfeed/freshet/internal/model/row"
)

func newRoll(feeds int) *roll {
	r := &roll{bases: &bases{}}
	for range feeds {
		r.join(&Feed{queue: priority.NewPlanner(time.Minute, 0).NewQueue(priority.OldestFirst)})
	}
	return r
}

func TestBacklogsThatShareARollFindTheirOwnRowsAsItGrowsAndShrinks(t *testing.T) {
	random, r := rand.New(rand.NewPCG(1, 2)), newRoll(3)
	floors := []map[priority.Ref]row.Version{{}, {}, {}}
	for _, addChance := range []float64{0.9, 0.02, 0.5, 0} {
		for range 200_000 {
			i, ref := random.IntN(3), priority.Ref{Table: random.Uint32N(2), Slot: random.Uint32N(5_000)}
			b := &r.feeds[i].backlog
			ticket, found := b.find(ref)
			if floor, waiting := floors[i][ref]; found != waiting || found && (b.at(ticket).floor != floor || b.at(ticket).ref != ref) {
				t.Fatalf("found %v as %d (%t), want floor %d (%t)", ref, ticket, found, floor, waiting)
			}
			if add := random.Float64() < addChance; add && !found {
				floors[i][ref] = row.Version(random.IntN(3))
				r.add(lack{ref: ref, floor: floors[i][ref], feeds: b.bit})
			} else if !add && found {
				r.remove(ticket, r.feeds[i])
				delete(floors[i], ref)
			}
		}
		distinct := map[lack]bool{}
		for i, f := range r.feeds {
			listed := map[priority.Ref]row.Version{}
			for _, entry := range f.backlog.from(0) {
				listed[entry.ref], distinct[lack{ref: entry.ref, floor: entry.floor}] = entry.floor, true
			}
			if !maps.Equal(listed, floors[i]) || f.backlog.rows != len(listed) {
				t.Fatalf("%d rows are listed and %d counted, of %d", len(listed), f.backlog.rows, len(floors[i]))
			}
		}
		if r.count != len(distinct) {
			t.Fatalf("%d entries say %d different things", r.count, len(distinct))
		}
	}
}

func TestABacklogThatNeverEmptiesGivesBackWhatALoadNeeded(t *testing.T) {
	const load, steady = 100_000, 1000
	r := newRoll(1)
	var waiting []priority.Ticket
	for slot := range uint32(load) {
		waiting = append(waiting, r.add(lack{ref: priority.Ref{Slot: slot}, feeds: 1}))
	}
	slices.Reverse(waiting[load/2:])
	for slot := uint32(load); slot < 2*load; slot++ {
		for len(waiting) > steady {
			r.remove(waiting[0], r.feeds[0])
			waiting = waiting[1:]
		}
		waiting = append(waiting, r.add(lack{ref: priority.Ref{Slot: slot}, feeds: 1}))
	}
	if end, cells := r.tickets.end(), len(r.firsts[0].cells); end > 2*steady || cells > 4*(steady+spareCells+1) {
		t.Errorf("%d waiting rows take %d tickets and %d cells", r.count, end, cells)
	}
}

func TestBacklogsShareARollAndLeaveItClean(t *testing.T) {
	r, ref := newRoll(2), priority.Ref{Table: 1, Slot: 70_000}
	first, second := r.feeds[0], r.feeds[1]
	r.add(lack{ref: priority.Ref{Table: 1, Slot: ref.Slot + 1}, feeds: second.backlog.bit})
	shared := r.add(lack{ref: ref, feeds: r.members})
	r.leave(second)
	third := &Feed{}
	r.join(third)
	for _, f := range []*Feed{second, third} {
		if _, waiting := f.backlog.find(ref); waiting || r.count != 1 {
			t.Errorf("a closed backlog has left rows behind: %d entries remain", r.count)
		}
	}
	if ticket, waiting := first.backlog.find(ref); !waiting || ticket != shared {
		t.Errorf("the other backlog has ticket %d (%t), not %d", ticket, waiting, shared)
	}
}
