package catalog

import (
	"errors"
	"testing"

	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/placement"
)

func TestANewRegionInheritsOnlyWhatAllPresentRegionsServe(t *testing.T) {
	canary := withCompleteV2(t, (*Catalog)(nil).Amend(filesOfTwoRegions()))
	canary = edited(t, canary, func(e Edit) error { return e.Promote("v2", "asia", true, false) })
	files := filesOfTwoRegions()
	files.Files[0].Relays["us"] = placement.List{{Name: "u"}}
	c := canary.Amend(files)
	if c.CheckChosen("us", partition.BaseModel) == nil || c.Amend(files) != c {
		t.Errorf("beside a canary: %v", c.Switches)
	}
	chosen := edited(t, c, func(e Edit) error { return e.Promote(BaseRelease, "us", true, false) })
	if chosen.Amend(files).Switches["us"].Live != BaseRelease {
		t.Errorf("after a promotion: %v", chosen.Switches)
	}
	delete(files.Files[0].Relays, "asia")
	for before, want := range map[*Catalog]Switch{canary: {Live: BaseRelease}, c: {Next: BaseRelease}} {
		after := before.Amend(files)
		if got := after.Switches["us"]; got.Live != want.Live || got.Next != want.Next || after.IsLive("v2") || after.Amend(files) != after {
			t.Errorf("once the canary's region is removed: %v", after.Switches)
		}
	}
}

func TestOneFileRemovesNoRegion(t *testing.T) {
	c := withCompleteV2(t, (*Catalog)(nil).Amend(filesOfTwoRegions()))
	files := Poll{Nodes: 3}
	for range files.Nodes {
		files.Files = append(files.Files, filesOfTwoRegions().Files[0])
	}
	delete(files.Files[0].Relays, "asia")
	if after := c.Amend(files); after != c {
		t.Errorf("the switches are %v", after.Switches)
	}
}

func TestASwitchForLaterDoesNotOutdateALostOne(t *testing.T) {
	backup := withCompleteV2(t, (*Catalog)(nil).Amend(filesOfTwoRegions()))
	lost := edited(t, backup, func(e Edit) error { return e.Promote("v2", "asia", true, false) })
	c := edited(t, backup, func(e Edit) error { return e.Create(partition.BaseModel, "v3", narrowItems, 0) })
	c = edited(t, c, func(e Edit) error { return e.Promote("v3", "asia", false, true) })
	files := filesOfTwoRegions()
	files.Lost = []*Catalog{lost}
	if got := c.Amend(files).Switches["asia"]; got.Live != "v2" || got.Next != "v3" {
		t.Errorf("asia has %+v", got)
	}
}

func TestAReleaseTakesNothingFromALostNamesake(t *testing.T) {
	backup := (*Catalog)(nil).Amend(filesOfTwoRegions())
	completed := withCompleteV2(t, backup)
	retired := edited(t, completed, func(e Edit) error { return e.Retire("v2") })
	c, err := backup.Edit(100, func(e Edit) error { return e.Create(partition.BaseModel, "v2", narrowItems, 0) })
	if err != nil {
		t.Fatal(err)
	}
	for _, lost := range []*Catalog{completed, retired} {
		files := filesOfTwoRegions()
		files.Lost = []*Catalog{lost}
		if got := c.Amend(files).Releases["v2"]; got.State != Loading {
			t.Errorf("it has become %+v", got)
		}
	}
}

func TestARegionThatIsPutBackServesWhatItServed(t *testing.T) {
	c := withCompleteV2(t, (*Catalog)(nil).Amend(filesOfTwoRegions()))
	c = edited(t, c, func(e Edit) error { return e.Promote("v2", "europe", true, false) })
	files := filesOfTwoRegions()
	delete(files.Files[0].Relays, "asia")
	if got := c.Amend(files).Amend(filesOfTwoRegions()).Switches["asia"]; got.Live != BaseRelease {
		t.Errorf("asia has %+v", got)
	}
}

