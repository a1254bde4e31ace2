package ledger

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/exporter"
	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/feeding/serving"
	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/history"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/publishing/batch"
	"github.com/larkfeed/freshet/internal/publishing/entry"
	"github.com/larkfeed/freshet/internal/publishing/lineage"
)

// The origin's running machines are rolled back while the region is away, so no term begins. Their clocks are right, so the log has a gap.
func TestALossIsSeenThoughRolledBackMachinesBeginNoTerm(t *testing.T) {
	rollBackWhileTheRegionIsAway(t, clocksAreSetRight)
}

// Another publish gets the very version of the relay's last mark.
func TestALossIsSeenThoughRolledBackMachinesIssueItsVersionAgain(t *testing.T) {
	rollBackWhileTheRegionIsAway(t, clocksStayBack)
}

// rolledBackClocks is what becomes of the wall clocks of machines that are rolled back.
type rolledBackClocks int

const (
	clocksAreSetRight rolledBackClocks = iota
	clocksStayBack
)

// newRolledBack returns a leader that makes seals, as an origin node's does. With right clocks a loss shows even without.
func newRolledBack(t *testing.T, clocks rolledBackClocks) *leaderAndRelay {
	s := newLeaderAndRelay(t)
	if clocks == clocksStayBack {
		s.seal = func(_ int, relay replica.Identity, heard time.Duration) history.Seal {
			return s.ledger.Refusals().SealFor(relay, heard)
		}
		s.startOn([][]byte{append([]byte{entry.KindKey}, make([]byte, len(lineage.Key{}))...)})
	}
	return s
}

func TestAnOverrideTellsTheTwoFuturesOfATermApart(t *testing.T) {
	s := rollBackWhileTheRegionIsAway(t, clocksStayBack)
	held := s.relay.Copy(partition.BaseModel.Copy(0))
	lost := held.Position()
	if s.ledger.Refusals().Halted(s.now) == nil || len(s.ledger.Refusals().Unsafe(s.origin.Testimonies(0))) == 0 {
		t.Error("the group takes publishes, or would be overridden before the relay's rows are safe")
	}
	s.relay.KeepLostRows()
	s.commit(Renaming(OverrideEntry(noon.Add(s.now), 7, 0), s.ledger.Refusals().ForkedTerm()))
	s.run(siteBound)
	quarantined := false
	if err := held.QuarantineIfWanted(func(_, _ string) error { quarantined = true; return nil }); err != nil || !quarantined {
		t.Errorf("the relay has not set its rows aside (%v)", err)
	}
	if fork := history.LastShared(lost, s.ledger.history.At(s.ledger.version)); fork >= lost.Highest {
		t.Error("a salvage would take the lost row for one that the log has")
	}
	s.run(siteBound)
	if got, answered := s.lookUp(1); !answered || got.Value[0] != 1 || got.Version <= lost.Highest {
		t.Errorf("after the override the relay answers %v (%v)", got, answered)
	}
}

// One member has followed the term from its start, and the others have loaded images of it: one without tags, as older ones are.
func TestMembersOfOneFutureTakeEachOthersSeals(t *testing.T) {
	first := newSealingLeader(t)
	loaded, upgraded := first.restored(first.backUp()), first.restored(first.backUp())
	saved := upgraded.refusals.Save()
	saved.RunTags, saved.VersionTags, saved.Hash = nil, nil, 0
	upgraded.refusals.Load(upgraded.history.At(upgraded.version), saved)
	members := []fixture{first, loaded, upgraded}
	for i := range 8 {
		data := SalvageEntry(noon.Add(time.Duration(i/3)*time.Hour), 1)
		if i == 4 {
			data = TermEntry(3)
		}
		for _, f := range members {
			f.applyAll(data)
		}
		_, want := first.refusals.Newest()
		for _, f := range members {
			if _, tag := f.refusals.Newest(); want == 0 || tag != want && (tag != 0 || f != upgraded || i > 4) {
				t.Errorf("after entry %d the tags are %d and %d", i, want, tag)
			}
		}
	}
}

