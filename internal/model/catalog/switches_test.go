package catalog

import (
	"errors"
	"reflect"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
)

// withAsiaPutBack removes asia, promotes v2 in all regions, makes a further change, and puts asia back.
func withAsiaPutBack(t *testing.T, meanwhile func(Edit) error) *Catalog {
	files := filesOfTwoRegions()
	delete(files.Files[0].Relays, "asia")
	c := edited(t, withCompleteV2(t, (*Catalog)(nil).Amend(filesOfTwoRegions())).Amend(files), func(e Edit) error {
		e.ChooseForAll(partition.BaseModel)
		return e.Promote("v2", "europe", true, false)
	})
	return edited(t, c, meanwhile).Amend(filesOfTwoRegions())
}

// onceAllHaveArrived makes the switches that are due if every region has all that the origin has.
func onceAllHaveArrived(t *testing.T, c *Catalog) *Catalog {
	if !c.AwaitsRegion() {
		t.Fatalf("no switch is awaited: %+v", c.Switches)
	}
	return edited(t, c, func(e Edit) error { e.SwitchWhereReady(func(string, string) bool { return true }); return nil })
}

func checkAsia(t *testing.T, c *Catalog, live, next string) {
	t.Helper()
	if got := c.Switches["asia"]; got.Live != live || got.Next != next {
		t.Errorf("asia has %+v, want %q live and %q next", got, live, next)
	}
}

func TestARegionThatIsPutBackWaitsForNoImportAndNoLoadingRelease(t *testing.T) {
	c := withAsiaPutBack(t, func(e Edit) error {
		return errors.Join(openTable(e, "items@v2"), e.Create(partition.BaseModel, "v3", narrowItems, 0))
	})
	checkAsia(t, onceAllHaveArrived(t, c), "v2", "")
	c = edited(t, c, func(e Edit) error { return e.Promote("v3", "asia", false, true) })
	checkAsia(t, onceAllHaveArrived(t, c), "v2", "v3")
}

func TestARegionThatIsPutBackWaitsForNoImportOfTheNextRelease(t *testing.T) {
	c := withAsiaPutBack(t, func(e Edit) error { return openTable(e, "items") })
	c = edited(t, c, func(e Edit) error { return e.Promote("base", "asia", false, true) })
	checkAsia(t, onceAllHaveArrived(t, c), "v2", "base")
}

func TestARegionThatIsPutBackBesideAPendingSwitchWaitsForItsRows(t *testing.T) {
	c := withAsiaPutBack(t, func(e Edit) error {
		return errors.Join(e.Create(partition.BaseModel, "v3", narrowItems, 0), e.Promote("v3", "europe", false, true))
	})
	checkAsia(t, c, "", "v3")
	if unready, _ := c.Edit(0, func(e Edit) error { e.SwitchWhereReady(func(string, string) bool { return false }); return nil }); unready != c {
		t.Errorf("asia has switched before it is ready: %+v", unready.Switches)
	}
	c = onceAllHaveArrived(t, c)
	checkAsia(t, c, "v2", "v3")
	c = edited(t, c, func(e Edit) error { return e.Complete("v3", pointAt(1<<50)) })
	checkAsia(t, onceAllHaveArrived(t, c), "v3", "")
}

func TestARegionWithNoReleaseTakesNoneThatTheOthersHaveLeft(t *testing.T) {
	c := withAsiaPutBack(t, func(e Edit) error { return e.Create(partition.BaseModel, "v3", narrowItems, 0) })
	c = edited(t, c, func(e Edit) error {
		return errors.Join(e.Promote("v3", "asia", false, true), e.Promote("base", "europe", true, false))
	})
	checkAsia(t, onceAllHaveArrived(t, c), "base", "v3")
}

func TestWhatAHostMustHaveToAnswerFromAReleaseThatWasFilledTwice(t *testing.T) {
	second := []row.Version{1 << 50, 1 << 50}
	early := withCompleteV2(t, (*Catalog)(nil).Amend(filesOfTwoRegions()))
	refilled := edited(t, early, func(e Edit) error { return e.Complete("v2", pointAt(second...)) })
	switched := edited(t, refilled, func(e Edit) error { return e.Promote("v2", "asia", true, false) })
	importedInto := edited(t, switched, func(e Edit) error { return e.Complete("v2", pointAt(1<<51)) })
	for name, c := range map[string]struct {
		host   *Catalog
		caller uint64
		want   Demand
	}{
		"it has missed all, and the caller does not say": {early, 0, Demand{RecentWord: true}},
		"it has missed what the caller knows":            {early, switched.Revision, Demand{RecentWord: true}},
		"it has missed only the switch":                  {refilled, switched.Revision, Demand{Versions: second, RecentWord: true}},
		"the caller tries a canary":                      {refilled, refilled.Revision, Demand{}},
		"it knows of the switch":                         {switched, 0, Demand{Versions: second}},
		"rows are published after the switch":            {importedInto, 0, Demand{Versions: second}},
	} {
		if got := c.host.DemandOn("asia", "v2", c.caller); !reflect.DeepEqual(got, c.want) {
			t.Errorf("%s: got %+v, want %+v", name, got, c.want)
		}
	}
}

func TestAReleaseSettlesAnewAfterEachLaterFilling(t *testing.T) {
	var s Settling
	c := withCompleteV2(t, (*Catalog)(nil).Amend(filesOfTwoRegions()))
	if len(s.Unobserved(c)) > 0 || !s.HasSettled(0, c, "v2") {
		t.Error("a release that was filled once must wait")
	}
	for i, now := range []time.Duration{time.Hour, 2 * time.Hour} {
		c = edited(t, c, func(e Edit) error { return e.Complete("v2", pointAt(1<<(50+i))) })
		if len(s.Unobserved(c)) != 1 || s.HasSettled(now, c, "v2") {
			t.Errorf("filling %d has settled before every group has logged it", i)
		}
		s.Observe(now, c, "v2")
		if len(s.Unobserved(c)) > 0 || s.HasSettled(now+RecentWord, c, "v2") || !s.HasSettled(now+SettlingTime, c, "v2") {
			t.Errorf("filling %d does not settle after %v", i, SettlingTime)
		}
	}
}

func TestAHostThatHasMissedARollbackOrAnImportServesNoPartAfterTheSwitch(t *testing.T) {
	for _, kind := range []LoadKind{Rollback, Import} {
		load := Load{Kind: kind}
		c, err := withCompleteV2(t, (*Catalog)(nil).Amend(filesOfTwoRegions())).Edit(0, func(e Edit) error {
			err := e.BeginLoad(load, []string{"items@v2"}, func(string) bool { return false })
			e.FinishLoad(load, map[string]Ending{"items@v2": {Outcome: Unvouched}}, pointAt(1<<50, 1<<50))
			return err
		})
		if err != nil {
			t.Fatal(err)
		}
		if new(Settling).HasSettled(time.Hour, c, "v2") {
			t.Errorf("after a load of kind %v, a switch need not wait for the hosts to hear of it", kind)
		}
		switched := edited(t, c, func(e Edit) error { return e.Promote("v2", "asia", true, false) })
		if got := switched.DemandOn("asia", "v2", 0); !reflect.DeepEqual(got.Versions, []row.Version{1 << 50, 1 << 50}) {
			t.Errorf("after a load of kind %v, a host must have %+v", kind, got)
		}
	}
}
