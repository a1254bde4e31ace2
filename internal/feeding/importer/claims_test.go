package importer

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/feeding/wire"
)

// framesBack has a relay, whose frames wait for so long, talk to an origin node for a minute.
// It has new claims for every frame. visit is given each frame.
func framesBack(t *testing.T, wait time.Duration, claim func(now time.Duration) *wire.Claim, visit func(now time.Duration, frame *wire.Frame)) {
	self := replica.Identity{Name: "relay", Site: "east", Role: replica.Relay}
	relay := New(Options{Options: replica.Options{Self: self, Partitions: 1, Target: 20 * time.Second}})
	t.Cleanup(relay.Close)
	relay.SetReport(make([]byte, 130))
	up := relay.Connect(0, replica.Identity{Name: "origin", Site: "home", Role: replica.Origin}, func() {})
	rate := 1200.0
	if wait == 0 {
		rate = 1e6
	}
	for second := range time.Duration(60) {
		now := second * time.Second
		relay.claimant.latest = &wire.Claims{Claims: []*wire.Claim{claim(now)}}
		relay.claimant.news = relay.claimant.latest
		up.SetHeld(second*wait, 0)
		var frame wire.Frame
		if err := proto.Unmarshal(up.Next(now, nil, rate), &frame); err != nil {
			t.Fatal(err)
		}
		visit(now, &frame)
	}
}

// They used to take nine tenths of it, and the answers to a comparison waited for the rest.
func TestClaimsAndReportsLeaveRoomOnAThinWayBack(t *testing.T) {
	rising := func(now time.Duration) *wire.Claim { return &wire.Claim{Term: 1, Version: uint64(now) + 1} }
	for wait, want := range map[time.Duration][2]int{0: {60, 60}, time.Second: {6, 30}} {
		var got [2]int
		framesBack(t, wait, rising, func(_ time.Duration, frame *wire.Frame) {
			got[0] += len(frame.Claims.GetClaims())
			got[1] += min(len(frame.Report), 1)
		})
		if got != want {
			t.Errorf("where frames wait %v, a minute has %v claims and reports; want %v", wait, got, want)
		}
	}
}

func TestAClaimOfANewKindOrTermDoesNotRest(t *testing.T) {
	changing := func(now time.Duration) *wire.Claim {
		step := int(now / time.Second)
		return &wire.Claim{Term: uint64(step / 2), Kind: wire.Claim_Kind(1 + (step+1)/2%2), Version: 1}
	}
	framesBack(t, time.Second, changing, func(now time.Duration, frame *wire.Frame) {
		if frame.Claims == nil {
			t.Fatalf("at %v the origin is not told", now)
		}
	})
}