func rollBackWhileTheRegionIsAway(t *testing.T, clocks rolledBackClocks) *leaderAndRelay {
	s := newRolledBack(t, clocks)
	s.connect()
	s.elect()
	s.publish(1, 1)
	s.run(5 * time.Second)
	snapshot, wall := slices.Clone(s.log), noon.Add(s.now)
	lost := row.Version(s.publish(1, 2))
	s.run(5 * time.Second)
	if got, answered := s.lookUp(1); !answered || got.Version != lost {
		t.Fatalf("the relay was not fed: %v", got)
	}

	s.startOn(snapshot)
	if clocks == clocksAreSetRight {
		wall = noon.Add(s.now)
	}
	data, err := entry.EncodePublish(wall, entry.Stamp{}, batch.Batch{Table: table, IDs: []uint64{2}, Values: []byte{3, 0, 0, 0}}, siteShape, 0)
	if err != nil {
		t.Fatal(err)
	}
	s.commit(data)
	s.connect()
	s.run(4 * siteBound)
	if got, answered := s.lookUp(1); answered && got.Version == lost {
		t.Error("four bounds later the relay is fed, and serves a row that the origin has lost")
	}
	if got, answered := s.lookUp(2); answered && got.Deleted() {
		t.Error("four bounds later the relay says that a published row is absent")
	}
	s.origin.Copy(partition.BaseModel.Copy(0)).Audit()
	s.run(time.Minute)
	if got, answered := s.lookUp(1); answered && got.Version < lost {
		t.Errorf("after an audit, the relay went back from version %d to %d", lost, got.Version)
	}
	return s
}

// The relay's last seal is from the very second of the snapshot, whose tag both futures share.
func TestALossIsSeenThoughItEndsInTheSecondOfTheSnapshot(t *testing.T) {
	loseAPublishOfTheSnapshotsSecond(t, 0)
	loseAPublishOfTheSnapshotsSecond(t, 32_000)
}

func TestALossInTheSecondOfTheSnapshotIsSeenThoughItsRelayReturnsLate(t *testing.T) {
	loseAPublishOfTheSnapshotsSecond(t, 33_000)
}

// The relay is away while the group issues more versions than it keeps tags for, changes its leader, and is restarted.
func TestALossInTheSecondOfTheSnapshotIsSeenAfterALongAbsence(t *testing.T) {
	lost := newSealingLeader(t)
	lost.applyAll(registerEntry(lineage.Transition{Relay: "relay", To: lineage.Active}))
	kept, second := lost.restored(lost.backUp()), lost.version.Time()
	lost.applyAll(SalvageEntry(second, 1))
	kept.applyAll(SalvageEntry(second, 2))
	sound := kept.seal(wire.Claim_KIND_SEALED)
	kept.trainWithoutTheRelay(second)
	for seal, isLost := range map[*wire.Claim]bool{sound: false, lost.seal(wire.Claim_KIND_SEALED): true} {
		f := kept.restored(kept.backUp())
		f.hearOfSeals(time.Hour, "relay", seal)
		f.expectHalted(2*time.Hour, isLost)
	}
	if kept := len(kept.refusals.Save().VersionTags) / 5; kept > 130_000 {
		t.Errorf("the group keeps %d tags of 300,000", kept)
	}
}

// trainWithoutTheRelay issues 1,000 versions a second for 5 minutes. Its first leaders do not last long enough to suspend a relay.
func (f fixture) trainWithoutTheRelay(from time.Time) {
	for elapsed := time.Second; elapsed <= 5*time.Minute; elapsed += time.Second {
		if elapsed <= 50*time.Second && elapsed%(10*time.Second) == 0 {
			f.SetLeading(true)
			f.applyAll(TermEntry(uint64(elapsed) | 1))
		}
		f.Refusals().Advance(elapsed, lineage.Relays{Regions: map[string]string{"relay": "east"}})
		f.applyAll(f.Poll(elapsed).Notes...)
		for range 1000 {
			f.applyAll(SalvageEntry(from.Add(elapsed), 2))
		}
	}
}

// In the lost future a relay comes back from a long absence, is given one seal, and goes again, all in the second of the snapshot.
func TestALossIsSeenThoughItsRelayWasBackOnlyInTheSecondOfTheSnapshot(t *testing.T) {
	lost, relay := newSealingLeader(t), replica.Identity{Name: "relay", Site: "east"}
	lost.applyAll(registerEntry(lineage.Transition{Relay: "relay", To: lineage.Suspended}))
	lost.applyAll(SalvageEntry(noon.Add(time.Minute), 1))
	kept, second := lost.restored(lost.backUp()), lost.version.Time()
	lost.applyAll(SalvageEntry(second, 1))
	if lost.Refusals().SealFor(relay, 0) != (history.Seal{}) {
		t.Fatal("a suspended relay is given a seal")
	}
	lost.Refusals().Advance(time.Second, lineage.Relays{Regions: map[string]string{"relay": "east"}, Connected: map[string]exporter.Testifier{"relay": {}}})
	lost.applyAll(lost.Poll(time.Second).Notes...)
	seal := replica.EncodeSeal(0, lost.Refusals().SealFor(relay, 0))
	seal.Kind = wire.Claim_KIND_SEALED

	for range 10 {
		kept.applyAll(SalvageEntry(second, 2))
	}
	kept.trainWithoutTheRelay(second)
	kept.hearOfSeals(time.Hour, "relay", seal)
	kept.expectHalted(2*time.Hour, true)
}