func TestAPromotionInAllRegionsHoldsForOneThatIsPutBackAfterARestore(t *testing.T) {
	canary := withCompleteV2(t, (*Catalog)(nil).Amend(filesOfTwoRegions()))
	canary = edited(t, canary, func(e Edit) error { return e.Promote("v2", "asia", true, false) })
	files := filesOfTwoRegions()
	delete(files.Files[0].Relays, "asia")
	backup := canary.Amend(files)
	files.Lost = []*Catalog{edited(t, backup, func(e Edit) error { e.ChooseForAll(partition.BaseModel); return nil })}
	if got := backup.Amend(files).Amend(filesOfTwoRegions()).Switches["asia"]; got.Live != "" || got.Next != BaseRelease {
		t.Errorf("asia has %+v", got)
	}
}

func TestALostSecondCompletionVoidsAReleaseUnlessItHasGoneLiveSince(t *testing.T) {
	backup := withCompleteV2(t, (*Catalog)(nil).Amend(filesOfTwoRegions()))
	files := filesOfTwoRegions()
	files.RescueOver = true
	files.Lost = []*Catalog{edited(t, backup, func(e Edit) error {
		return errors.Join(e.Complete("v2", pointAt(1<<50)), e.Promote("v2", "asia", true, false))
	})}
	if got := backup.Amend(files).Releases["v2"]; got.State != Loading || !files.Lost[0].HasCompletionsBeyond(backup) {
		t.Errorf("it has become %+v", got)
	}
	chosen := edited(t, backup, func(e Edit) error { return e.Promote("v2", "europe", true, false) })
	if got := chosen.Amend(files).Releases["v2"]; got.State != Complete {
		t.Errorf("though it is live, it has become %+v", got)
	}
}

func TestARegionThatIsRemovedBeforeItsSwitchGoesOnWithIt(t *testing.T) {
	c := withCompleteV2(t, (*Catalog)(nil).Amend(filesOfTwoRegions()))
	c = edited(t, c, func(e Edit) error {
		return errors.Join(e.Promote("v2", "europe", true, true), e.Promote("v2", "asia", false, true))
	})
	files := filesOfTwoRegions()
	delete(files.Files[0].Relays, "asia")
	c = c.Amend(files)
	if c.Switches["asia"].IsPending() || c.IsLive(BaseRelease) || c.Amend(files) != c {
		t.Errorf("while it is removed: %+v", c.Switches)
	}
	if got := c.Amend(filesOfTwoRegions()).Switches["asia"]; got.Live != BaseRelease || got.Next != "v2" || !got.IsPending() {
		t.Errorf("asia has %+v", got)
	}
	retired := edited(t, c, func(e Edit) error { return e.Retire(BaseRelease) })
	if got := retired.Amend(filesOfTwoRegions()).Switches["asia"]; got.Live != "" || !got.IsPending() {
		t.Errorf("once its release is retired, asia has %+v", got)
	}
}

func TestALostRollbackVoidsAWaitingRelease(t *testing.T) {
	backup := withCompleteV2(t, (*Catalog)(nil).Amend(filesOfTwoRegions()))
	files := filesOfTwoRegions()
	files.RescueOver = true
	files.Lost = []*Catalog{edited(t, backup, func(e Edit) error { finishRollback(e, "v2", 1<<50); return nil })}
	if got := backup.Amend(files).Releases["v2"]; got.State != Loading {
		t.Errorf("it has become %+v", got)
	}
}

func TestALostRollbackVoidsAWaitingFirstRelease(t *testing.T) {
	backup := edited(t, withCompleteV2(t, (*Catalog)(nil).Amend(filesOfTwoRegions())), func(e Edit) error {
		return errors.Join(e.Promote("v2", "europe", true, false), e.Promote("v2", "asia", true, false))
	})
	rolledBack := edited(t, backup, func(e Edit) error { finishRollback(e, BaseRelease, 1<<50); return nil })
	promoted := edited(t, rolledBack, func(e Edit) error { return e.Promote(BaseRelease, "asia", true, false) })
	c, files := backup, filesOfTwoRegions()
	files.RescueOver = true
	for _, lost := range []*Catalog{rolledBack, promoted} {
		files.Lost = []*Catalog{lost}
		if c = c.Amend(files); c.Releases[BaseRelease].State != Loading {
			t.Errorf("it has become %+v", c.Releases[BaseRelease])
		}
	}
}

