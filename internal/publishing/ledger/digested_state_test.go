package ledger

import (
	"testing"

	"github.com/larkfeed/freshet/internal/publishing/expiry"
	"github.com/larkfeed/freshet/knownbug"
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
}

func TestMembersWhoseLastUseDiffersHaveDifferentDigests(t *testing.T) {
	if knownbug.StillFails(t, "the digests are the same") {
		return
	}
	expectAnotherDigest(t, func(f fixture) { f.changes.Use.ByOthers++ })
}
