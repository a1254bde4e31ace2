package share_test

import (
	"errors"
	"math"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/exporter"
	"github.com/larkfeed/freshet/internal/feeding/importer"
	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/feeding/share"
)

func newOrigin() *exporter.Node {
	self := replica.Identity{Name: "origin", Site: "training", Role: replica.Origin}
	return exporter.New(exporter.Options{Options: replica.Options{Self: self, Partitions: 1, Target: time.Minute}})
}

func TestANodeMakesRoomForASenderThatOnlyItsPeerKnows(t *testing.T) {
	lists := func(relays ...string) map[string][]string {
		return map[string][]string{"training": {"origin"}, "east": relays}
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
		origin, a := newOrigin(), importer.New(importer.Options{
			Options: replica.Options{Self: replica.Identity{Name: "a", Site: "east", Role: replica.Relay}, Partitions: 1, Target: time.Minute},
		})
		origin.Senders.Set(lists(c.listed...))
		a.Senders.Set(lists("a", "b"))
		down, up := origin.Connect(0, a.Options().Self, func() {}), a.Connect(0, origin.Options().Self, func() {})
		if c.connected {
			origin.Connect(0, replica.Identity{Name: "c", Site: "east", Role: replica.Relay}, func() {})
		}
		origin.Connect(0, replica.Identity{Name: "host", Site: "east", Role: replica.Host}, func() {})
		if err := up.Receive(share.Notice, down.Next(share.Notice, nil, math.Inf(1))); err != nil || a.Senders.Count() != c.want {
			t.Errorf("%s: a counts %d relays, want %d (%v)", story, a.Senders.Count(), c.want, err)
		}
		if up.Close(); a.Senders.Count() != 2 {
			t.Errorf("%s: with no peer a counts %d relays, and lists 2", story, a.Senders.Count())
		}
	}
}

func TestAnUnlistedRelayWaitsWhileTheOthersAreTold(t *testing.T) {
	origin := newOrigin()
	origin.Senders.Set(map[string][]string{"east": {"a", "b"}})
	woken := false
	listed := origin.Connect(0, replica.Identity{Name: "a", Site: "east", Role: replica.Relay}, func() { woken = true })
	listed.Next(0, nil, math.Inf(1))

	woken = false
	unlisted := origin.Connect(0, replica.Identity{Name: "c", Site: "east", Role: replica.Relay}, func() {})
	if origin.Tick(0); !woken || len(listed.Next(0, nil, math.Inf(1))) == 0 {
		t.Error("the listed relay was not told at once")
	}
	if len(unlisted.Next(share.Notice-1, nil, math.Inf(1))) > 0 || len(unlisted.Next(share.Notice, nil, math.Inf(1))) == 0 {
		t.Errorf("the unlisted relay should first be spoken to after %v", share.Notice)
	}
}

// The old process of a relay that has moved pays for its calls from a floor, beside the two of the listed names.
func TestARelayLeavesRoomForANamesakeThatItsPeerTurnsAway(t *testing.T) {
	origin, a := newOrigin(), importer.New(importer.Options{
		Options: replica.Options{Self: replica.Identity{Name: "a", Site: "east", Role: replica.Relay}, Partitions: 1, Target: time.Minute},
	})
	lists := map[string][]string{"training": {"origin"}, "east": {"a", "b"}}
	origin.Senders.Set(lists)
	a.Senders.Set(lists)
	down, up := origin.Connect(0, a.Options().Self, func() {}), a.Connect(0, origin.Options().Self, func() {})
	calls := func(now time.Duration, addresses ...string) {
		for _, address := range addresses {
			origin.Senders.NoteRefused(now, replica.Identity{Name: "a", Site: "east", Address: address, Role: replica.Relay})
		}
	}
	expect := func(now time.Duration, story string, want int) {
		t.Helper()
		err := errors.Join(down.Receive(now, up.Next(now, nil, math.Inf(1))), up.Receive(now, down.Next(now, nil, math.Inf(1))))
		if err != nil || a.Senders.Count() != want {
			t.Errorf("%s: a counts %d senders, want %d (%v)", story, a.Senders.Count(), want, err)
		}
	}
	calls(0, "old", "old")
	expect(0, "one old process has called twice", 3)
	calls(20*time.Second, "old")
	expect(40*time.Second, "it goes on calling", 3)
	expect(time.Minute, "it has stopped", 2)
	calls(time.Minute, "1", "2", "3", "4")
	expect(61*time.Second, "a liar gives many addresses", 4)
}

func TestOnlyARefusedCallerWithoutAPlaceOfItsOwnIsCounted(t *testing.T) {
	for story, c := range map[string]struct {
		name string
		want int
	}{
		"a listed relay that waits for its catalog": {"a", 2},
		"a relay that has been removed":             {"c", 3},
		"a caller whose certificate has expired":    {"", 3},
	} {
		senders := share.NewSenders("east")
		senders.Set(map[string][]string{"east": {"a", "b"}})
		senders.NoteRefused(0, replica.Identity{Name: c.name, Site: "east", Address: "old"})
		if senders.Count() != c.want {
			t.Errorf("%s: %d senders are counted, want %d", story, senders.Count(), c.want)
		}
	}
}
