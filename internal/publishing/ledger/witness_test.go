package ledger

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/larkfeed/freshet/internal/feeding/exporter"
	"github.com/larkfeed/freshet/internal/feeding/feed"
	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/publishing/entry"
	"github.com/larkfeed/freshet/internal/publishing/lineage"
)

// newLeader returns a leader in term 1, and the one version that it has issued.
func newLeader(t testing.TB) (fixture, uint64) {
	node := exporter.New(exporter.Options{
		Options: newFixture(t).node.Options(), Regions: []string{"east"},
		Listed: func(relay, _ string) bool { return relay != "removed" },
	})
	t.Cleanup(node.Close)
	f := fixture{New(node, shape, 0), t}
	f.Reset(0)
	f.SetLeading(true)
	f.applyAll(TermEntry(1))
	return f, f.apply(entry.Stamp{}, 0, nil)
}

func (f fixture) applyAll(entries ...[]byte) {
	f.t.Helper()
	for _, data := range entries {
		if _, err := f.Apply(0, data); err != nil {
			f.t.Fatal(err)
		}
	}
}

// hear has a relay make a claim, and the leader be confirmed after that.
func (f fixture) hear(now time.Duration, relay string, claim *wire.Claim) {
	f.t.Helper()
	f.hearAll(now, relay, &wire.Claims{Claims: []*wire.Claim{claim}})
}

func (f fixture) hearAll(now time.Duration, relay string, claims *wire.Claims) {
	f.t.Helper()
	peer := f.node.Connect(now, replica.Identity{Name: relay, Site: "east", Role: replica.Relay}, func() {})
	frame, err := proto.Marshal(feed.SumFrame(&wire.Frame{Claims: claims}))
	if err := errors.Join(err, peer.Receive(now, frame)); err != nil {
		f.t.Fatal(err)
	}
	f.Confirm(now + time.Millisecond)
	f.applyAll(f.Poll(now + time.Millisecond).Notes...)
}

func (f fixture) expectHalted(now time.Duration, want bool) {
	f.t.Helper()
	if err := f.Refusals().Halted(now); errors.Is(err, lineage.ErrBehind) != want {
		f.t.Fatalf("at %v, halted is %v", now, err)
	}
}

func TestTwoWitnessesHaltAGroupThroughRestartsUntilAnOverride(t *testing.T) {
	f, version := newLeader(t)
	ahead := &wire.Claim{Kind: wire.Claim_KIND_KNOWN, Term: 1, Version: version + 1}
	f.hear(time.Second, "first", ahead)
	f.expectHalted(2*time.Second, true) // a second may be about to connect
	f.hear(time.Minute, "first", ahead)
	f.hear(time.Minute, "removed", ahead)
	f.hear(time.Minute, "second", &wire.Claim{Kind: wire.Claim_KIND_HOSTS, Term: 2, Version: version + 1})
	f.expectHalted(time.Minute+time.Second, false)
	f.hear(2*time.Minute, "second", ahead)

	var image bytes.Buffer
	restarted, _ := newLeader(t)
	if err := errors.Join(f.Freeze().Save(&image), restarted.Load(0, &image)); err != nil {
		t.Fatal(err)
	}
	restarted.expectHalted(time.Hour, true)
	restarted.applyAll(OverrideEntry(noon, 3, 0))
	restarted.hear(time.Hour, "first", ahead)
	restarted.expectHalted(time.Hour+time.Second, false)
}

func TestRowsThatAreAheadOfTheirMarksHaltAGroupOnceTheirTermHasEnded(t *testing.T) {
	f, version := newLeader(t)
	for _, relay := range []string{"first", "second"} {
		f.hear(time.Second, relay, &wire.Claim{Kind: wire.Claim_KIND_HELD, Term: 1, Version: version + 1})
	}
	f.expectHalted(time.Minute, false) // in the leader's own term that is a flipped bit, which its marks repair
	f.applyAll(TermEntry(2))
	f.expectHalted(time.Minute, true)
}

// newSealingLeader returns a leader whose log has a key.
func newSealingLeader(t *testing.T) fixture {
	f, _ := newLeader(t)
	f.OfferKey(lineage.Key{1})
	f.Confirm(1)
	f.apply(entry.Stamp{}, 0, nil)
	f.applyAll(f.Poll(1).Notes...)
	return f
}

func (f fixture) seal(kind wire.Claim_Kind) *wire.Claim {
	seal := replica.EncodeSeal(0, f.Refusals().SealFor(replica.Identity{Name: "any", Site: "west"}, 0))
	seal.Kind = kind
	return seal
}

// hearOfSeals is hear, for a relay that keeps seals.
func (f fixture) hearOfSeals(now time.Duration, relay string, seal *wire.Claim, claims ...*wire.Claim) {
	f.t.Helper()
	f.hearAll(now, relay, &wire.Claims{KeepsSeals: true, Seals: []*wire.Claim{seal}, Claims: claims})
}

