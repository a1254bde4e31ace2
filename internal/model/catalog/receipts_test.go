package catalog

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
)

func pointAt(versions ...row.Version) Point {
	return NewPoint(versions, slices.Repeat([]uint64{7}, len(versions)))
}

func isEmpty(string) bool { return true }

// openTable begins a trainer's load. Unlike an import's beginning, that changes nothing when it is repeated.
func openTable(e Edit, table string) error {
	return e.BeginLoad(Load{Kind: Trainer}, []string{table}, isEmpty)
}

// finishRollback restores a release's one table to a moment at which that had no receipt.
func finishRollback(e Edit, release string, version row.Version) {
	e.FinishLoad(Load{Kind: Rollback}, map[string]Ending{NameIn(release, "items"): {Outcome: Unvouched}}, pointAt(version))
}

func voidV2(e Edit) error {
	e.RecordRescue(Rescue{Unservable: []string{"items@v2"}})
	return nil
}

// loads edits a catalog by whole steps of loads.
type loads struct {
	*Catalog
	t *testing.T
}

func withOnlyBase(t *testing.T) *loads { return &loads{(*Catalog)(nil).Amend(filesOfTwoRegions()), t} }

func (l *loads) edit(change func(Edit) error) {
	l.t.Helper()
	next, err := l.Edit(0, change)
	if err == nil {
		l.Catalog, err = Decode(next.Encode())
	}
	if err != nil {
		l.t.Fatal(err)
	}
}

func (l *loads) begin(load Load, table string) Load {
	l.t.Helper()
	l.edit(func(e Edit) error { return e.BeginLoad(load, []string{table}, isEmpty) })
	load.Began = l.Revision
	return load
}

func (l *loads) run(load Load, table string, outcome Outcome) {
	l.t.Helper()
	load = l.begin(load, table)
	l.edit(func(e Edit) error {
		e.FinishLoad(load, map[string]Ending{table: {Outcome: outcome}}, pointAt(row.Version(100*l.Revision)))
		return nil
	})
}

func (l *loads) expect(table string, want TableState) {
	l.t.Helper()
	if got := l.TableState(l.Tables[table]); got != want {
		l.t.Errorf("%s has state %d, want %d: %+v", table, got, want, l.Receipts)
	}
}

var checkpoint, patch = Load{Name: "checkpoint", Writer: "import", IDs: 1}, Load{Name: "patch", Writer: "import", IDs: 2}

func TestATableIsRefusedOnlyDuringItsFirstLoad(t *testing.T) {
	l := withOnlyBase(t)
	l.expect("items", Plain)
	l.begin(checkpoint, "items")
	l.expect("items", FirstLoad)
	l.run(checkpoint, "items", OnlyThese)
	l.expect("items", Whole)
	first, _ := l.Serving("items")
	l.begin(patch, "items")
	l.expect("items", Open)
	l.run(patch, "items", Added)
	if from, served := l.Serving("items"); from != first || first == 0 || !served || l.HasReleases() {
		t.Errorf("after a second import, the catalog is %+v", l.Catalog)
	}

	published := withOnlyBase(t)
	published.edit(func(e Edit) error { return e.BeginLoad(patch, []string{"items"}, func(string) bool { return false }) })
	published.expect("items", Open)
}

func TestWhatMakesUpForAnInterruptedImport(t *testing.T) {
	for name, c := range map[string]struct {
		next    Load
		outcome Outcome
		want    TableState
	}{
		"the same ids from another path": {Load{Name: "newer", Writer: "import", IDs: 1}, Added, Whole},
		"an export that is whole":        {patch, Replaced, Whole},
		"a trainer":                      {Load{Kind: Trainer}, Replaced, Whole},
		"other rows":                     {patch, Added, FirstLoad},
		"other rows, over all of its":    {patch, OnlyThese, Open},
		"another writer":                 {Load{Writer: "another", IDs: 1}, Added, FirstLoad},
		"an export from a first load":    {checkpoint, Partial, FirstLoad},
		"an export from a later load":    {checkpoint, Mixed, Open},
	} {
		t.Run(name, func(t *testing.T) {
			l := withOnlyBase(t)
			l.begin(checkpoint, "items")
			l.run(c.next, "items", c.outcome)
			l.expect("items", c.want)
		})
	}
}

