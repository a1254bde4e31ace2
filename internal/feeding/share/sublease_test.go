package share_test

import (
	"math"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/larkfeed/freshet/internal/feeding/importer"
	"github.com/larkfeed/freshet/internal/feeding/loan"
	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/feeding/share"
	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/placement"
)

// owner is relay a of a pair, with its connections to the witness and to b.
type owner struct {
	*importer.Node
	t              *testing.T
	origin, tenant *replica.Peer
}

func startOwner(t *testing.T, list placement.List) owner {
	relay := importer.New(importer.Options{Options: replica.Options{Self: relayOfEast("a"), Partitions: 1, Target: time.Minute}})
	relay.Loans.SetDivision(divide(placement.Settled, list, nil))
	relay.Loans.SetLoad(share.Load{Partitions: map[string]uint32{"west": 1}})
	relay.Loans.Share(0, 2)
	return owner{relay, t, relay.Connect(0, witness, func() {}), relay.Connect(0, relayOfEast("b"), func() {})}
}

func (o owner) isBacked(now time.Duration) {
	receive(o.t, o.origin, now, &wire.Frame{Backing: &wire.Backing{Ping: o.origin.PingAt(now), Own: true}})
}

// hears has b say how many partitions it feeds to the west.
func (o owner) hears(now time.Duration, partitions uint32) {
	receive(o.t, o.tenant, now, &wire.Frame{Ping: 1, Forwarding: &wire.Forwarding{Partitions: map[string]uint32{"west": partitions}}})
}

func (o owner) grants(now time.Duration) *wire.Sublease {
	var frame wire.Frame
	if err := proto.Unmarshal(o.tenant.Next(now, nil, math.Inf(1)), &frame); err != nil {
		o.t.Fatal(err)
	}
	return frame.Sublease
}

func (o owner) expectToSpend(when string, now time.Duration, want float64) {
	o.t.Helper()
	share := o.Loans.Share(now, 2).On("west")
	if got := share.Kept + share.Fraction; math.Abs(got-want) > 1e-3 {
		o.t.Errorf("%s, the owner may spend %.3f of the link, and not %.3f", when, got, want)
	}
}

func TestAnOwnerDoesNotSpendWhatItHasSubleased(t *testing.T) {
	const start, later = 2 * loan.Term, 2*loan.Term + loan.Term/2
	o := startOwner(t, pair)
	o.isBacked(start)
	o.hears(start, 2)
	o.expectToSpend("with one partition of three", start, 1.0/3)
	if sublease := o.grants(start); sublease != nil {
		t.Errorf("it grants %v, though its limiter may still have the old share", sublease)
	}
	o.expectToSpend("with one partition of three", start, 1.0/3)
	o.hears(later, 2)
	sublease := o.grants(later)
	if lasts := time.Duration(sublease.GetLastsUs()) * time.Microsecond; lasts == 0 || later+lasts > start+loan.Term {
		t.Errorf("with %v of its lease left, it grants for %v", start+loan.Term-later, lasts)
	}
	if part := sublease.GetParts()["west"]; math.Abs(part-1.0/6) > 1e-3 {
		t.Errorf("it grants %.3f of the link", part)
	}
	o.isBacked(later)
	o.hears(later, 0)
	for range 3 {
		o.expectToSpend("while its grant lasts", later, 1.0/3)
	}
	o.expectToSpend("once its grant has lapsed", start+loan.Term, 0.5)
}

func TestARestartedOwnerWaitsOutWhatItMayHaveSubleased(t *testing.T) {
	o := startOwner(t, pair)
	o.isBacked(loan.Term / 2)
	o.expectToSpend("just after its start", loan.Term/2, 0.05+0.45/4)
	o.expectToSpend("later", loan.Bond, 0.5)
}

func TestLateLayersGetAllThatAnOwnerMayGrantUnlessItIsBusy(t *testing.T) {
	const now = 2 * loan.Term
	oneToTheWest := map[string]uint32{"west": 1}
	for busyWith, want := range map[string]float64{"north": 0.05 + 0.45/4, "west": 0.5} {
		o := startOwner(t, pair)
		o.Loans.SetLoad(share.Load{Partitions: oneToTheWest, Busy: []string{busyWith}})
		o.isBacked(now)
		receive(t, o.tenant, now, &wire.Frame{Ping: 1, Forwarding: &wire.Forwarding{Partitions: oneToTheWest, LateLayers: []string{"west"}}})
		o.expectToSpend("busy with the "+busyWith, now, want)
	}
}

func TestDedicatedRelaysSubleaseToo(t *testing.T) {
	const now = 2 * loan.Term
	o := startOwner(t, placement.List{{Name: "a"}, {Name: "b"}})
	o.isBacked(now)
	o.hears(now, 2)
	o.expectToSpend("with one partition of three", now, 1.0/3)
}
