package replica_test

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/partition"
)

func TestARegionBackFromACutHasTimeToReturnToItsFeed(t *testing.T) {
	p := newPair(t)
	p.publish(5)
	p.run(t, 30, untouched)
	west := p.origin.Connect(p.now, replica.Identity{Name: "west-relay", Site: "west", Role: replica.Relay}, func() {})
	detours, _ := proto.Marshal(&wire.Frame{Offer: &wire.Offer{Hops: []byte{2}}})
	if err := west.Receive(p.now, detours); err != nil {
		t.Fatal(err)
	}
	if p.run(t, 3, untouched); p.origin.Copy(partition.BaseModel.Copy(0)).Region("west") == nil {
		t.Error("its feed was dropped before it could have changed its route")
	}
	if p.run(t, int(replica.Reconnection/time.Second), untouched); p.origin.Copy(partition.BaseModel.Copy(0)).Region("west") != nil {
		t.Error("its feed is kept, though another region goes on feeding it")
	}
}
