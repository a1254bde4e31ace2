package ledger

import (
	"testing"

	"github.com/larkfeed/freshet/internal/publishing/expiry"
)

func expectAnotherDigest(t *testing.T, damage func(fixture)) {
	t.Helper()
	sound, damaged := newFixture(t), newFixture(t)
	sound.Confirm(0)
	damaged.Confirm(0)
	damage(damaged)
	if begin := sound.BeginDigest(7); sound.digest(begin) == damaged.digest(begin) {
		t.Error("the digests are the same")
	}
}

func TestMembersWhoseExpiryClocksOrOverridesDifferHaveDifferentDigests(t *testing.T) {
	expectAnotherDigest(t, func(f fixture) { f.clocks.set(table, expiry.Clock{TTL: 1}) })
	expectAnotherDigest(t, func(f fixture) { f.changes.Rewritten++ })
	expectAnotherDigest(t, func(f fixture) { f.changes.ClosedAt++ })
	expectAnotherDigest(t, func(f fixture) { f.changes.BeforeRestart++ })
}

func TestMembersWhoseLastUseDiffersHaveDifferentDigests(t *testing.T) {
	expectAnotherDigest(t, func(f fixture) { f.changes.Use.ByOthers++ })
}

func TestMembersThatGuessedTheirChangesAgreeWithOnesThatKnow(t *testing.T) {
	knowing, guessing := newFixture(t), newFixture(t)
	both := func(do func(fixture)) { do(knowing); do(guessing) }
	both(func(f fixture) { f.applyAll(SalvageEntry(noon, 1)) })
	guessing.setChanges(changesOf(&summary{Version: guessing.version}))
	for round, entry := range [][]byte{TermEntry(1), SalvageEntry(noon, 2), OverrideEntry(noon, 7, 0)} {
		both(func(f fixture) { f.applyAll(entry); f.Confirm(0) })
		if begin := knowing.BeginDigest(uint64(round + 1)); knowing.digest(begin) != guessing.digest(begin) {
			t.Errorf("they differ in round %d: %+v and %+v", round, knowing.changes, guessing.changes)
		}
		guessing = guessing.restored(guessing.backUp())
	}
}
