package share_test

import (
	"math"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/larkfeed/freshet/internal/feeding/exporter"
	"github.com/larkfeed/freshet/internal/feeding/importer"
	"github.com/larkfeed/freshet/internal/feeding/loan"
	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/feeding/share"
	"github.com/larkfeed/freshet/internal/feeding/wire"
)

func receive(t *testing.T, peer *replica.Peer, now time.Duration, frame *wire.Frame) {
	t.Helper()
	encoded, _ := proto.Marshal(frame)
	if err := peer.Receive(now, encoded); err != nil {
		t.Fatal(err)
	}
}

func relayOfEast(name string) replica.Identity {
	return replica.Identity{Name: name, Site: "east", Role: replica.Relay}
}

var witness = replica.Identity{Name: "origin", Site: "training", Role: replica.Origin}

func TestAShareHasOneBorrowerThroughAChangeOfRelays(t *testing.T) {
	origin := exporter.New(exporter.Options{
		Options: replica.Options{Self: witness, Partitions: 1, Target: time.Minute}, Lenders: share.Lenders{"old": "dead"},
	})
	origin.Witness.VoteUntil(0, time.Hour)
	lendsTo := func(name string, now time.Duration) bool {
		peer := origin.Connect(now, relayOfEast(name), func() {})
		defer peer.Close()
		receive(t, peer, now, &wire.Frame{Ping: 1, Offer: &wire.Offer{Hops: []byte{1}}})
		var reply wire.Frame
		if err := proto.Unmarshal(peer.Next(now, nil, math.Inf(1)), &reply); err != nil {
			t.Fatal(err)
		}
		return reply.Backing.GetBorrowed() && reply.Backing.Lender == "dead"
	}
	const lent = 2 * loan.Term
	if !lendsTo("old", lent) {
		t.Fatal("the share was never lent")
	}
	origin.Witness.SetLenders(share.Lenders{"new": "dead"})
	if lendsTo("new", lent+loan.Term/2) {
		t.Error("the share was lent again before the first loan had lapsed")
	}
	if !lendsTo("new", lent+2*loan.Term) {
		t.Error("the share was not lent again")
	}
}

func TestBackingCountsOnlyIfBothEndsAgreeOnTheRelays(t *testing.T) {
	pair, replaced := share.Lenders{"a": "b", "b": "a"}, share.Lenders{"a": "c", "c": "a"}
	for name, test := range map[string]struct {
		coming  share.Lenders
		from    replica.Identity
		backing *wire.Backing
		counts  bool
	}{
		"the witness lends its sibling's share": {pair, witness, &wire.Backing{Borrowed: true, Lender: "b"}, true},
		"the witness lends another's":           {pair, witness, &wire.Backing{Borrowed: true, Lender: "c"}, false},
		"its sibling backs it":                  {pair, relayOfEast("b"), &wire.Backing{Own: true}, true},
		"a sibling that is being replaced does": {replaced, relayOfEast("b"), &wire.Backing{Own: true}, false},
	} {
		relay := importer.New(importer.Options{Options: replica.Options{Self: relayOfEast("a"), Partitions: 1, Target: time.Minute}})
		relay.Loans.SetLenders(pair, test.coming)
		relay.Loans.Shares(0) // from now on it is a voter
		peer, now := relay.Connect(0, test.from, func() {}), 2*loan.Term
		test.backing.Ping = peer.PingAt(now)
		receive(t, peer, now, &wire.Frame{Backing: test.backing})
		if shares, _ := relay.Loans.Shares(now); shares > 0 != test.counts {
			t.Errorf("when %s, the relay may spend %v shares", name, shares)
		}
	}
}
