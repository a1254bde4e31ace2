package ledger

import (
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/model/catalog"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/publishing/entry"
)

// The machines are rolled back while they run, and go on in their term. One region has only followed that second future.
func TestASalvageOfATermsOtherFutureProvesNoLostReceipt(t *testing.T) {
	f := newForked(t)
	lost := catalog.NewPoint([]row.Version{f.lostAt(1)}, []uint64{f.TermOf(f.fork)})
	second := f.mustApply(changeOfRow(afterTheLoss, 1, 2))
	fed := Salvage{ID: 9, Position: f.history.At(second)}
	f.mustApply(Closing(Renaming(OverrideEntry(afterTheLoss, 7, 0), f.TermOf(second))), nil)
	if f.importSalvage(fed, second); f.Prove(table, lost) >= BySalvage {
		t.Error("the salvage proves a load that it never had")
	}
}

// rolledBack returns a group whose running machines were rolled back into a load, and the point at which that load had ended.
// The group has issued the point's very version again, in the same term.
func rolledBack(t *testing.T) (forked, catalog.Point) {
	f, first := newForked(t), newForked(t)
	first.mustApply(changeOfRow(noon, 3, 1))
	lost := first.takePoint(noon)
	f.mustApply(changeOfRow(noon, 4, 1))
	if again := f.takePoint(noon); again.Versions[0] != lost.Versions[0] || again.Terms[0] != lost.Terms[0] {
		t.Fatalf("the two futures have the points %+v and %+v", lost, again)
	}
	return f, lost
}

// The lost future went on to an election, so its loss shows by that later term, and the override renames none.
func TestAForkThatNoOverrideHasNamedProvesNoLostReceipt(t *testing.T) {
	f, lost := rolledBack(t)
	fed := Salvage{ID: 9, Position: f.history.At(f.version)}
	f.mustApply(Closing(OverrideEntry(afterTheLoss, 7, 0)), nil)
	f.expectProof(lost, Unsalvaged)
	f.importSalvage(fed, fed.Position.Highest)
	f.expectProof(lost, InDoubt)
}

func TestTheLogProvesItsOwnReceiptOfAForkedTermLongAfterwards(t *testing.T) {
	f, load := newForked(t), catalog.Load{Writer: "import"}
	point := f.takePoint(noon)
	withReceipt, err := (&catalog.Catalog{Tables: map[string]row.Table{"items": row.NewTable("items", row.FP16, 2)}}).Edit(0, func(edit catalog.Edit) error {
		err := edit.BeginLoad(load, []string{"items"}, func(string) bool { return true })
		edit.FinishLoad(load, map[string]catalog.Ending{"items": {}}, point)
		return err
	})
	f.mustApply(CatalogEntry(withReceipt), err)
	for i := 0; f.refusals.VersionTag(point.Versions[0]) != 0; i++ {
		f.mustApply(entry.EncodeOpen(noon.Add(time.Duration(i)*time.Millisecond), entry.Stamp{}))
	}
	f.mustApply(Closing(Renaming(OverrideEntry(afterTheLoss, 7, 0), point.Terms[0])), nil)
	f.expectProof(point, ByLog)
}

// The second future is lost too, to a backup from before the two parted. So the group never sees that the term has forked.
func TestASalvageProvesNoLostReceiptThoughTheLogHasNeitherFuture(t *testing.T) {
	second, lost := rolledBack(t)
	f := newForked(t)
	f.mustApply(Closing(OverrideEntry(afterTheLoss, 7, 0)), nil)
	if f.importSalvage(Salvage{ID: 9, Position: second.history.At(second.version)}, second.version); f.Prove(table, lost) >= BySalvage {
		t.Error("the salvage proves a load that it never had")
	}
}

// takePointInOwnTerm does as the origin does. Every future draws the same random number.
func (f forked) takePointInOwnTerm() catalog.Point {
	continuing, hasRoom := f.ContinuingEntry(0x1234_5678_9abc_def0)
	f.mustApply(continuing, nil)
	point := f.takePoint(noon)
	point.OwnTerms = hasRoom
	return point
}

// Both futures end a load at one version. The log has neither, and only the salvage of the receipt's own future proves it.
func TestAPointsOwnTermTellsWhichFutureASalvageHas(t *testing.T) {
	first, second, restored := newForked(t), newForked(t), newForked(t)
	first.mustApply(changeOfRow(noon, 3, 1))
	second.mustApply(changeOfRow(noon, 4, 1))
	lost := first.takePointInOwnTerm()
	if again := second.takePointInOwnTerm(); again.Versions[0] != lost.Versions[0] {
		t.Fatalf("the two futures have the points %+v and %+v", lost, again)
	}
	restored.mustApply(Closing(OverrideEntry(afterTheLoss, 7, 0)), nil)
	restored.importSalvage(Salvage{ID: 9, Position: second.history.At(second.version)}, second.version)
	restored.expectProof(lost, PartlySalvaged)
	restored.importSalvage(Salvage{ID: 10, Position: first.history.At(first.version)}, first.version)
	restored.expectProof(lost, BySalvage)
}

func TestAPointKeepsTheTermThatShowsARestart(t *testing.T) {
	f := newForked(t)
	f.mustApply(TermEntry(TermID(8, true)), nil)
	if point := f.takePointInOwnTerm(); point.Terms[0] != TermID(8, true) {
		t.Errorf("the point is %+v", point)
	}
}