func (f fixture) restored(image []byte) fixture {
	f.t.Helper()
	restored, _ := newLeader(f.t)
	if err := restored.Load(0, bytes.NewReader(image)); err != nil {
		f.t.Fatal(err)
	}
	restored.SetLeading(true)
	return restored
}

func (f fixture) backUp() []byte {
	f.t.Helper()
	var image bytes.Buffer
	if err := f.Freeze().Save(&image); err != nil {
		f.t.Fatal(err)
	}
	return image.Bytes()
}

func TestOneGoodSealHaltsAGroupAndNoAmountOfHearsay(t *testing.T) {
	lost := newSealingLeader(t)
	backup := lost.backUp()
	lost.apply(entry.Stamp{}, 0, nil)
	good, forged := lost.seal(wire.Claim_KIND_PASSED_ON), lost.seal(wire.Claim_KIND_PASSED_ON)
	forged.Version++

	f := lost.restored(backup)
	for _, relay := range []string{"first", "second", "third"} {
		f.hearOfSeals(time.Second, relay, forged,
			&wire.Claim{Kind: wire.Claim_KIND_KNOWN, Term: 1, Version: forged.Version}, &wire.Claim{Kind: wire.Claim_KIND_HELD, Term: 9, Version: forged.Version})
	}
	f.hearOfSeals(2*time.Second, "thief", &wire.Claim{Kind: wire.Claim_KIND_SEALED, Term: 1, Version: forged.Version, Mac: good.Mac})
	f.expectHalted(time.Minute, false)
	f.hearOfSeals(time.Minute, "first", good)
	f.restored(f.backUp()).expectHalted(time.Hour, true)
}

func TestNoNumberOfRelaysHaltsAGroupInServiceWithoutASeal(t *testing.T) {
	f := newSealingLeader(t)
	f.apply(entry.Stamp{}, 0, nil)
	forged := f.seal(wire.Claim_KIND_SEALED)
	forged.Version++
	for _, relay := range []string{"first", "second", "third"} {
		f.hearOfSeals(time.Second, relay, forged)
	}
	f.expectHalted(time.Minute, false)
	if ahead := f.Refusals().Ahead(time.Minute); len(ahead) != 3 {
		t.Errorf("the relays that say they are ahead are %v, want all three", ahead)
	}
	f.restored(f.backUp()).expectHalted(time.Hour, false)
}

// The relays have just shown good seals, so their folders are not from before there were any.
func TestNoNumberOfRelaysHaltsAnIdleGroupWithoutASeal(t *testing.T) {
	earlier := newSealingLeader(t)
	good, forged := earlier.seal(wire.Claim_KIND_SEALED), earlier.seal(wire.Claim_KIND_SEALED)
	forged.Version++
	f := earlier.restored(earlier.backUp())
	for _, relay := range []string{"first", "second"} {
		f.hearOfSeals(time.Second, relay, good)
		f.hearOfSeals(2*time.Second, relay, forged)
	}
	f.expectHalted(time.Minute, false)
}

func TestHearsayHaltsABackupFromBeforeThereWereSeals(t *testing.T) {
	f, version := newLeader(t)
	f.Refusals().SetWitnessed(false) // as it is after any restore
	f.OfferKey(lineage.Key{2})
	f.Confirm(1)
	f.applyAll(f.Poll(1).Notes...)
	for _, relay := range []string{"first", "second"} {
		f.hearOfSeals(time.Second, relay, &wire.Claim{Kind: wire.Claim_KIND_PASSED_ON}, &wire.Claim{Kind: wire.Claim_KIND_KNOWN, Term: 1, Version: version + 1})
	}
	f.expectHalted(time.Minute, true)
}

func TestAMemberThatMayFeedNobodySendsNoSeal(t *testing.T) {
	f := newSealingLeader(t)
	if f.seal(0).Mac == 0 {
		t.Error("a leader has no seal")
	}
	if f.SetUnverified(true); f.seal(0).Version != 0 {
		t.Error("a leader whose rows are in doubt seals them")
	}
}

// It has had no publish since the upgrade.
func TestAGroupFromBeforeSealsGetsAKeyOnceItIsWitnessed(t *testing.T) {
	f, version := newLeader(t)
	f.OfferKey(lineage.Key{2})
	f.Confirm(1)
	f.applyAll(f.Poll(1).Notes...)
	for _, relay := range []string{"first", "second"} {
		f.hear(time.Second, relay, &wire.Claim{Kind: wire.Claim_KIND_KNOWN, Term: 1, Version: version + 1})
	}
	f.expectHalted(time.Minute, false)
}
