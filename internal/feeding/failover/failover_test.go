package failover

import (
	"slices"
	"testing"
	"time"
)

const (
	target = time.Minute
	tick   = 20 * time.Millisecond
)

// scene runs one relay's importer.
type scene struct {
	t        *testing.T
	now      time.Duration
	importer *Importer
	View
}

// newScene has relays a, b and c, in that order, all connected and caught up. None imports.
func newScene(t *testing.T, self string) *scene {
	s := &scene{t: t, importer: NewImporter(0, target), View: View{Self: self, Routed: true, Offered: true, Restored: true}}
	for _, name := range []string{"a", "b", "c"} {
		s.Relays = append(s.Relays, Relay{Name: name, Connected: true, HearsOrigin: true, Session: CaughtUp})
	}
	return s
}

func (s *scene) relay(name string) *Relay { return &s.Relays[name[0]-'a'] }

func (s *scene) expectAfter(length time.Duration, state State, action Action) {
	s.t.Helper()
	var got Action
	for end := s.now + length; s.now < end; s.now += tick {
		got = s.importer.Step(s.now, s.View)
	}
	if s.importer.State() != state || got != action {
		s.t.Fatalf("at %v: %v %+v, want %v %+v", s.now, s.importer.State(), got, state, action)
	}
}

var (
	nothing   = Action{}
	asks      = Action{Bid: true}
	standsIn  = Action{Bid: true, Announce: true}
	displaces = Action{Bid: true, Announce: true, Displace: true}
)

func TestRelaysStandInByOrder(t *testing.T) {
	newScene(t, "a").expectAfter(tick, Bidding, displaces)

	b := newScene(t, "b")
	b.expectAfter(Handover, Waiting, nothing)
	b.expectAfter(Handover, Bidding, standsIn)
	b.relay("a").Imports = true
	b.expectAfter(tick, Standby, nothing)
	b.relay("a").Connected = false
	b.expectAfter(tick, Bidding, standsIn)

	c := newScene(t, "c")
	c.expectAfter(2*Handover, Waiting, nothing)
	c.expectAfter(Handover, Bidding, standsIn)
}

func TestARelayCatchesUpBeforeItTakesAPartitionBack(t *testing.T) {
	a := newScene(t, "a")
	a.relay("b").Imports, a.relay("b").Session = true, Behind
	a.expectAfter(target, CatchingUp, nothing)
	// If the rows stop coming it may ask, but must not push the other out.
	a.relay("b").Stuck = true
	a.expectAfter(tick, Bidding, asks)
	a.relay("b").Stuck, a.relay("b").Session = false, CaughtUp
	a.expectAfter(tick, Bidding, displaces)
}

func TestASickRelayImportsUntilAnotherDoes(t *testing.T) {
	a := newScene(t, "a")
	a.Accepted = true
	a.expectAfter(tick, Importing, displaces)
	a.relay("a").Suspicion = 1
	a.expectAfter(target, Importing, standsIn)
	a.Accepted = false
	a.expectAfter(tick, Bidding, asks)
	a.relay("b").Imports = true
	a.expectAfter(tick, Standby, nothing)

	b := newScene(t, "b")
	b.relay("a").Imports, b.relay("a").Suspicion = true, 1
	b.expectAfter(tick, Bidding, displaces)
}

func TestNobodyWaitsLongForASickSibling(t *testing.T) {
	b := newScene(t, "b")
	b.relay("a").Imports, b.relay("a").Suspicion, b.relay("a").Session = true, 1, Behind
	b.expectAfter(Handover/2, CatchingUp, nothing)
	b.expectAfter(Handover, Bidding, displaces)
	if ignored := b.importer.Ignored(); !slices.Equal(ignored, []string{"a"}) {
		t.Fatalf("it ignores %v", ignored)
	}
}

func TestARefusedRelayMakesWayAndTriesLessAndLess(t *testing.T) {
	a := newScene(t, "a")
	a.expectAfter(3*time.Second, Refused, asks)
	var tries []time.Duration
	for last := false; a.now < 2*target; a.now += tick {
		action := a.importer.Step(a.now, a.View)
		if action.Announce {
			t.Fatalf("at %v it says that it imports", a.now)
		}
		if action.Displace && !last {
			tries = append(tries, a.now)
		}
		last = action.Displace
	}
	if len(tries) < 3 || len(tries) > 5 {
		t.Fatalf("it tried at %v", tries)
	}
	a.Accepted = true
	a.expectAfter(tick, Importing, displaces)
}

