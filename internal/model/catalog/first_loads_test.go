package catalog

import (
	"fmt"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/model/row"
)

func hasRows(string) bool { return false }

// convertedWithAnEmptyTable has the receipt that the upgrade to 4783cbfe gave to each table of a release.
func convertedWithAnEmptyTable(t *testing.T) *loads {
	c, err := Decode(fmt.Appendf(nil, `{"Tables":{"items":%d},"Revision":9,"Relays":{},"Releases":{"base":{"State":2,"Written":[30],"Changed":8}}}`,
		row.NewTable("items", row.FP16, 128)))
	if err != nil {
		t.Fatal(err)
	}
	c.Receipts.Upgraded = true
	return &loads{c, t}
}

func TestAnEmptyTableIsRefusedInItsFirstLoadWhateverIsOnRecord(t *testing.T) {
	opened := func(load Load) func(*testing.T) *loads {
		return func(t *testing.T) *loads {
			l := withOnlyBase(t)
			l.edit(func(e Edit) error { return e.BeginLoad(load, []string{"items"}, hasRows) })
			return l
		}
	}
	for name, prepare := range map[string]func(*testing.T) *loads{
		"the upgrade's receipt": convertedWithAnEmptyTable,
		"a rollback":            opened(Load{Kind: Rollback}),
		"a trainer":             opened(Load{Kind: Trainer}),
		"a completion": func(t *testing.T) *loads {
			l := withOnlyBase(t)
			l.edit(func(e Edit) error { return e.Complete(BaseRelease, pointAt(10)) })
			return l
		},
	} {
		for _, load := range []Load{checkpoint, {Kind: Trainer}} {
			t.Run(fmt.Sprint(name, " and a load of kind ", load.Kind), func(t *testing.T) {
				l := prepare(t)
				l.begin(load, "items")
				l.expect("items", FirstLoad)
				l.run(load, "items", Replaced)
				l.expect("items", Whole)
				if receipt := l.ReceiptOf(l.Tables["items"]); receipt.First == 0 || receipt.Since != receipt.First {
					t.Errorf("hosts wait for no rows, or a rollback would delete them unasked: %+v", receipt)
				}
			})
		}
	}
}

func TestOnlyAnEmptyTableLosesTheUpgradesReceipt(t *testing.T) {
	for want, isHeld := range map[TableState]bool{Plain: false, Whole: true} {
		l, poll := convertedWithAnEmptyTable(t), Poll{Nodes: 1, AllAnswered: true, RescueOver: true}
		if isHeld {
			poll.Held = []row.Table{l.Tables["items"]}
		}
		l.Catalog = l.Amend(poll)
		l.expect("items", want)
		poll.Held = nil // as in a poll that does not ask
		if l.Amend(poll) != l.Catalog {
			t.Error("the tables are checked again")
		}
	}
}

func TestALateRegionDoesNotServeAnUpgradedTableThatTheBackupLacks(t *testing.T) {
	backup := withOnlyBase(t)
	lost := &loads{backup.Catalog, t}
	lost.edit(func(e Edit) error {
		e.draft.Receipts.put(lost.Tables["items"], Receipt{Served: true, Issued: true})
		return nil
	})
	poll := filesOfTwoRegions()
	poll.RescueOver, poll.Lost = true, []*Catalog{lost.Catalog}
	(&loads{backup.Amend(poll), t}).expect("items", FirstLoad)
}

func withManyTables(t *testing.T, count int) *loads {
	files := filesOfTwoRegions()
	for i := range count {
		name := fmt.Sprint("table", i)
		files.Files[0].Tables[name] = row.NewTable(name, row.FP16, 4)
	}
	return &loads{(*Catalog)(nil).Amend(files), t}
}

func TestALaterLoadGivesAHostNothingMoreToWaitFor(t *testing.T) {
	l, waitsFor := withManyTables(t, 80), map[string]PointID{}
	for i := range 80 {
		name := fmt.Sprint("table", i)
		l.run(patch, name, OnlyThese)
		waitsFor[name], _ = l.Serving(name)
	}
	for name, before := range waitsFor {
		if now, _ := l.Serving(name); now != before {
			t.Errorf("hosts have served %s, and now wait for the rows of a later load", name)
		}
	}
}

func TestPointsAreBoundedThoughNoneIsOld(t *testing.T) {
	r := Receipts{}
	for i := range 2 * mostPoints {
		r.Points = append(r.Points, pointAt(row.Version(i+1)))
		r.put(row.Table(i), Receipt{First: r.Points[i].ID})
	}
	newest := r.Tables[2*mostPoints-2].First
	if r.mergePoints(time.Minute); len(r.Points) != mostPoints || r.Tables[2*mostPoints-2].First != newest {
		t.Errorf("%d points are left, or a new one has given way", len(r.Points))
	}
}

func TestAPointWithNoTermOfItsOwnIsProvedByTheNextThatHasOne(t *testing.T) {
	l := withManyTables(t, 1)
	rationed, own := NewPoint([]row.Version{10}, []uint64{7}, 1), NewPoint([]row.Version{20}, []uint64{9}, 2)
	own.OwnTerms = true
	for i, point := range []Point{rationed, own} {
		name := []string{"items", "table0"}[i]
		load := l.begin(checkpoint, name)
		l.edit(func(e Edit) error {
			e.FinishLoad(load, map[string]Ending{name: {Outcome: Replaced}}, point)
			return nil
		})
	}
	if moments := l.Point(rationed.ID).MomentsOf(0); len(moments) != 2 || moments[1] != own.MomentsOf(0)[0] {
		t.Errorf("no salvage can prove any of %+v", moments)
	}
}

// The load that ends during a rescue follows none of the rows that the restore has lost.
func TestAPointOfALaterEraProvesNoEarlierOne(t *testing.T) {
	lost := NewPoint([]row.Version{10, 10}, []uint64{7, 7}, 1, 1)
	later := NewPoint([]row.Version{20, row.Version(20).NextEra(time.Unix(0, 0))}, []uint64{9, 9}, 2, 2)
	later.OwnTerms = true
	r := Receipts{Points: []Point{lost}}
	r.lendTerms(later)
	if kept, overridden := r.Points[0].MomentsOf(0), r.Points[0].MomentsOf(1); len(kept) != 2 || len(overridden) != 1 {
		t.Errorf("the group that has kept its log has the proofs %+v, and the overridden one %+v", kept, overridden)
	}
}
