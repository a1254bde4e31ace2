package ledger

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/model/catalog"
	"github.com/larkfeed/freshet/internal/model/history"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/publishing/entry"
)

func (f fixture) takePoint(wall time.Time) catalog.Point {
	version := f.mustApply(entry.EncodeOpen(wall, entry.Stamp{}))
	return catalog.NewPoint([]row.Version{version}, []uint64{f.TermOf(version)}, f.refusals.VersionTag(version))
}

// lostPoint was taken by the history that the group has lost.
func (f forked) lostPoint(n int) catalog.Point {
	version := f.lostAt(n)
	return catalog.NewPoint([]row.Version{version}, []uint64{f.salvageUpTo(n).Position.TermOf(version).ID})
}

func (f forked) expectProof(point catalog.Point, want Proof) {
	f.t.Helper()
	if f.reload(); f.Prove(table, point) != want {
		f.t.Errorf("the proof of %+v is %d, want %d", point, f.Prove(table, point), want)
	}
}

func (f forked) importSalvage(from Salvage, frontier row.Version) {
	f.mustApply(SalvagedEntry(afterTheLoss, from, table, frontier), nil)
}

func TestOnlyTheLogOrASalvageProvesACompletion(t *testing.T) {
	f := newForked(t)
	logged, lost := f.takePoint(noon), f.lostPoint(1)
	f.mustApply(TermEntry(TermID(8, true)), nil)
	f.mustApply(SalvageEntry(afterTheLoss, 11), nil) // its version is above the lost one
	for id := range uint64(2) {
		f.mustApply(Closing(OverrideEntry(afterTheLoss, 17+id, 0)), nil)
		f.expectProof(logged, ByLog)
		f.expectProof(lost, Unsalvaged)
	}
	f.importSalvage(f.salvageUpTo(1), f.lostAt(1)-1)
	f.expectProof(lost, PartlySalvaged)
	f.importSalvage(f.salvageUpTo(1), f.lostAt(1))
	f.expectProof(lost, BySalvage)
}

func TestALogProvesNoVersionThatItSkippedAtARestart(t *testing.T) {
	f := newForked(t)
	backedUp := f.takePoint(noon)
	f.mustApply(TermEntry(TermID(8, true)), nil)
	resumed := f.takePoint(afterTheLoss)
	f.mustApply(Closing(OverrideEntry(afterTheLoss, 7, 0)), nil)
	f.expectProof(backedUp, ByLog)
	f.expectProof(f.lostPoint(1), Unsalvaged)
	f.expectProof(resumed, ByLog)
}

func TestASalvageThatAResumedLogHasFedProvesNoLostCompletion(t *testing.T) {
	f := newForked(t)
	f.mustApply(TermEntry(TermID(8, true)), nil)
	resumed := f.mustApply(changeOfRow(afterTheLoss, 1, 2))
	fed := Salvage{ID: 9, Position: f.history.At(resumed)}
	f.mustApply(Closing(OverrideEntry(afterTheLoss, 7, 0)), nil)
	for i, from := range []Salvage{fed, f.salvageUpTo(2), fed} {
		f.importSalvage(from, from.Position.Highest)
		f.expectProof(f.lostPoint(1), []Proof{PartlySalvaged, BySalvage, BySalvage}[i])
	}
}

func TestASalvageOfAnotherRestoreProvesNoLostCompletion(t *testing.T) {
	f := newForked(t)
	third := f.history.Begin(history.Term{ID: TermID(8, true), After: f.fork})
	f.mustApply(Closing(OverrideEntry(afterTheLoss, 7, 0)), nil)
	f.importSalvage(Salvage{ID: 1, Position: third.At(f.lostAt(2))}, f.lostAt(2))
	f.expectProof(f.lostPoint(1), PartlySalvaged)
}

func TestALogProvesNoLostVersionThoughItsClockWasBehind(t *testing.T) {
	f := newForked(t)
	own := f.takePoint(noon)
	f.mustApply(TermEntry(TermID(8, true)), nil)
	f.mustApply(changeOfRow(noon.Add(time.Second), 1, 2))
	f.mustApply(changeOfRow(afterTheLoss, 1, 3))
	f.mustApply(Closing(OverrideEntry(afterTheLoss, 7, 0)), nil)
	f.expectProof(f.lostPoint(1), Unsalvaged)
	f.expectProof(own, ByLog)
}

func TestAMomentAfterARescueProvesWhatItsSalvageDid(t *testing.T) {
	f := newForked(t)
	f.mustApply(Closing(OverrideEntry(afterTheLoss, 7, 0)), nil)
	lost := f.lostPoint(1)
	lost.Salvaged = map[int]catalog.Moment{0: f.takePoint(afterTheLoss).MomentsOf(0)[0]}
	f.expectProof(lost, ByLog)
}

