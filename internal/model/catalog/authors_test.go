package catalog

import (
	"fmt"
	"testing"

	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/knownbug"
)

// after returns the catalog once an author has recorded so many more, from a time on its wall clock.
func after(t *testing.T, c *Catalog, author Author, wall uint64, catalogs int) *Catalog {
	t.Helper()
	for range catalogs {
		next, err := c.EditAs(author, wall, func(e Edit) error { e.Touch(); return nil })
		if err == nil {
			c, err = Decode(next.Encode())
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	return c
}

func TestALostCatalogIsNeverTakenForAnAncestorHoweverOldItIs(t *testing.T) {
	for name, first := range map[string]Author{"this version": 1, "an earlier version": 0} {
		t.Run("it was recorded by "+name, func(t *testing.T) {
			backup := after(t, withOnlyBase(t).Catalog, first, 0, 100)
			lost := after(t, backup, first, 0, 3)
			if first == 0 {
				backup.Authors, lost.Authors = nil, nil
			}
			restored := after(t, after(t, backup, 2, 1000, 100), 3, 0, 100)
			if !restored.Forks(lost) || lost.Merge(restored) != lost {
				t.Error("the region gives up the lost catalog unread")
			}
			if backup.Merge(restored) != restored {
				t.Error("a node that has the backup's catalog does not take the new one")
			}
			poll := filesOfTwoRegions()
			poll.Author, poll.Lost = 3, []*Catalog{lost}
			if merged := after(t, restored.Amend(poll), 4, 0, 100); lost.Merge(merged) != merged {
				t.Error("the region does not take a successor to both")
			}
		})
	}
}

// Two edits of one catalog race, and only the first is recorded.
func TestACatalogDoesNotIncludeAnotherOnlyBecauseTheyHaveOneAuthor(t *testing.T) {
	parent := after(t, withOnlyBase(t).Catalog, 1, 0, 100)
	if first, second := after(t, parent, 1, 1000, 1), after(t, parent, 1, 1001, 1); !first.Forks(second) {
		t.Error("the second would overwrite the first")
	}
}

func TestABackupFromAThousandLoadsAgoLeavesNoTableOpen(t *testing.T) {
	l := withOnlyBase(t)
	l.run(checkpoint, "items", Replaced)
	backup := l.Catalog
	for range 1000 {
		l.run(checkpoint, "items", Replaced)
	}
	poll := filesOfTwoRegions()
	poll.Author, poll.Lost = 2, []*Catalog{l.Catalog}
	if shared := l.lastShared([]*Catalog{backup}); shared != backup.Revision {
		t.Errorf("they share revision %d, want %d", shared, backup.Revision)
	}
	newest := row.Version(100 * (l.Revision - 1))
	l.Catalog = backup.Amend(poll)
	l.expect("items", Whole)
	if last := l.Point(l.ReceiptOf(l.Tables["items"]).Last); last.Versions[0] != newest {
		t.Errorf("`freshet reopen` would check %v, and not the last load's version %d", last, newest)
	}
}

func TestARemovedRelayIsNeverForgotten(t *testing.T) {
	o := newOrigin()
	o.Removed = map[string][]string{}
	for i := range 2000 {
		o.Removed["east"] = append(o.Removed["east"], fmt.Sprint("old", i))
	}
	o.bound *= 2
	if o.settle(); !o.IsRemoved("east", "old0") {
		t.Error("whoever has its disk would be fed")
	}
}

// older is after for an earlier version of Freshet.
func older(t *testing.T, c *Catalog, wall uint64, catalogs int) *Catalog {
	t.Helper()
	c = after(t, c, 0, wall, catalogs)
	c.Authors, c.Unauthored = nil, nil
	return c
}

func TestAForkThatWasKnownAtTheUpgradeIsNeverTakenForAnAncestor(t *testing.T) {
	backup := older(t, withOnlyBase(t).Catalog, 0, 100)
	lost, restored := older(t, backup, 0, 3), older(t, backup, 1000, 3)
	upgraded := after(t, restored, 1, 0, 100)
	if !upgraded.Forks(lost) {
		t.Error("the region gives up the lost catalog unread")
	}
	if shared := lost.lastShared([]*Catalog{upgraded}); shared != backup.Revision {
		t.Errorf("they share revision %d, want %d", shared, backup.Revision)
	}
	poll := filesOfTwoRegions()
	poll.Author, poll.Lost = 1, []*Catalog{lost}
	merged := after(t, upgraded.Amend(poll), 1, 0, 100)
	for i, ancestor := range []*Catalog{older(t, withOnlyBase(t).Catalog, 0, 1), backup, lost, restored} {
		if ancestor.Merge(merged) != merged {
			t.Errorf("a node that has ancestor %d does not take the new catalog", i)
		}
	}
}

func TestAForkThatWasForgottenBeforeTheUpgradeIsNotTakenForAnAncestor(t *testing.T) {
	if knownbug.StillFails(t, "gives up the lost catalog") {
		return
	}
	backup := older(t, withOnlyBase(t).Catalog, 0, 100)
	if upgraded := after(t, older(t, backup, 1000, 100), 1, 0, 1); !upgraded.Forks(older(t, backup, 0, 3)) {
		t.Error("the region gives up the lost catalog unread")
	}
}
