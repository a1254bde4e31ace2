package share_test

import (
	"math"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/larkfeed/freshet/internal/feeding/importer"
	"github.com/larkfeed/freshet/internal/feeding/loan"
	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/feeding/wire"
)

// A region's hosts share a certificate and name themselves, so one can take a relay's name.
func TestOnlyTheSiblingRelayTakesPartInALoan(t *testing.T) {
	for role, trusted := range map[replica.Role]bool{replica.Relay: true, replica.Host: false} {
		t.Run(role.String(), func(t *testing.T) {
			relay := importer.New(importer.Options{
				Options: replica.Options{Self: replica.Identity{Name: "relay", Site: "east", Role: replica.Relay}, Partitions: 1, Target: time.Minute},
				Lenders: map[string]string{"relay": "sibling", "sibling": "relay"},
			})
			relay.Loans.Share(0, 2) // from now on it is a voter
			peer := relay.Connect(0, replica.Identity{Name: "sibling", Site: "east", Role: role}, func() {})
			now := 2 * loan.Term
			frame, _ := proto.Marshal(&wire.Frame{
				Ping: 1, Offer: &wire.Offer{Hops: []byte{1}}, Backing: &wire.Backing{Ping: peer.PingAt(now), Own: true},
			})
			if err := peer.Receive(now, frame); err != nil {
				t.Fatal(err)
			}
			if shares := relay.Loans.Share(now, 2).Fraction; shares > 0 != trusted {
				t.Errorf("on its word the relay may spend %v of the budget", shares)
			}
			var reply wire.Frame
			if err := proto.Unmarshal(peer.Next(now, nil, math.Inf(1)), &reply); err != nil || reply.Backing.GetOwn() != trusted {
				t.Errorf("the relay's vote for it is %v (%v)", reply.Backing, err)
			}
		})
	}
}

func TestARelayGetsNoShareBackUntilItImports(t *testing.T) {
	relay := importer.New(importer.Options{
		Options: replica.Options{Self: replica.Identity{Name: "relay", Site: "east", Role: replica.Relay}, Partitions: 1, Target: time.Minute},
		Lenders: map[string]string{"relay": "sibling", "sibling": "relay"},
	})
	relay.Loans.Share(0, 2)
	peer := relay.Connect(0, replica.Identity{Name: "sibling", Site: "east", Role: replica.Relay}, func() {})
	for i, offer := range []*wire.Offer{{Hears: []byte{1}}, {Hears: []byte{1}, Hops: []byte{1}}} {
		now := time.Duration(2+i) * loan.Term
		frame, _ := proto.Marshal(&wire.Frame{Ping: 1, Offer: offer})
		if err := peer.Receive(now, frame); err != nil {
			t.Fatal(err)
		}
		var reply wire.Frame
		if err := proto.Unmarshal(peer.Next(now, nil, math.Inf(1)), &reply); err != nil || reply.Backing.GetOwn() != (offer.Hops != nil) {
			t.Errorf("the vote for a relay that offers %v is %v (%v)", offer, reply.Backing, err)
		}
	}
}