func TestALoadMakesUpForNoneThatBeganAfterIt(t *testing.T) {
	l := withOnlyBase(t)
	trainer := l.begin(Load{Kind: Trainer}, "items")
	l.begin(patch, "items")
	l.edit(func(e Edit) error {
		e.FinishLoad(trainer, map[string]Ending{"items": {Outcome: Replaced}}, pointAt(50))
		return nil
	})
	if imported := l.ReceiptOf(l.Tables["items"]).Imported; l.checkLoaded(BaseRelease) == nil || imported <= trainer.Began {
		t.Errorf("the import is forgotten: %+v", l.Receipts)
	}
}

func TestOnlyTheSameRowsMendALostImport(t *testing.T) {
	l := withOnlyBase(t)
	l.run(checkpoint, "items", OnlyThese)
	l.edit(func(e Edit) error { e.RecordRescue(Rescue{Unservable: []string{"items"}}); return nil })
	l.run(patch, "items", Added)
	l.expect("items", FirstLoad)
	l.run(checkpoint, "items", Added)
	l.expect("items", Whole)
}

func TestAnImportOfAnotherTableDoesNotMakeUpForAVoidRelease(t *testing.T) {
	l := withOnlyBase(t)
	l.edit(func(e Edit) error {
		shapes := map[string]Shape{"items": narrowItems["items"], "users": narrowItems["items"]}
		return errors.Join(e.Create(partition.BaseModel, "v2", shapes, 0), e.Complete("v2", pointAt(10)))
	})
	l.edit(voidV2)
	l.run(patch, "users@v2", Replaced)
	if l.checkLoaded("v2") == nil {
		t.Error("items still lacks rows, and nothing is on record")
	}
}

func TestARescueEndsNoTrainersLoad(t *testing.T) {
	l := withOnlyBase(t)
	l.run(checkpoint, "items", OnlyThese)
	l.begin(Load{Kind: Trainer}, "items")
	l.edit(func(e Edit) error { e.RecordRescue(Rescue{}); return nil })
	if l.expect("items", Open); l.HasLoad(Trainer, l.Tables["items"]) {
		t.Error("the ranks that had finished would still count")
	}
}

func TestALateRegionDoesNotServeABaseWhoseFirstImportWasLost(t *testing.T) {
	backup, lost := withOnlyBase(t), withOnlyBase(t)
	lost.run(checkpoint, "items", OnlyThese)
	files := filesOfTwoRegions()
	files.RescueOver, files.Lost = true, []*Catalog{lost.Catalog}
	(&loads{backup.Amend(files), t}).expect("items", FirstLoad)

	files.Held = []row.Table{backup.Tables["items"]} // a trainer has published to it since
	(&loads{backup.Amend(files), t}).expect("items", Plain)
}

func TestATableThatTwoHistoriesHaveLoadedIsOpen(t *testing.T) {
	resumed, lost := withOnlyBase(t), withOnlyBase(t)
	lost.run(checkpoint, "items", OnlyThese)
	resumed.run(patch, "items", OnlyThese)
	files := filesOfTwoRegions()
	files.Lost = []*Catalog{lost.Catalog}
	(&loads{resumed.Amend(files), t}).expect("items", Open)
}

