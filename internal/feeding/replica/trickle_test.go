package replica_test

import (
	"math"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/feeding/route"
	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/knownbug"
)

func TestARelayWhoseFrontierStandsStillIsPassedOver(t *testing.T) {
	followThief(t, func(from uint64) *wire.Message {
		return &wire.Message{Body: &wire.Message_Progress{Progress: &wire.Progress{From: from}}}
	})
}

func TestARelayThatComparesWithoutEndIsPassedOver(t *testing.T) {
	followThief(t, func(uint64) *wire.Message {
		return &wire.Message{Body: &wire.Message_Digests{Digests: &wire.Digests{Table: uint64(items)}}}
	})
}

func TestAStolenRelayCannotHoldALinkedRegionWithATrickle(t *testing.T) {
	if knownbug.StillFails(t, "(?s)the relay fell .* behind.*the relay fell .* behind") {
		return
	}
	t.Run("it says that nothing is being published", func(t *testing.T) {
		followThief(t, func(from uint64) *wire.Message {
			idle := &wire.Progress{From: from, Drained: true, MarkVersions: []int64{0}, MarkAgesMs: []uint64{0}}
			return &wire.Message{Body: &wire.Message_Progress{Progress: idle}}
		})
	})
	t.Run("it says that the frontier has moved", func(t *testing.T) {
		followThief(t, func(from uint64) *wire.Message {
			busy := &wire.Progress{From: from, Advance: 1, Drained: true, MarkVersions: []int64{1}, MarkAgesMs: []uint64{0}}
			return &wire.Message{Body: &wire.Message_Progress{Progress: busy}}
		})
	})
}

// followThief has a relay's plan take a partition from a neighbour, which accepts, and then sends one message a second and no row.
// The origin is heard throughout.
func followThief(t *testing.T, trickle func(from uint64) *wire.Message) {
	p := newPair(t)
	target := p.relay.Options().Target
	plan := route.NewPlan(route.Topology{Partitions: 1, Groups: 1, Target: target, Origin: "home", Nodes: 1, Regions: []route.Region{
		{Name: "east", Relays: 2, Inbound: map[string]float64{"home": 1, "west": 100}},
		{Name: "west", Relays: 2, Inbound: map[string]float64{"home": 100}},
	}})
	p.route = func(id partition.ID, view route.View) route.Choice { return plan.Choose("east", id, view) }
	p.publish(1)
	p.run(t, 10, untouched)
	sibling := p.relay.Connect(p.now, replica.Identity{Name: "sibling", Site: "east", Role: replica.Relay}, func() {})
	thief := p.relay.Connect(p.now, replica.Identity{Name: "thief", Site: "west", Role: replica.Relay}, func() {})
	var session, from, echo uint64
	var behind time.Duration
	for second := range 3 * uint64(target.Seconds()) {
		var heard wire.Frame
		if err := proto.Unmarshal(thief.Next(p.now, nil, math.Inf(1)), &heard); err != nil {
			t.Fatal(err)
		}
		echo = max(echo, heard.Ping)
		said := &wire.Frame{Ping: second + 1, Echo: echo, Incarnation: p.relay.Options().Self.Incarnation, Offer: &wire.Offer{Feeds: []byte{1}, Hops: []byte{1}}}
		for _, message := range heard.Messages {
			if message.GetSubscribe() != nil {
				session, from = message.Session, message.GetSubscribe().Frontier
				said.Messages = append(said.Messages, &wire.Message{Session: session, Body: &wire.Message_Start{Start: &wire.Start{}}})
			}
		}
		next := trickle(from)
		from += next.GetProgress().GetAdvance()
		said.Messages = append(said.Messages, &wire.Message{Session: session, Body: next.Body})
		if receiveFrame(thief, p.now, said) != nil || receiveFrame(sibling, p.now, &wire.Frame{Ping: second + 1}) != nil {
			t.Fatal("the relay hung up")
		}
		version := row.Version(second + 2)
		p.publish(version)
		p.run(t, 1, untouched)
		rows := p.relay.Copy(partition.BaseModel.Copy(0)).Partition.Rows
		held := min(rows.Frontier, rows.Get(rows.Table(items), 1).Version) // every publish writes that row
		behind = max(behind, time.Duration(version-held)*time.Second)
	}
	if session == 0 {
		t.Fatal("the thief was not asked")
	}
	if behind > target*3/2 {
		t.Errorf("the relay fell %v behind. The target is %v, and the usual bound half as much again", behind, target)
	}
}
