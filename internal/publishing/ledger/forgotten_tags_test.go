package ledger

import (
	"fmt"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/publishing/lineage"
	"github.com/larkfeed/freshet/knownbug"
)

// twoFutures is a group whose running machines were rolled back, with a seal from each future of the snapshot's second.
type twoFutures struct {
	fixture
	sound, lost *wire.Claim
}

func newTwoFutures(t *testing.T) twoFutures {
	lost := newSealingLeader(t)
	kept, second := lost.restored(lost.backUp()), lost.version.Time()
	lost.applyAll(SalvageEntry(second, 1))
	kept.applyAll(SalvageEntry(second, 2))
	return twoFutures{kept, kept.seal(wire.Claim_KIND_SEALED), lost.seal(wire.Claim_KIND_SEALED)}
}

// train issues so many versions in each of some seconds.
func (f twoFutures) train(seconds, versions int) {
	for range seconds {
		data := SalvageEntry(f.version.Time().Add(time.Second), 2)
		for range versions {
			f.applyAll(data)
		}
	}
}

func (f twoFutures) suspend(relay string) {
	f.applyAll(registerEntry(lineage.Transition{Relay: relay, To: lineage.Suspended}))
}

// expectTold has the relay return with each seal. Only the lost one may halt the group.
func (f twoFutures) expectTold() {
	f.t.Helper()
	image := f.backUp()
	for seal, isLost := range map[*wire.Claim]bool{f.sound: false, f.lost: true} {
		restarted := f.restored(image)
		restarted.hearOfSeals(time.Hour, "relay", seal)
		restarted.expectHalted(2*time.Hour, isLost)
		if ahead := restarted.Refusals().Ahead(time.Hour); !isLost && len(ahead) > 0 {
			f.t.Errorf("%v are ahead by a sound seal", ahead)
		}
	}
}

func TestALossIsSeenThoughManyRelaysHaveFallenSilentSince(t *testing.T) {
	f := newTwoFutures(t)
	f.suspend("relay")
	for i := range 6 {
		f.train(48, 5000)
		f.suspend(fmt.Sprint("other-", i))
	}
	f.expectTold()
}

// Each load begins a term, but no new leader, and so no new wait for a silent relay. Several in a second do not shorten that wait.
func TestFrequentLoadsKeepNeitherMoreTagsNorFewer(t *testing.T) {
	f := newTwoFutures(t)
	load := func() {
		continuing, _ := f.ContinuingEntry(uint64(f.version) << 24)
		f.applyAll(continuing, SalvageEntry(f.version.Time(), 2))
	}
	f.train(1, 1)
	for range 20 {
		f.train(1, 3000)
		for range 4 {
			load()
		}
	}
	f.suspend("relay")
	for range 20 {
		f.train(15, 1000)
		load()
	}
	f.expectTold()
	if kept := len(f.refusals.Save().VersionTags) / 5; kept > 150_000 {
		t.Errorf("the group keeps %d tags of 360,000", kept)
	}
}

// An earlier version dropped the tags of a silence when later ones needed the room.
func TestARelayIsNotFedOnASealWhoseTagWasPushedOut(t *testing.T) {
	f := newTwoFutures(t)
	f.suspend("relay")
	saved := f.refusals.Save()
	saved.VersionTags = nil
	f.refusals.Load(f.history.At(f.version), saved)
	restarted := f.restored(f.backUp())
	restarted.hearOfSeals(time.Hour, "relay", f.lost)
	if len(restarted.Refusals().Ahead(time.Hour)) == 0 {
		t.Error("the seal passes for one of this log")
	}
	restarted.expectHalted(2*time.Hour, false) // it proves nothing either
}

// The relay has lost its folder, and was back too soon to be suspended. Its host returns two minutes later.
func TestALossInTheSecondOfTheSnapshotIsSeenThoughOnlyALateHostShowsIt(t *testing.T) {
	if knownbug.StillFails(t, "after 120 seconds the host's seal passes") {
		return
	}
	for _, seconds := range []int{20, 120} {
		f := newTwoFutures(t)
		f.train(seconds, 1000)
		f.lost.Kind = wire.Claim_KIND_HOSTS
		if f.hear(time.Hour, "relay", f.lost); len(f.Refusals().Ahead(time.Hour)) == 0 {
			t.Fatalf("after %d seconds the host's seal passes for one of this log", seconds)
		}
	}
}
