package feed

import (
	"math"
	"reflect"
	"testing"

	"github.com/larkfeed/freshet/internal/feeding/coding"
	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/row"
)

// pendingBelow counts the rows of which the receiver lacks a change up to a version.
func (p deltaPair) pendingBelow(version row.Version) (pending int) {
	sent := p.from.Rows.Table(deltaTable)
	for slot := range sent.Scan(row.Range{}.Keys()) {
		if want := sent.Row(slot); want.Version <= version && p.to.Rows.Get(p.to.Rows.Table(deltaTable), want.Key).Version < want.Version {
			pending++
		}
	}
	return pending
}

// reach returns a word that another package keeps to itself. The path has names of fields, and indexes.
func reach[T any](from any, path ...any) *T {
	at := reflect.ValueOf(from)
	for _, step := range path {
		at = reflect.Indirect(at)
		if name, isField := step.(string); isField {
			at = at.FieldByName(name)
		} else {
			at = at.Index(step.(int))
		}
	}
	return (*T)(at.Addr().UnsafePointer())
}

// The flips come once the opening comparison is over, so that only the belief says what is left to send.
func TestAFlippedBeliefLetsNoFrontierPassARowAndIsRepaired(t *testing.T) {
	const rows = 600
	for name, flip := range map[string]func(p deltaPair){
		"control":  func(deltaPair) {},
		"a ticket": func(p deltaPair) { *reach[uint32](p.feed.backlog, "pool", "index", "slabs", 0, 0, "dense", 5) ^= 2 },
		"a row that is not pending": func(p deltaPair) {
			*reach[uint32](p.feed.backlog, "pool", "index", "slabs", 0, 0, "dense", 550) ^= 4
			p.publish(550, 1)
		},
		"an entry's row": func(p deltaPair) {
			*reach[uint32](p.feed.backlog, "pool", "records", "pages", 0, 5, "ref", "Slot") ^= 1
		},
		"an entry's floor": func(p deltaPair) {
			*reach[uint64](p.feed.backlog, "pool", "records", "pages", 0, 5, "floor") ^= 1 << 20
		},
		"an entry's counter": func(p deltaPair) {
			*reach[uint32](p.feed.backlog, "pool", "records", "pages", 0, 5, "counters", 0) ^= 4
		},
		"a row in the queue": func(p deltaPair) {
			*reach[uint32](p.feed.order.queue, "births", "supply", "pages", 0, 0, "tickets", 5) ^= 512
		},
		"a version that is ahead": func(p deltaPair) {
			name := rowName{0, deltaTable.Key(550)}
			p.feed.noteAhead(name, 1)
			flipped := p.feed.ahead[name]
			flipped[0] ^= 1 << 40
			p.feed.ahead[name] = flipped
			p.publish(550, 1)
		},
	} {
		t.Run(name, func(t *testing.T) {
			p := newDeltaPair(t)
			p.publish(0, rows)
			p.session(1)
			receiver, request := p.to.Subscribe()
			sender, context, scratch := p.feed.Open(0, request), Context{Decoder: new(coding.Decoder)}, new(Scratch)
			drain := func() {
				for range 1000 {
					for _, message := range sender.Next(0, Pace{Bytes: 6 << 10, BytesPerSecond: math.Inf(1)}, scratch, nil) {
						if reply, _ := receiver.Handle(context, message); reply != nil {
							_ = sender.HandleDifferences(0, reply)
						}
					}
					if pending := p.pendingBelow(p.feed.Frontier()); pending > 0 {
						t.Fatalf("the frontier has passed %d rows that were not sent", pending)
					}
					if p.from.Step(0); sender.Idle() || p.from.Rows.Damaged() {
						return
					}
				}
			}
			drain()
			p.publish(0, 512)
			flip(p)
			drain()
			if newest := p.from.Rows.Frontier; p.from.Rows.Damaged() {
				sender.Close()
				p.from.DiscardDamaged()
				p.session(newest)
			}
			if p.from.Step(0); p.from.Rows.Damaged() || p.feed.Frontier() != p.from.Rows.Frontier || p.pendingBelow(math.MaxUint64) > 0 {
				t.Errorf("the frontier stays at %d of %d", p.feed.Frontier(), p.from.Rows.Frontier)
			}
		})
	}
}

func TestDeletesWhoseVersionFlipsAfterTheirMessageWasCheckedRaiseNoCeiling(t *testing.T) {
	p := newDeltaPair(t)
	p.publish(0, 1)
	p.session(1)
	receiver, _ := p.to.Subscribe()
	gone := &wire.Gone{Table: uint64(deltaTable), Keys: []uint64{uint64(deltaTable.Key(0))}, SenderFrontier: 2}
	gone.Checksum = sumOfGone(gone)
	gone.SenderFrontier ^= 1 << 60
	if err := receiver.applyGone(Context{}, gone); err == nil || p.to.Rows.Ceiling() > 2 {
		t.Errorf("the ceiling is %d, and the error %v", p.to.Rows.Ceiling(), err)
	}
}
