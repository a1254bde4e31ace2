package feed

import (
	"bytes"
	"testing"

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