func TestOnlyAnOlderLogProvesACompletionThatNamesNoTerm(t *testing.T) {
	f := newForked(t)
	own := f.takePoint(noon).Versions
	older := fmt.Appendf([]byte{entry.KindCatalog}, `{"Tables":{"items@v2":%d},"Revision":1,"Lineage":[{"r":1,"h":1}],"Releases":{"v2":{"State":2,"Versions":[%d]}}}`,
		row.NewTable("items@v2", row.FP16, 2), own[0])
	f.mustApply(older, nil)
	f.mustApply(Closing(OverrideEntry(afterTheLoss, 7, 0)), nil)
	f.expectProof(catalog.NewPoint(own, nil), ByLog)
	f.expectProof(catalog.NewPoint([]row.Version{f.lostAt(1)}, nil), Unsalvaged)
}

func TestAGroupKnowsWhenATableWasWhole(t *testing.T) {
	f, load := newFixture(t), catalog.Load{Writer: "import"}
	items := row.NewTable("items", row.FP16, 2)
	minute := func(n int) time.Time { return noon.Add(time.Duration(n) * time.Minute) }
	for n := range 3 {
		point := f.takePoint(minute(n))
		next, err := cmp.Or(f.Catalog(), &catalog.Catalog{Tables: map[string]row.Table{"items": items}}).Edit(0, func(edit catalog.Edit) error {
			if n == 1 {
				edit.FinishLoad(load, map[string]catalog.Ending{"items": {}}, point)
				return nil
			}
			return edit.BeginLoad(load, []string{"items"}, func(string) bool { return true })
		})
		f.mustApply(CatalogEntry(next), err)
	}
	var image bytes.Buffer
	if err := cmp.Or(f.Freeze().Save(&image), f.Load(0, &image)); err != nil {
		t.Fatal(err)
	}
	for n, want := range []catalog.TableState{catalog.Plain, catalog.FirstLoad, catalog.Whole, catalog.Open} {
		if got := f.TableStateAt(items, minute(n)); got != want {
			t.Errorf("as minute %d began: got %d, want %d", n, got, want)
		}
	}
}

func TestTrainersHaveFinishedOnlyOnceEveryPartHas(t *testing.T) {
	f := newFixture(t)
	for i, c := range []struct {
		step TrainerStep
		want bool
	}{
		{TrainerStep{Writer: 5, Forget: ForgetAll}, false}, // it is killed
		{TrainerStep{Writer: 6, Finished: true}, false},
		{TrainerStep{Part: 0, Parts: 2}, false},
		{TrainerStep{Part: 0, Parts: 2, Finished: true}, false}, // before the other has begun
		{TrainerStep{Part: 1, Parts: 2}, false},
		{TrainerStep{Part: 1, Parts: 2, Finished: true}, true},
		{TrainerStep{Part: 1, Parts: 2, Forget: ForgetUnfinished}, false}, // one rank starts again
		{TrainerStep{Part: 1, Parts: 2, Finished: true}, true},
		{TrainerStep{Part: 1, Parts: 2, Forget: ForgetAll}, false},
		{TrainerStep{Part: 1, Parts: 2, Finished: true}, false},
		{TrainerStep{Part: 0, Parts: 2, Plan: 9}, false}, // the job starts again, and its parts have other rows
		{TrainerStep{Part: 0, Parts: 2, Plan: 9, Finished: true}, false},
		{TrainerStep{Part: 1, Parts: 2, Plan: 9, Finished: true}, true},
	} {
		c.step.Table = table
		f.mustApply(TrainersEntry([]TrainerStep{c.step}), nil)
		if got := f.TrainersHaveFinished(table, c.step.Parts); got != c.want {
			t.Errorf("after step %d: got %v", i, got)
		}
	}
}

func TestAnOlderLogSaysWhichImportsAreUnfinished(t *testing.T) {
	f := newFixture(t)
	for _, step := range []string{`{"Tables":[1,2],"Unserved":[1,2],"Versions":[5]}`, `{"Tables":[1],"Finished":true,"Versions":[6]}`} {
		f.mustApply(append([]byte{entry.KindImport}, step...), nil)
	}
	if got := f.OlderUnfinished(); !slices.Equal(got, []row.Table{2}) {
		t.Errorf("got %v", got)
	}
}

func TestAMemberThatLoadsAnImageAgreesOnTheTrainersOfADroppedTable(t *testing.T) {
	f := newFixture(t)
	items := row.NewTable("items", row.FP16, 2)
	opened, err := (&catalog.Catalog{Tables: map[string]row.Table{"items": items}}).Edit(0, func(edit catalog.Edit) error {
		return edit.BeginLoad(catalog.Load{Kind: catalog.Trainer}, []string{"items"}, func(string) bool { return true })
	})
	f.mustApply(TrainersEntry([]TrainerStep{{Table: items, Parts: 2}}), nil)
	f.mustApply(CatalogEntry(opened), err)
	dropped, err := opened.Edit(0, func(edit catalog.Edit) error { edit.ForgetTable("items"); return nil })
	f.mustApply(CatalogEntry(dropped), err)
	f.setChanges(f.changes.afterComparisonBegins(f.version))
	if loaded := f.restored(f.backUp()); loaded.changes.digest() != f.changes.digest() {
		t.Errorf("they differ: %#v and %#v", loaded.changes.Trainers, f.changes.Trainers)
	}
}
