package feed

import (
	"math"
	"testing"

	"github.com/larkfeed/freshet/internal/feeding/coding"
	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/storage/store"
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

// The flips come once the opening comparison is over, so that only the belief says what is left to send.
func TestAFlippedBeliefLetsNoFrontierPassARowAndIsRepaired(t *testing.T) {
	const rows = 600
	cellOf := func(p deltaPair, slot uint32) *cell {
		m := &p.feed.backlog.byTable[0][0]
		return &m.cells[m.seek(slot+1)]
	}
	for name, c := range map[string]struct {
		spills bool
		flip   func(p deltaPair)
	}{
		"control":          {false, func(deltaPair) {}},
		"control, spilled": {true, func(deltaPair) {}},
		"a spilled bit":    {true, func(p deltaPair) { p.feed.spill.oldest[0].slots[0] ^= 1 << 5 }},
		"a batch's slots":  {true, func(p deltaPair) { p.feed.spill.oldest[0].first.Slot ^= 256 }},
		"an entry's row":   {false, func(p deltaPair) { p.feed.backlog.at(5).ref.Slot ^= 1 }},
		"a cell's ticket":  {false, func(p deltaPair) { cellOf(p, 5).ticket ^= 1 }},
		"a cell's slot": {false, func(p deltaPair) {
			// Slot 512 + 5 does not wait. With one flip the cell of 5 answers for it, if its probe passes there.
			m, moved := &p.feed.backlog.byTable[0][0], *cellOf(p, 5)
			m.remove(5)
			m.add(512+5, moved.ticket)
			p.publish(512+5, 1)
		}},
		"a version that is ahead": {false, func(p deltaPair) {
			name := rowName{0, deltaTable.Key(550)}
			p.feed.noteAhead(name, 1)
			flipped := p.feed.ahead[name]
			flipped[0] ^= 1 << 40
			p.feed.ahead[name] = flipped
			p.publish(550, 1)
		}},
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
			if table := p.from.Rows.Table(deltaTable); c.spills {
				for slot := range store.Slot(512) {
					p.feed.forget(refOf(table, slot))
					p.feed.spill.add(refOf(table, slot), 1, 1)
				}
			}
			c.flip(p)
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
