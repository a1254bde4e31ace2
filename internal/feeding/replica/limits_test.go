package replica_test

import (
	"math"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/larkfeed/freshet/internal/feeding/exporter"
	"github.com/larkfeed/freshet/internal/feeding/feed"
	"github.com/larkfeed/freshet/internal/feeding/mux"
	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/catalog"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
)

func receiveFrame(p *replica.Peer, now time.Duration, frame *wire.Frame) error {
	encoded, err := proto.Marshal(feed.SumFrame(frame))
	if err != nil {
		return err
	}
	return p.Receive(now, encoded)
}

func subscription() *wire.Frame {
	return &wire.Frame{Messages: []*wire.Message{{Body: &wire.Message_Subscribe{Subscribe: &wire.Subscribe{}}}}}
}

func TestAFrameOverALimitIsRefused(t *testing.T) {
	host := newPair(t).relay.Connect(0, replica.Identity{Name: "host", Site: "east", Role: replica.Host}, func() {})
	for story, frame := range map[string]*wire.Frame{
		"messages": {Messages: slices.Repeat([]*wire.Message{{}}, mux.MaxMessages+1)},
		"report":   {Report: make([]byte, replica.MaxHostReport+1)},
		"offer":    {Offer: &wire.Offer{Ages: make([]uint32, 3)}},
	} {
		if receiveFrame(host, 0, frame) == nil {
			t.Errorf("a frame with too much in its %s was taken", story)
		}
	}
}

func TestACatalogIsBelievedOnlyFromUpstream(t *testing.T) {
	p := newPair(t)
	frame := &wire.Frame{Catalog: (&catalog.Catalog{Tables: map[string]row.Table{"items": items}}).Encode()}
	host := p.relay.Connect(0, replica.Identity{Name: "host", Site: "east", Role: replica.Host}, func() {})
	onward := p.relay.Connect(0, replica.Identity{Name: "onward", Site: "west", Role: replica.Relay}, func() {})
	for _, receiver := range []*replica.Peer{p.toRelay, host, onward} {
		if err := receiveFrame(receiver, 0, frame); err != nil || p.origin.Catalog() != nil || p.relay.Catalog() != nil {
			t.Errorf("%s taught its sender a catalog (%v)", receiver.Remote.Name, err)
		}
	}
	sibling := p.relay.Connect(0, replica.Identity{Name: "sibling", Site: "east", Role: replica.Relay}, func() {})
	p.relay.Tick(0)
	if err := receiveFrame(sibling, 0, frame); err != nil || p.relay.Catalog() == nil {
		t.Errorf("a relay did not learn from the sibling that it subscribes to (%v)", err)
	}
}

func TestAHostCannotFloodTheLinkWithHurries(t *testing.T) {
	p := newPair(t)
	p.run(t, 5, func(frame []byte) []byte { return frame })
	host := p.relay.Connect(p.now, replica.Identity{Name: "host", Site: "east", Role: replica.Host}, func() {})
	frame := subscription()
	frame.Messages = append(frame.Messages, &wire.Message{Body: &wire.Message_Hurry{Hurry: &wire.Hurry{}}})
	for range 50 { // a second in all, and a hundredth of the target is 600 ms
		p.now += 20 * time.Millisecond
		if err := receiveFrame(host, p.now, frame); err != nil {
			t.Fatal(err)
		}
		p.relay.Tick(p.now)
	}
	var sent wire.Frame
	if err := proto.Unmarshal(p.toOrigin.Next(p.now, nil, math.Inf(1)), &sent); err != nil {
		t.Fatal(err)
	}
	hurries := slices.DeleteFunc(sent.Messages, func(m *wire.Message) bool { return m.GetHurry() == nil })
	if len(hurries) != 2 {
		t.Errorf("the relay passed on %d hurries, want 2", len(hurries))
	}
}

func TestAReceiverThatNeverAnswersKeepsOnlySoManyTombstones(t *testing.T) {
	for deleted, kept := range map[int]int{100: 100, 5000: 0} {
		p := newPair(t)
		held := p.origin.Copy(partition.BaseModel.Copy(0))
		if err := receiveFrame(p.toRelay, 0, subscription()); err != nil {
			t.Fatal(err)
		}
		var deletes []exporter.Write
		for id := range uint64(deleted) {
			deletes = append(deletes, exporter.Write{Table: items, Key: items.Key(id)})
		}
		held.Commit(0, 1, deletes)
		held.Saved(1)
		for now := time.Second; now < 10*time.Minute; now += time.Second {
			p.origin.Tick(now)
			p.toRelay.Next(now, nil, math.Inf(1))
		}
		if status := held.Status(0); status.Tombstones != kept || (len(held.Outbound) == 0) != (kept == 0) {
			t.Errorf("of %d tombstones %d are kept, want %d; and there are %d sessions", deleted, status.Tombstones, kept, len(held.Outbound))
		}
	}
}
