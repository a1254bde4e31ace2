package feed

import (
	"bytes"
	"math"
	"testing"

	"github.com/larkfeed/freshet/internal/feeding/coding"
	"github.com/larkfeed/freshet/internal/feeding/priority"
	"github.com/larkfeed/freshet/internal/model/row"
)

// fillCost is what a session took to catch its receiver up.
type fillCost struct{ sent, listedRanges, longestBacklog int }

// fill runs a local session that asks for a fill, and calls meanwhile after each turn.
func (p deltaPair) fill(meanwhile func(turn int)) (cost fillCost) {
	receiver, request := p.to.Subscribe()
	p.to.AskForFill(request)
	feed := p.from.NewFeed(Options{Policy: priority.OldestFirst, Eager: true})
	sender := feed.Open(0, request)
	context, scratch := Context{Decoder: new(coding.Decoder)}, new(Scratch)
	for turn := 0; !sender.Idle(); turn++ {
		messages := sender.Next(0, Pace{Bytes: 16 << 10, BytesPerSecond: math.Inf(1), Serving: true}, scratch, nil)
		if len(messages) == 0 {
			p.Fatal("the session has nothing to send, and so would get no other turn")
		}
		for _, message := range messages {
			cost.sent += len(message.GetRows().GetBlock()) / deltaTable.Width()
			reply, err := receiver.Handle(context, message)
			if reply != nil {
				cost.listedRanges += len(reply.Listed) + len(reply.Split)
				err = sender.HandleDifferences(0, reply)
			}
			if err != nil {
				p.Fatal(err)
			}
		}
		backlog, _ := feed.Backlog()
		cost.longestBacklog = max(cost.longestBacklog, backlog)
		meanwhile(turn)
	}
	sent, got := p.from.Rows.Table(deltaTable), p.to.Rows.Table(deltaTable)
	for slot := range sent.Scan(row.Range{}.Keys()) {
		if want := sent.Row(slot); !bytes.Equal(p.to.Rows.Get(got, want.Key).Value, want.Value) {
			p.Fatalf("row %x differs", want.Key)
		}
	}
	return cost
}

// load gives a copy ten times deltaRows rows.
func (p deltaPair) load(copy *Partition) {
	for first := uint64(0); first < 10*deltaRows; first += deltaRows {
		p.train(copy, first, 1, 0)
	}
	copy.Rows.Advance(1)
}

func TestAFillListsNoRangeAndKeepsNoBacklog(t *testing.T) {
	p := newDeltaPair(t)
	p.load(p.from)
	cost := p.fill(func(int) {})
	if cost.listedRanges > 0 || cost.longestBacklog > 0 || cost.sent > 11*deltaRows {
		t.Errorf("%+v", cost)
	}
}

func TestAFillSendsAnOldDiskOnlyTheRowsThatHaveChanged(t *testing.T) {
	p := newDeltaPair(t)
	p.load(p.from)
	p.load(p.to)
	p.train(p.from, 0, 2, 0.1)
	p.from.Rows.Advance(2)
	cost := p.fill(func(int) {})
	if cost.listedRanges > 0 || cost.longestBacklog > 0 || cost.sent > deltaRows*11/10 {
		t.Errorf("%+v", cost)
	}
}

func TestRowsThatChangeDuringAFillAreSentAgainOnlyIfItHasPassedThem(t *testing.T) {
	p := newDeltaPair(t)
	p.load(p.from)
	cost := p.fill(func(turn int) {
		if turn == 10 {
			p.train(p.from, 0, 2, 0.1)
		}
	})
	if cost.listedRanges > 0 || cost.sent > 11*deltaRows {
		t.Errorf("%+v", cost)
	}
}

func TestTheComparisonFindsTheGapsBelowAFillsCeiling(t *testing.T) {
	p := newDeltaPair(t)
	p.load(p.from)
	p.train(p.from, 0, 2, 0.1)
	p.from.Rows.Advance(2)
	p.train(p.to, deltaRows, 1, 0) // as after a fill that broke off
	p.fill(func(int) {})
}