func TestARollbackAfterTheRescueHidesNoLostCompletion(t *testing.T) {
	backup := withCompleteV2(t, (*Catalog)(nil).Amend(filesOfTwoRegions()))
	backup = edited(t, backup, func(e Edit) error { return e.Complete("v2", pointAt(1<<49)) })
	c := edited(t, backup, func(e Edit) error { finishRollback(e, "v2", 1<<60); return nil })
	files := filesOfTwoRegions()
	files.RescueOver = true
	for want, change := range map[ReleaseState]func(Edit) error{
		Loading:  func(e Edit) error { return e.Complete("v2", pointAt(1<<50)) },
		Complete: func(e Edit) error { return e.Promote("v2", "asia", true, false) },
	} {
		files.Lost = []*Catalog{edited(t, backup, change)}
		if got := c.Amend(files).Releases["v2"]; got.State != want {
			t.Errorf("it has become %+v, want state %d", got, want)
		}
	}
}

func TestASwitchBackWaitsForARollbackThatEndedWhileItsReleaseWasLiveEverywhere(t *testing.T) {
	c := edited(t, withCompleteV2(t, (*Catalog)(nil).Amend(filesOfTwoRegions())), func(e Edit) error {
		return errors.Join(e.Promote("v2", "europe", true, false), e.Promote("v2", "asia", true, false))
	})
	rolledBack := edited(t, c, func(e Edit) error { finishRollback(e, "v2", 1<<50); return nil })
	if v2 := rolledBack.Releases["v2"]; v2.ReadyAt(0, 1<<49) || !v2.HeldAt(0, 1<<49) || !v2.ReadyAt(0, 1<<50) {
		t.Errorf("it has become %+v", v2)
	}
}

func TestARollbackThatWasLostHalfWayHoldsASwitchBack(t *testing.T) {
	backup := withCompleteV2(t, (*Catalog)(nil).Amend(filesOfTwoRegions()))
	files := filesOfTwoRegions()
	lost := loads{backup, t}
	lost.begin(Load{Kind: Rollback}, "items@v2")
	files.Lost = []*Catalog{lost.Catalog}
	promote := func(e Edit) error { return e.Promote("v2", "asia", true, false) }
	if _, err := backup.Amend(files).Edit(0, promote); err == nil {
		t.Error("it was promoted")
	}
	if _, err := edited(t, backup.Amend(files), func(e Edit) error { finishRollback(e, "v2", 1<<60); return nil }).Edit(0, promote); err == nil {
		t.Error("a rollback after the rescue has made up for it")
	}
	edited(t, files.Lost[0], func(e Edit) error { finishRollback(e, "v2", 1<<50); return promote(e) })
}

func TestAReleaseThatWasMadeVoidIsNotCompletedAsItIs(t *testing.T) {
	c := edited(t, withCompleteV2(t, (*Catalog)(nil).Amend(filesOfTwoRegions())), voidV2)
	if _, err := c.Edit(0, func(e Edit) error { return e.Complete("v2", pointAt(1<<50)) }); err == nil {
		t.Error("it was completed with no new rows")
	}
}

func TestALostRollbackOfAReleaseThatHasSinceBeenLeftNeedsProof(t *testing.T) {
	promote := func(name string) func(Edit) error {
		return func(e Edit) error {
			return errors.Join(e.Promote(name, "europe", true, false), e.Promote(name, "asia", true, false))
		}
	}
	backup := edited(t, withCompleteV2(t, (*Catalog)(nil).Amend(filesOfTwoRegions())), promote("v2"))
	lost := edited(t, backup, func(e Edit) error { finishRollback(e, "v2", 1<<50); return nil })
	if !edited(t, lost, promote(BaseRelease)).HasCompletionsBeyond(backup) {
		t.Error("a rescue asks for no proof of the restored rows")
	}
}
