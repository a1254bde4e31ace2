package replica

import (
	"math"
	"testing"
	"time"
)

func TestANodeMakesRoomForASenderThatOnlyItsPeerKnows(t *testing.T) {
	start := func(name, site string, role Role, relays ...string) *Node {
		n := New(Options{Self: Identity{Name: name, Site: site, Role: role}, Partitions: 1, Target: time.Minute})
		n.SetSenders(map[string][]string{"training": {"origin"}, "east": relays})
		return n
	}
	for story, c := range map[string]struct {
		listed    []string // by the origin
		connected bool     // c is
		want      int
	}{
		"all agree":                       {[]string{"a", "b"}, false, 2},
		"the origin lists a new relay":    {[]string{"a", "b", "c"}, false, 3},
		"an unlisted relay has connected": {[]string{"a", "b"}, true, 3},
		"a listed one counts once":        {[]string{"a", "b", "c"}, true, 3},
		"c takes b's place":               {[]string{"a", "c"}, true, 2},
		"a is to go, but still runs":      {[]string{"b", "c"}, true, 3},
	} {
		origin, a := start("origin", "training", Origin, c.listed...), start("a", "east", Relay, "a", "b")
		down, up := origin.Connect(0, a.options.Self, func() {}), a.Connect(0, origin.options.Self, func() {})
		if c.connected {
			origin.Connect(0, Identity{Name: "c", Site: "east", Role: Relay}, func() {})
		}
		origin.Connect(0, Identity{Name: "host", Site: "east", Role: Host}, func() {})
		if err := up.Receive(notice, down.Next(notice, nil, math.Inf(1))); err != nil || a.Senders() != c.want {
			t.Errorf("%s: a counts %d relays, want %d (%v)", story, a.Senders(), c.want, err)
		}
		if up.Close(); a.Senders() != 2 {
			t.Errorf("%s: with no peer a counts %d relays, and lists 2", story, a.Senders())
		}
	}
}

func TestAnUnlistedRelayWaitsWhileTheOthersAreTold(t *testing.T) {
	origin := New(Options{Self: Identity{Name: "origin", Site: "training", Role: Origin}, Partitions: 1, Target: time.Minute})
	origin.SetSenders(map[string][]string{"east": {"a", "b"}})
	woken := false
	listed := origin.Connect(0, Identity{Name: "a", Site: "east", Role: Relay}, func() { woken = true })
	listed.Next(0, nil, math.Inf(1))

	woken = false
	unlisted := origin.Connect(0, Identity{Name: "c", Site: "east", Role: Relay}, func() {})
	if origin.Tick(0); !woken || len(listed.Next(0, nil, math.Inf(1))) == 0 {
		t.Error("the listed relay was not told at once")
	}
	if len(unlisted.Next(notice-1, nil, math.Inf(1))) > 0 || len(unlisted.Next(notice, nil, math.Inf(1))) == 0 {
		t.Errorf("the unlisted relay should first be spoken to after %v", notice)
	}
}