func TestSessionsThatEndAtOnceAreRefusals(t *testing.T) {
	a := newScene(t, "a")
	for range 30 {
		a.Accepted = !a.Accepted
		a.now += 100 * time.Millisecond
		a.importer.Step(a.now, a.View)
	}
	a.expectAfter(tick, Refused, asks)
}

func TestAnElectionIsNoRefusal(t *testing.T) {
	a := newScene(t, "a")
	a.Offered = false
	a.expectAfter(target, Bidding, displaces)
}

func TestNobodyWaitsForASiblingOfAnotherHistory(t *testing.T) {
	b := newScene(t, "b")
	b.relay("a").Session = NotAccepted
	b.expectAfter(time.Second, CatchingUp, nothing)
	b.expectAfter(1500*time.Millisecond, Bidding, asks)
}

func TestARelayThatIsCutFromTheOriginLeavesItToOneThatIsNot(t *testing.T) {
	a := newScene(t, "a")
	a.relay("a").HearsOrigin = false
	a.expectAfter(2*Handover, NoSource, nothing)
	a.relay("b").Suspicion, a.relay("c").Suspicion = 1, 1
	a.expectAfter(tick, Bidding, displaces)
}

func TestArbiter(t *testing.T) {
	for _, c := range []struct {
		name        string
		bid, holder Bid
		admitted    bool
	}{
		{"a stand-in waits its turn", Bid{}, Bid{}, false},
		{"the preferred relay takes over", Bid{Displace: true}, Bid{}, true},
		{"two that are preferred do not take turns", Bid{Displace: true}, Bid{Displace: true}, false},
		{"anyone takes over from a sick relay", Bid{}, Bid{Displace: true, Sick: true}, true},
		{"a sick relay takes over from nobody", Bid{Displace: true, Sick: true}, Bid{}, false},
	} {
		c.bid.Relay, c.holder.Relay = "a", "b"
		if admitted := new(Arbiter).Admits(0, c.bid, &c.holder); admitted != c.admitted {
			t.Errorf("%s: admitted is %v", c.name, admitted)
		}
	}
}

func TestASickRelayIsFedOnlyIfNoOtherAsks(t *testing.T) {
	var arbiter Arbiter
	sick, healthy := Bid{Relay: "a", Sick: true}, Bid{Relay: "b"}
	if arbiter.Admits(0, sick, nil) || !arbiter.Admits(Handover, healthy, nil) || arbiter.Admits(target, sick, nil) {
		t.Fatal("the sick relay won a race with the healthy one")
	}
	if !arbiter.Admits(target+sickBidderWait, sick, nil) {
		t.Fatal("the region is left unfed")
	}
	sick.Covered = true
	if arbiter.Admits(2*target, sick, nil) || arbiter.Admits(3*target, sick, nil) {
		t.Fatal("it is fed though its sibling imports from elsewhere")
	}
}

func TestFollow(t *testing.T) {
	importer := Source{Imports: true, Session: CaughtUp}
	slow := Source{Imports: true, Session: CaughtUp, Failing: true}
	for _, c := range []struct {
		name   string
		relays []Source
		want   []bool
	}{
		{"only the importer", []Source{{}, importer, {}}, []bool{false, true, false}},
		{"all, while none imports", []Source{{}, {}}, []bool{true, true}},
		{"all, until caught up", []Source{{}, {Imports: true, Session: Behind}}, []bool{true, true}},
		{"only the importer, while gaining on it", []Source{{}, {Imports: true, Session: Behind, Gaining: true}}, []bool{false, true}},
		{"all, until the importer has accepted", []Source{{}, {Imports: true, Session: NotAccepted, Gaining: true}}, []bool{true, true}},
		{"all, if the importer is silent", []Source{{Failing: true}, {Imports: true, Session: CaughtUp, Silent: true}}, []bool{true, true}},
		{"the others too, if the importer is slow", []Source{{}, slow}, []bool{true, true}},
		{"no more, if all are slow", []Source{{Failing: true}, slow}, []bool{false, true}},
	} {
		if got := Follow(c.relays); !slices.Equal(got, c.want) {
			t.Errorf("%s: got %v", c.name, got)
		}
	}
}
