package feed

import (
	"bytes"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/frontier"
	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/row"
)

// A large layer takes minutes to cross a link, and is read from the store piece by piece.
func TestABitThatFlipsWhileALayerIsBeingSentDoesNotArrive(t *testing.T) {
	p := newDeltaPair(t)
	table := p.from.Rows.Table(row.NewTable("tower", row.FP32, 0))
	p.open()()
	p.from.Merge(table, row.Row{Key: 1, Version: 1, Value: bytes.Repeat([]byte{1}, 2000)}, Arrival{})

	var received assembly
	sendPiece := func() (complete bool, err error) {
		_, complete, err = received.add(p.feed.sender.NextPiece(0, Pace{Bytes: 1000}).GetPiece())
		return complete, err
	}
	if complete, err := sendPiece(); complete || err != nil {
		t.Fatalf("the first half gave %t and %v", complete, err)
	}
	p.from.Rows.Get(table, 1).Value[1500] ^= 1
	if complete, err := sendPiece(); complete || err == nil {
		t.Error("the layer arrived with the flipped bit, under a good checksum")
	}
}

// Both layers keep changing, and each session ends as soon as one has crossed.
func TestSessionsThatEachLastForOneLayerSendEveryLayer(t *testing.T) {
	p := newDeltaPair(t)
	id := row.NewTable("tower", row.FP32, 0)
	for version := row.Version(1); version <= 2; version++ {
		for key := range row.Key(2) {
			p.from.Merge(p.from.Rows.Table(id), row.Row{Key: key, Version: version, Value: make([]byte, 400)}, Arrival{})
		}
		p.from.Rows.Advance(version)
		p.feed = p.from.NewFeed(Options{}) // that of another sender
		p.compare(p.to)
		layer, _, err := new(assembly).add(p.feed.sender.NextPiece(0, Pace{Bytes: 1000}).GetPiece())
		if err != nil {
			t.Fatal(err)
		}
		p.to.Merge(p.to.Rows.Table(id), layer, Arrival{})
	}
	if held := p.to.Rows.Table(id).Len(); held != 2 {
		t.Errorf("after two sessions the receiver has %d of 2 layers", held)
	}
}

// Half of version 1 has left when the session ends, and the layer is published again.
func TestANewSessionFinishesTheVersionOfALayerThatItsReceiverHasBegun(t *testing.T) {
	const half = 1000
	nextEra := row.Version(2).InEra(1)
	for _, c := range []struct {
		what       string
		begun      uint32
		newest     row.Row
		age, wait  time.Duration
		want       row.Version
		wantOffset uint32
	}{
		{"soon", half, row.Row{Version: 2, Value: []byte{2, 2, 2, 2}}, time.Minute, keepInterrupted, 1, half},
		{"with time to start over", half, row.Row{Version: 2, Value: []byte{2, 2, 2, 2}}, time.Second, 0, 2, 0},
		{"late", half, row.Row{Version: 2, Value: []byte{2, 2, 2, 2}}, time.Minute, keepInterrupted + 1, 2, 0},
		{"with the part lost", 0, row.Row{Version: 2, Value: []byte{2, 2, 2, 2}}, time.Minute, 0, 2, 0},
		{"after a delete", half, row.Row{Version: 2}, time.Minute, 0, 2, 0},
		{"in another era", half, row.Row{Version: nextEra, Value: []byte{2, 2, 2, 2}}, time.Minute, 0, nextEra, 0},
	} {
		p := newDeltaPair(t)
		id := row.NewTable("tower", row.FP32, 0)
		table := p.from.Rows.Table(id)
		p.open()()
		p.from.Merge(table, row.Row{Version: 1, Value: bytes.Repeat([]byte{1}, 2*half)}, Arrival{})
		p.feed.sender.NextPiece(0, Pace{Bytes: half})
		p.feed.sender.Close()
		p.from.Merge(table, c.newest, Arrival{})
		p.from.Timeline.Add(frontier.Mark{AsOf: time.Second - c.age})
		p.from.Step(time.Second)
		p.from.Step(time.Second + c.wait)

		sender := p.feed.Open(time.Second+c.wait, &wire.Subscribe{PartialLayer: layerName{id, 0, 1}.pieceAt(int(c.begun))})
		piece := sender.NextPiece(time.Second+c.wait, Pace{Bytes: half}).GetPiece()
		if row.Version(piece.Version) != c.want || piece.Offset != c.wantOffset {
			t.Errorf("%s: it sends version %d from %d, want %d from %d", c.what, piece.Version, piece.Offset, c.want, c.wantOffset)
		}
		if waiting := p.feed.order.layers.len() > 0; waiting != (c.want != c.newest.Version) {
			t.Errorf("%s: after version %d, the layer is waiting: %t", c.what, piece.Version, waiting)
		}
	}
}
