package feed

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/larkfeed/freshet/internal/feeding/priority"
)

func TestABacklogFindsItsRowsAsItGrowsAndShrinks(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var b backlog
	want := map[priority.Ref]priority.Ticket{}
	for _, addChance := range []float64{0.9, 0.02, 0.5, 0} {
		for range 200_000 {
			ref := priority.Ref{Table: random.Uint32N(2), Slot: random.Uint32N(10_000)}
			ticket, found := b.find(ref)
			if wanted, waiting := want[ref]; found != waiting || found && (ticket != wanted || b.at(ticket).ref != ref) {
				t.Fatalf("found %v as %d (%t), want %d (%t)", ref, ticket, found, wanted, waiting)
			}
			if add := random.Float64() < addChance; add && !found {
				want[ref] = b.add(pendingRow{ref: ref})
			} else if !add && found {
				b.remove(ticket)
				delete(want, ref)
			}
		}
		listed := 0
		for ticket, entry := range b.from(0) {
			if listed++; want[entry.ref] != ticket {
				t.Fatalf("ticket %d is listed for %v", ticket, entry.ref)
			}
		}
		if listed != len(want) || b.rows != len(want) {
			t.Fatalf("%d rows are listed and %d counted, of %d", listed, b.rows, len(want))
		}
	}
}

func TestABacklogThatNeverEmptiesGivesBackWhatALoadNeeded(t *testing.T) {
	const load, steady = 100_000, 1000
	var b backlog
	var waiting []priority.Ticket
	for slot := range uint32(load) {
		waiting = append(waiting, b.add(pendingRow{ref: priority.Ref{Slot: slot}}))
	}
	slices.Reverse(waiting[load/2:])
	for slot := uint32(load); slot < 2*load; slot++ {
		for len(waiting) > steady {
			b.remove(waiting[0])
			waiting = waiting[1:]
		}
		waiting = append(waiting, b.add(pendingRow{ref: priority.Ref{Slot: slot}}))
	}
	if end, cells := b.tickets.end(), len(b.byTable[0][0].cells); end > 2*steady || cells > 4*(steady+spareCells+1) {
		t.Errorf("%d waiting rows take %d tickets and %d cells", b.rows, end, cells)
	}
}
