package catalog

import (
	"errors"
	"testing"

	"github.com/larkfeed/freshet/internal/model/partition"
)

func promoteV2(e Edit) error {
	return errors.Join(e.Promote("v2", "asia", true, false), e.Promote("v2", "europe", true, false))
}

// afterReopen has a region hand a lost catalog back once the rescue is over.
func afterReopen(restored, lost *Catalog) *Catalog {
	poll := filesOfTwoRegions()
	poll.RescueOver, poll.Lost = true, []*Catalog{lost}
	return restored.Amend(poll)
}

func TestALateRegionDoesNotRetireTheReleaseThatTheOriginHasGoneOnWith(t *testing.T) {
	backup := withOnlyBase(t).Catalog
	lost := edited(t, edited(t, withCompleteV2(t, backup), promoteV2), func(e Edit) error { return e.Retire(BaseRelease) })
	lostLater := edited(t, lost, func(e Edit) error { return e.Dropped(BaseRelease) })
	restored := withCompleteV2(t, backup) // a catalog records base only beside another release
	for _, late := range []*Catalog{lost, lostLater} {
		if restored = afterReopen(restored, late); restored.Releases[BaseRelease].State != Complete || !restored.Includes(late) {
			t.Fatalf("the releases are %+v", restored.Releases)
		}
	}
}

func TestALateRegionDoesNotRetireABaseThatHasNoRecord(t *testing.T) {
	backup := withOnlyBase(t).Catalog
	lost := edited(t, edited(t, withCompleteV2(t, backup), promoteV2), func(e Edit) error { return e.Retire(BaseRelease) })
	if restored := afterReopen(backup, lost); restored.Releases[BaseRelease].State != Complete {
		t.Errorf("the releases are %+v", restored.Releases)
	}
}

func TestALostPromotionIsNoneOfANamesake(t *testing.T) {
	backup := withOnlyBase(t).Catalog
	lost := edited(t, withCompleteV2(t, backup), promoteV2)
	restored := afterReopen(withCompleteV2(t, after(t, backup, 2, 1000, 1)), lost)
	if live := restored.SwitchOf(partition.BaseModel, "asia").Live; live != BaseRelease {
		t.Errorf("%s is live", live)
	}
}

// The first region's switch leaves the release live nowhere, and plain publishes have left no trace of it in the catalog.
func TestASecondLateRegionDoesNotRetireWhatTheFirstHasSwitchedFrom(t *testing.T) {
	backup := withOnlyBase(t).Catalog
	switched := edited(t, withCompleteV2(t, backup), promoteV2)
	retired := edited(t, switched, func(e Edit) error { return e.Retire(BaseRelease) })
	if restored := afterReopen(afterReopen(backup, switched), retired); restored.Releases[BaseRelease].State != Complete || !restored.Includes(retired) {
		t.Errorf("the releases are %+v", restored.Releases)
	}
}
