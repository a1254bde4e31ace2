package replica_test

import (
	"math"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/feeding/route"
	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/partition"
)

func TestARelayThatOffersAndFeedsNothingIsPassedOver(t *testing.T) {
	for story, answer := range map[string]*wire.Message{
		"it does not answer": nil,
		"it only accepts":    {Body: &wire.Message_Start{Start: &wire.Start{}}},
		"it refuses":         {Body: &wire.Message_End{End: &wire.End{}}},
	} {
		p := newPair(t)
		p.route = func(_ partition.ID, view route.View) route.Choice {
			if slices.ContainsFunc(view.Offers, func(o route.Offer) bool { return o.Site == "west" }) {
				return route.Choice{Site: "west"}
			}
			return route.Choice{Site: "home"}
		}
		sibling := p.relay.Connect(0, replica.Identity{Name: "sibling", Site: "east", Role: replica.Relay}, func() {})
		idler := p.relay.Connect(0, replica.Identity{Name: "idler", Site: "west", Role: replica.Relay}, func() {})
		p.publish(5)
		asked := false
		for second := range uint64(p.relay.Options().Target.Seconds()) {
			var heard wire.Frame
			if err := proto.Unmarshal(idler.Next(p.now, nil, math.Inf(1)), &heard); err != nil {
				t.Fatal(err)
			}
			said := &wire.Frame{Ping: second + 1, Echo: heard.Ping, Offer: &wire.Offer{Feeds: []byte{1}, Hops: []byte{1}}}
			for _, message := range heard.Messages {
				asked = asked || message.GetSubscribe() != nil
				if message.GetSubscribe() != nil && answer != nil {
					said.Messages = append(said.Messages, &wire.Message{Session: message.Session, Body: answer.Body})
				}
			}
			if receiveFrame(idler, p.now, said) != nil || receiveFrame(sibling, p.now, &wire.Frame{Ping: second + 1}) != nil {
				t.Fatalf("%s: the relay hung up", story)
			}
			p.run(t, 1, untouched)
		}
		if frontier := p.relay.Copy(partition.BaseModel.Copy(0)).Partition.Rows.Frontier; !asked || frontier != 5 {
			t.Errorf("%s: it was asked: %t, and after a whole target the relay is at %d", story, asked, frontier)
		}
	}
}