func TestTablesThatAreLoadedOneByOneKeepTheCatalogSmall(t *testing.T) {
	files := filesOfTwoRegions()
	for i := range 100 {
		name := fmt.Sprint("table", i)
		files.Files[0].Tables[name] = row.NewTable(name, row.FP16, 4)
	}
	l := &loads{(*Catalog)(nil).Amend(files), t}
	l.run(checkpoint, "items", OnlyThese)
	served, _ := l.Serving("items")
	l.Revision += 1000
	for i := range 100 {
		l.run(patch, fmt.Sprint("table", i), OnlyThese)
	}
	l.Revision += uint64(2*l.Bound.Microseconds()) / 100 // every host that may answer has passed them all
	l.run(patch, "table0", OnlyThese)
	if now, _ := l.Serving("items"); len(l.Receipts.Points[:len(l.Receipts.Points)-1]) > 64 || now != served {
		t.Errorf("there are %d points, and hosts wait for %v in place of %v", len(l.Receipts.Points), now, served)
	}
	for table, receipt := range l.Receipts.Tables {
		if point := l.Point(receipt.Last); point.Revision < receipt.Revision {
			t.Errorf("%v is proved by a point from before its rows: %+v", table, point)
		}
	}
}

func TestAnOlderCatalogKeepsItsCompletionsAndItsImports(t *testing.T) {
	older := fmt.Sprintf(`{"Tables":{"items":%d,"items@v2":%d,"items@v3":%d},"Revision":9,"Bound":0,"Relays":{},"Releases":{"base":{"State":2},
		"v2":{"State":2,"Versions":[10],"Latest":[20],"Written":[30],"Changed":8,"Loads":{"/a (ids 00000001, writer import)":["items"]}},
		"v3":{"State":1,"Loads":{"lost in a restore":[]}}}}`,
		row.NewTable("items", row.FP16, 4), row.NewTable("items@v2", row.FP16, 4), row.NewTable("items@v3", row.FP16, 4))
	c, err := Decode([]byte(older))
	if err != nil {
		t.Fatal(err)
	}
	receipt := c.ReceiptOf(c.Tables["items@v2"])
	if !c.WasConverted() || c.Point(receipt.Needed).Versions[0] != 20 || c.Point(receipt.Last).Versions[0] != 30 || c.Releases["v2"].ReadyAt(0, 29) {
		t.Errorf("it has become %+v", c)
	}
	if err := c.checkLoaded("v3"); !strings.Contains(fmt.Sprint(err), "restored") {
		t.Errorf("of v3: %v", err)
	}
	l := &loads{c, t}
	l.expect("items@v2", Open)
	l.run(checkpoint, "items@v2", Added)
	l.expect("items@v2", Whole)

	l.expect("items", Plain)
	upgrade := Poll{Nodes: 1, AllAnswered: true, RescueOver: true, Held: []row.Table{c.Tables["items"]}}
	(&loads{l.Amend(upgrade), t}).expect("items", Whole)
	upgrade.OlderUnfinished = upgrade.Held
	(&loads{l.Amend(upgrade), t}).expect("items", Open)
}

func TestAnImportEndsAKilledTrainersLoadThoughAnotherTableIsOpenedMeanwhile(t *testing.T) {
	files := filesOfTwoRegions()
	files.Files[0].Tables["users"] = row.NewTable("users", row.FP16, 4)
	l := &loads{(*Catalog)(nil).Amend(files), t}
	l.begin(Load{Kind: Trainer}, "items")
	importing := l.begin(checkpoint, "items")
	l.begin(Load{Kind: Trainer}, "users")
	l.edit(func(e Edit) error {
		e.FinishLoad(importing, map[string]Ending{"items": {Outcome: Replaced}}, pointAt(50))
		return nil
	})
	l.expect("items", Whole)
	l.expect("users", FirstLoad)
}

// `freshet redelete` will empty the table again.
func TestARescueBringsBackNoReceiptOfADroppedTable(t *testing.T) {
	backup := withOnlyBase(t)
	backup.run(checkpoint, "items", OnlyThese)
	lost := &loads{backup.Catalog, t}
	lost.edit(func(e Edit) error { e.ForgetTable("items"); return nil })
	files := filesOfTwoRegions()
	files.Lost = []*Catalog{lost.Catalog}
	(&loads{backup.Amend(files), t}).expect("items", Plain)

	backup.run(patch, "items", OnlyThese) // the origin's own history has filled it since
	(&loads{backup.Amend(files), t}).expect("items", Whole)
}
