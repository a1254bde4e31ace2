package share_test

import (
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/larkfeed/freshet/internal/feeding/exporter"
	"github.com/larkfeed/freshet/internal/feeding/importer"
	"github.com/larkfeed/freshet/internal/feeding/loan"
	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/feeding/share"
	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/placement"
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

// relays returns a list in which each name is followed by its shard.
func relays(entries ...string) (list placement.List) {
	for entry := range slices.Chunk(entries, 2) {
		shard, _ := partition.ParseShard(entry[1])
		list = append(list, placement.Relay{Name: entry[0], Shard: shard})
	}
	return list
}

func divide(stage placement.Stage, importers, other placement.List) (present, coming share.Division) {
	membership := placement.Membership{Relays: importers, Change: placement.Change{Stage: stage, Other: other}}
	return share.Divide(membership, partition.Shape{Partitions: 8, Groups: 2})
}

var (
	pair      = relays("a", "0/1", "b", "0/1")
	replaced  = relays("a", "0/1", "c", "0/1")
	resharded = slices.Concat(pair, relays("c", "0/2", "d", "0/2", "e", "1/2", "f", "1/2"))
)

func TestSharesFollowThePartitionsThatARelayIsPreferredFor(t *testing.T) {
	present, coming := divide(placement.Joining, resharded, resharded[2:])
	if want := map[string]float64{"a": 0.5, "b": 0.5}; !maps.Equal(present.Parts, want) {
		t.Errorf("while the new shards stand by, the parts are %v", present.Parts)
	}
	if want := map[string]float64{"c": 0.25, "d": 0.25, "e": 0.25, "f": 0.25}; !maps.Equal(coming.Parts, want) {
		t.Errorf("once the old relays have gone, the parts are %v", coming.Parts)
	}
}

func TestTheWitnessWaitsOutOneListBeforeItBacksTheNext(t *testing.T) {
	origin := exporter.New(exporter.Options{Options: replica.Options{Self: witness, Partitions: 1, Target: time.Minute}})
	backs := func(name string, now time.Duration) bool {
		origin.Witness.VoteUntil(now, time.Hour)
		peer := origin.Connect(now, relayOfEast(name), func() {})
		defer peer.Close()
		receive(t, peer, now, &wire.Frame{Ping: 1, Offer: &wire.Offer{Hops: []byte{1}}})
		var reply wire.Frame
		if err := proto.Unmarshal(peer.Next(now, nil, math.Inf(1)), &reply); err != nil {
			t.Fatal(err)
		}
		return reply.Backing.GetOwn()
	}
	before, _ := divide(placement.Joining, pair, replaced)
	after, _ := divide(placement.Leaving, replaced, pair)
	origin.Witness.SetDivision("east", before)
	const changed = 2 * loan.Term
	if backs("b", 0) || !backs("b", changed) || backs("c", changed) {
		t.Fatal("it does not back just the old list, after a wait")
	}
	origin.Witness.SetDivision("east", after)
	if backs("c", changed+loan.Term/2) {
		t.Error("it backs the new relay while the old one may still be spending")
	}
	if later := changed + 2*loan.Term; !backs("c", later) || backs("b", later) {
		t.Error("in the end it does not back just the new list")
	}
}

func TestBackingCountsOnlyIfBothEndsAgreeOnTheRelays(t *testing.T) {
	for name, test := range map[string]struct {
		coming placement.List
		from   replica.Identity
		list   uint64
		counts bool
	}{
		"the witness backs it":                     {replaced, witness, 0, true},
		"the witness goes by another list":         {replaced, witness, 7, false},
		"its sibling backs it":                     {resharded, relayOfEast("b"), 0, true},
		"a sibling that is being replaced does":    {replaced, relayOfEast("b"), 0, false},
		"its sibling does, but its share will end": {slices.Concat(resharded[2:], pair), relayOfEast("b"), 0, false},
	} {
		relay := importer.New(importer.Options{Options: replica.Options{Self: relayOfEast("a"), Partitions: 1, Target: time.Minute}})
		relay.Loans.SetDivision(divide(placement.Joining, pair, test.coming))
		peer, origin, now := relay.Connect(0, test.from, func() {}), relay.Connect(0, witness, func() {}), 2*loan.Term
		receive(t, origin, now, &wire.Frame{Echo: origin.PingAt(now)})
		receive(t, peer, now, &wire.Frame{Backing: &wire.Backing{Ping: peer.PingAt(now), Own: true, List: test.list}})
		if got := relay.Loans.Share(now, 6).Fraction; got > 0 != test.counts {
			t.Errorf("when %s, the relay may spend %v of the budget", name, got)
		}
	}
}

func TestARelayKeepsAPartOnlyWhileItWouldHearOfItsRemoval(t *testing.T) {
	relay := importer.New(importer.Options{Options: replica.Options{Self: relayOfEast("b"), Partitions: 1, Target: time.Minute}})
	expect := func(when string, keeps bool) {
		if kept := relay.Loans.Share(0, 2).Kept; kept > 0 != keeps {
			t.Errorf("%s, it keeps %v of the budget", when, kept)
		}
	}
	connect := func() *replica.Peer {
		peer := relay.Connect(0, witness, func() {})
		receive(t, peer, 0, &wire.Frame{Ping: 1})
		return peer
	}
	relay.Loans.SetDivision(divide(placement.Settled, pair, nil))
	expect("with the catalog from its disk", false)
	origin := connect()
	expect("once it has heard the origin", true)
	origin.Close()
	expect("when it is cut off", false)
	connect()
	relay.Loans.SetDivision(divide(placement.Leaving, replaced, pair))
	expect("once it has been replaced", false)
}

func TestASiblingsBackingLapsesOnceNoOtherSiteAnswers(t *testing.T) {
	relay := importer.New(importer.Options{Options: replica.Options{Self: relayOfEast("a"), Partitions: 1, Target: time.Minute}})
	relay.Loans.SetDivision(divide(placement.Settled, pair, nil))
	sibling, origin := relay.Connect(0, relayOfEast("b"), func() {}), relay.Connect(0, witness, func() {})
	const answered = 2 * loan.Term
	receive(t, origin, answered, &wire.Frame{Echo: origin.PingAt(answered)})
	for _, now := range []time.Duration{answered + loan.Term/2, answered + loan.Term} {
		receive(t, sibling, now, &wire.Frame{Backing: &wire.Backing{Ping: sibling.PingAt(now), Own: true}})
		if got := relay.Loans.Share(now, 2).Fraction; got > 0 != (now < answered+loan.Term) {
			t.Errorf("%v after the last answer, the relay may spend %v of the budget", now-answered, got)
		}
	}
}
