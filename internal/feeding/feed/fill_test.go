package feed

import (
	"bytes"
	"math"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/coding"
	"github.com/larkfeed/freshet/internal/feeding/frontier"
	"github.com/larkfeed/freshet/internal/feeding/priority"
	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/storage/rowset"
)

// fillCost is what a session took to catch its receiver up.
type fillCost struct{ sent, comparedRanges, listedRanges, longestBacklog int }

// fill runs a local session that asks for a fill, and calls meanwhile after each turn.
func (p deltaPair) fill(meanwhile func(turn int)) fillCost {
	cost := p.fillFor(math.MaxInt, meanwhile)
	p.expectSameRows()
	return cost
}

// fillFor ends the session after so many turns.
func (p deltaPair) fillFor(turns int, meanwhile func(turn int)) (cost fillCost) {
	receiver, request := p.to.Subscribe()
	receiver.AskForFill(request)
	feed := p.from.NewFeed(Options{Policy: priority.OldestFirst, Eager: true})
	defer feed.Close()
	sender := feed.Open(0, request)
	context, scratch := Context{Decoder: new(coding.Decoder)}, new(Scratch)
	for turn := 0; turn < turns && !sender.Idle(); turn++ {
		messages := sender.Next(0, Pace{Bytes: 16 << 10, BytesPerSecond: math.Inf(1), Serving: true}, scratch, nil)
		if len(messages) == 0 {
			p.Fatal("the session has nothing to send, and so would get no other turn")
		}
		for _, message := range messages {
			cost.sent += len(message.GetRows().GetBlock()) / deltaTable.Width()
			cost.comparedRanges += len(message.GetDigests().GetSums())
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
	return cost
}

func (p deltaPair) expectSameRows() {
	sent, got := p.from.Rows.Table(deltaTable), p.to.Rows.Table(deltaTable)
	for slot := range sent.Scan(row.Range{}.Keys()) {
		if want := sent.Row(slot); !bytes.Equal(p.to.Rows.Get(got, want.Key).Value, want.Value) {
			p.Fatalf("row %x differs", want.Key)
		}
	}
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

func TestAnImageIsNotCompared(t *testing.T) {
	p := newDeltaPair(t)
	p.load(p.from)
	if cost := p.fill(func(int) {}); cost.comparedRanges != 1 {
		t.Errorf("%+v", cost)
	}
}

// Rows are written meanwhile, so the receiver's ceiling is above every row that it lacks.
func TestAFillThatIsInterruptedAgainAndAgainSendsEachRowOnce(t *testing.T) {
	const sessions, turns = 8, 10
	p := newDeltaPair(t)
	p.load(p.from)
	sent := 0
	for session := range sessions {
		sent += p.fillFor(turns, func(int) {}).sent
		version := row.Version(2 + session)
		p.train(p.from, 0, version, 0.1)
		p.from.Rows.Advance(version)
	}
	last := p.fill(func(int) {})
	if sent += last.sent; sent > 12*deltaRows || last.longestBacklog > 0 || last.listedRanges > 0 {
		t.Errorf("%d rows were sent for %d, and the last session took %+v", sent, 10*deltaRows, last)
	}
}

func TestAnImageOfDroppedTombstonesEnds(t *testing.T) {
	p := newDeltaPair(t)
	table := p.from.Rows.Table(deltaTable)
	for id := range uint64(deltaRows) {
		p.from.Merge(table, row.Row{Key: deltaTable.Key(id), Version: 1}, Arrival{})
	}
	p.from.Rows.Advance(1)
	p.from.Rows.RaiseHorizon(1)
	if p.fill(func(int) {}); p.to.Rows.Table(deltaTable).Len() > 0 {
		t.Error("tombstones below the horizon were sent")
	}
}

// The row was deleted, and the sender has no tombstone left. An image would leave it at the receiver for good.
func TestAReceiverRefusesAnImageIfRowsCameAfterItSaidThatItHadNone(t *testing.T) {
	p := newDeltaPair(t)
	p.load(p.from)
	p.from.Rows.Advance(5)
	p.from.Rows.RaiseHorizon(5)
	p.to.Rows.Table(deltaTable)
	receiver, request := p.to.Subscribe()
	receiver.AskForFill(request)
	p.train(p.to, 20*deltaRows, 2, 0.1)
	sender := p.from.NewFeed(Options{Policy: priority.OldestFirst, Eager: true}).Open(0, request)
	if _, err := receiver.Handle(Context{}, sender.Next(0, Pace{}, new(Scratch), nil)[0]); err == nil {
		t.Error("the session began")
	}
}

func TestAFlippedBitInTheKeysThatAReceiverHoldsFailsItsSubscription(t *testing.T) {
	p := newDeltaPair(t)
	p.load(p.to)
	p.to.Rows.DiscardDamaged(nil) // which leaves it no frontier
	receiver, request := p.to.Subscribe()
	receiver.AskForFill(request)
	message := Summed(&wire.Message{Body: &wire.Message_Subscribe{Subscribe: request}})
	if request.Fill.HeldParts[0] ^= 1 << 15; PositionIntact(message) {
		t.Error("it passes its checksum")
	}
}

func TestASendersWordOnItsSizeCannotMakeAReceiverTakeMuchMemory(t *testing.T) {
	p := newDeltaPair(t)
	table := p.to.Rows.Table(deltaTable)
	rows := make([]row.Row, 1000)
	for i := range rows {
		rows[i].Key = row.Key(i) * (math.MaxUint64 / 1000)
	}
	if expectInOrder(table, rows, math.MaxInt32); table.Bytes() > 100*int64(len(rows)) {
		t.Errorf("the index for %d rows takes %d bytes", len(rows), table.Bytes())
	}
}

func TestAFillNoticesABitThatHasFlippedInAnyRow(t *testing.T) {
	for id := range uint64(20) {
		p := newDeltaPair(t)
		p.train(p.from, 0, 1, 0.1)
		p.from.Rows.Advance(1)
		table := p.from.Rows.Table(deltaTable)
		slot, _ := table.Find(deltaTable.Key(id))
		table.Row(slot).Value[id] ^= 1
		receiver, request := p.to.Subscribe()
		receiver.AskForFill(request)
		sender := p.from.NewFeed(Options{Policy: priority.OldestFirst, Eager: true}).Open(0, request)
		for sender.opening.hasImages() {
			sender.Next(0, Pace{Bytes: 16 << 10}, new(Scratch), nil)
		}
		if !p.from.Rows.Damaged() {
			t.Errorf("row %d left in an image", id)
		}
	}
}

func BenchmarkImage(b *testing.B) {
	const rows = 2 << 20
	from, value := newPartition(b), make([]byte, deltaTable.Width())
	for id := range uint64(rows) {
		from.Merge(from.Rows.Table(deltaTable), row.Row{Key: deltaTable.Key(id), Version: 1, Value: value}, Arrival{})
	}
	from.Rows.Advance(1)
	var sending, receiving time.Duration
	for b.Loop() {
		to := newPartition(b)
		receiver, request := to.Subscribe()
		receiver.AskForFill(request)
		feed := from.NewFeed(Options{Policy: priority.OldestFirst, Eager: true})
		sender, context, scratch := feed.Open(0, request), Context{Decoder: new(coding.Decoder)}, new(Scratch)
		for !sender.Idle() {
			began := time.Now()
			scratch.Reclaim()
			messages := sender.Next(0, Pace{Bytes: 128 << 10, BytesPerSecond: math.Inf(1), Serving: true}, scratch, nil)
			made := time.Now()
			for _, message := range messages {
				reply, err := receiver.Handle(context, message)
				if reply != nil {
					err = sender.HandleDifferences(0, reply)
				}
				if err != nil {
					b.Fatal(err)
				}
			}
			sending, receiving = sending+made.Sub(began), receiving+time.Since(made)
		}
		feed.Close()
		to.Rows.Close()
	}
	b.ReportMetric(float64(sending)/rows/float64(b.N), "sender-ns/row")
	b.ReportMetric(float64(receiving)/rows/float64(b.N), "receiver-ns/row")
}

func newPartition(t testing.TB) *Partition {
	p := NewPartition(rowset.New(), frontier.NewTimeline(time.Second), priority.NewPlanner(time.Minute, 0), &Memory{Fixed: 1 << 30})
	t.Cleanup(p.Close)
	return p
}
