package ledger

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/larkfeed/freshet/internal/feeding/exporter"
	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/publishing/lineage"
)

// newLeader returns a leader in term 1, and the one version that it has issued.
func newLeader(t *testing.T) (fixture, uint64) {
	node := exporter.New(exporter.Options{
		Options: newFixture(t).node.Options(), Regions: []string{"east"},
		Listed: func(relay, _ string) bool { return relay != "removed" },
	})
	t.Cleanup(node.Close)
	f := fixture{New(node, shape, 0), t}
	f.Reset(0)
	f.SetLeading(true)
	f.applyAll(TermEntry(1))
	return f, f.apply(Stamp{}, 0, nil)
}

func (f fixture) applyAll(entries ...[]byte) {
	f.t.Helper()
	for _, entry := range entries {
		if _, err := f.Apply(0, entry); err != nil {
			f.t.Fatal(err)
		}
	}
}

// hear has a relay make a claim, and the leader be confirmed after that.
func (f fixture) hear(now time.Duration, relay string, claim *wire.Claim) {
	f.t.Helper()
	peer := f.node.Connect(now, replica.Identity{Name: relay, Site: "east", Role: replica.Relay}, func() {})
	frame, err := proto.Marshal(&wire.Frame{Claims: &wire.Claims{Claims: []*wire.Claim{claim}}})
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
	f.expectHalted(time.Minute, false) // in the leader's own term that is a flipped bit, which its marks mend
	f.applyAll(TermEntry(2))
	f.expectHalted(time.Minute, true)
}