// The lost future went on for an hour, and the relay returns after a day, when the group has forgotten that hour's runs.
func TestARelayIsNotFedOnASealThatTheGroupCanNoLongerJudge(t *testing.T) {
	lost := newSealingLeader(t)
	kept, snapshot := lost.restored(lost.backUp()), lost.version.Time()
	sound := kept.seal(wire.Claim_KIND_SEALED)
	lost.applyAll(SalvageEntry(snapshot.Add(time.Hour), 1))
	kept.applyAll(registerEntry(lineage.Transition{Relay: "relay", To: lineage.Suspended}))
	for elapsed := time.Second; elapsed < 24*time.Hour; elapsed += time.Second {
		kept.applyAll(SalvageEntry(snapshot.Add(elapsed), 2))
	}
	for seal, isLost := range map[*wire.Claim]bool{sound: false, lost.seal(wire.Claim_KIND_SEALED): true} {
		f := kept.restored(kept.backUp())
		f.hearOfSeals(time.Hour, "relay", seal)
		if ahead, forked := f.Refusals().Ahead(time.Hour), f.Refusals().ForkedTerm(); (len(ahead) > 0) != isLost || (forked != 0) != isLost {
			t.Errorf("the seal is lost: %v, %v are ahead, and an override would rename term %d", isLost, ahead, forked)
		}
		f.expectHalted(2*time.Hour, false) // a thief could show another relay's seal as its own
	}
}

func loseAPublishOfTheSnapshotsSecond(t *testing.T, versionsBeforeTheRelayReturns int) {
	lost := newSealingLeader(t)
	kept := lost.restored(lost.backUp())
	second := lost.version.Time()
	lost.applyAll(SalvageEntry(second, 1))
	for range 1 + versionsBeforeTheRelayReturns {
		kept.applyAll(SalvageEntry(second, 2))
	}
	if kept.hearOfSeals(time.Second, "relay", lost.seal(wire.Claim_KIND_SEALED)); kept.Refusals().Halted(time.Hour) == nil {
		t.Error("the loss is not seen")
	}
}

// runWithHost is run, with a host on a new connection to the relay.
func (s *leaderAndRelay) runWithHost(host *serving.Node, length time.Duration) {
	down, up := s.relay.Connect(s.now, host.Options().Self, func() {}), host.Connect(s.now, s.relay.Options().Self, func() {})
	defer down.Close()
	defer up.Close()
	for end := s.now + length; s.now < end; {
		s.run(time.Second / 4)
		host.Tick(s.now)
		for _, ends := range [][2]*replica.Peer{{down, up}, {up, down}} {
			if err := ends[1].Receive(s.now, ends[0].Next(s.now, nil, math.Inf(1))); err != nil {
				s.t.Fatal(err)
			}
		}
	}
}

// The origin's running machines are rolled back, and the relay loses its folder, so only a host has the lost row.
// The leader has seen its clock jump, and named its term anew.
func TestALossIsSeenThoughOnlyAHostIsAheadOfRolledBackMachines(t *testing.T) {
	rollBackWhileOnlyAHostIsAhead(t, clocksAreSetRight)
}

// The group never issues the lost version again, but the relay cannot know.
func TestALossIsSeenThoughOnlyAHostIsAheadOfClocksThatStayBack(t *testing.T) {
	rollBackWhileOnlyAHostIsAhead(t, clocksStayBack)
}

func rollBackWhileOnlyAHostIsAhead(t *testing.T, clocks rolledBackClocks) {
	s := newRolledBack(t, clocks)
	host := serving.NewHost(serving.HostOptions{
		Options: siteOptions("host", "east", replica.Host, 1), Relays: func(partition.ID) []string { return []string{"relay"} },
	})
	defer host.Close()
	host.Hold(0, partition.BaseModel.Copy(0))
	serves := func(version row.Version) (found bool) {
		err := host.NewReader().Lookup(func() time.Duration { return s.now }, partition.BaseModel, table, []row.Key{table.Key(1)}, func(_ int, r row.Row) { found = r.Version == version })
		return found && err == nil
	}
	s.connect()
	s.elect()
	s.publish(1, 1)
	s.runWithHost(host, 5*time.Second)
	snapshot := slices.Clone(s.log)
	lost := row.Version(s.publish(1, 2))
	if s.runWithHost(host, 5*time.Second); !serves(lost) {
		t.Fatalf("the host was not fed: %v", host.Ready(s.now))
	}

	s.startOn(snapshot)
	s.relay = newLeaderAndRelay(t).relay
	if clocks == clocksAreSetRight {
		s.elect()
	}
	s.publish(2, 3)
	s.connect()
	if s.runWithHost(host, 4*siteBound); serves(lost) {
		t.Error("four bounds later the host serves a row that the origin has lost")
	}
}
