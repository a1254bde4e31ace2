package ledger

import (
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/model/history"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
)

// recordForgotten does for each partition what an origin node does.
func (o overridden) recordForgotten(from history.Position, upTo row.Version) {
	for i := range o.copies {
		f := Forgotten{Table: table, Partition: partition.ID(i * shape.Groups), UpTo: upTo, From: from, Settled: true}
		if needs, _ := o.View().NeedsInheritingTerm(f); needs {
			o.mustApply(InheritingTermEntry(uint64(o.version)), nil)
			o.mustApply(OpenEntry(anHourLater, Stamp{}))
		}
		if entry, _ := o.View().ForgottenEntry(f); entry != nil {
			o.mustApply(entry, nil)
		}
	}
}

// restoredAgain returns a group that began from the same backup, and has been offered a region's copy of o.
func (o overridden) restoredAgain(t *testing.T, id uint64) overridden {
	f := newFixture(t)
	f.mustApply(TermEntry(3), nil)
	f.mustApply(changeOfRow(noon, 1, 1))
	f.mustApply(changeOfRow(noon, 2, 1))
	f.mustApply(OverrideEntry(anHourLater.Add(time.Duration(id)*time.Minute), id, o.version.Era()), nil)
	next := overridden{f, o.lost}
	next.recordForgotten(o.history.At(o.version), o.history.Restamped)
	return next
}

// A newer copy of the first history has deleted rows 3 and 4, and forgotten that. An older one turns up after several restores.
func TestADeleteThatWasOnlyImportedOutlastsLaterRestores(t *testing.T) {
	o := newOverridden(t)
	o.recordForgotten(o.lost.History.At(o.lost.Highest+9), o.lost.Highest+9)
	o.expectVerdicts(Lost, Lost, Superseded, Superseded)
	for id := range uint64(3) {
		o = o.restoredAgain(t, 11+id)
		o.expectVerdicts(Lost, Lost, Doubtful, Doubtful)
	}
}

func TestRestoresWithNoForgottenDeletePutNoRowInDoubt(t *testing.T) {
	o := newOverridden(t)
	o.recordForgotten(o.lost, 0)
	for id := range uint64(3) {
		o = o.restoredAgain(t, 11+id)
		o.expectVerdicts(Lost, Lost, Lost, Lost)
	}
}

// The older copy parted from the others in an earlier term, which the record of the newer does not keep.
func TestACopyThatPartedBeforeTheForkIsNotInDoubtForAnOverrideAlone(t *testing.T) {
	f := newFixture(t)
	f.mustApply(TermEntry(3), nil)
	parted := f.mustApply(changeOfRow(noon, 1, 1))
	o := overridden{f, f.history.At(parted.Next(noon.Add(time.Minute)))}
	f.mustApply(TermEntry(5), nil)
	fork := f.mustApply(OpenEntry(noon, Stamp{}))
	second := f.history.Begin(history.Term{ID: 7, After: fork})
	second.Restamped = fork.NextEra(noon)
	o.override()
	o.recordForgotten(second.At(second.Restamped+9), second.Restamped)
	o.expectVerdicts(Lost, Lost, Lost, Lost)
}

// The group has row 3 from the older copy, and row 4 from a trainer. Then the second history's copy is offered, which lacks both.
func TestARowThatALostOriginMayHaveKnownToBeDeletedIsUnknownToItsSalvage(t *testing.T) {
	second := newOverridden(t)
	second.recordForgotten(second.lost.History.At(second.lost.Highest+9), second.lost.Highest+9)
	o := second.restoredAgain(t, 11)
	entry, err := changeOfRow(anHourLater, 3, 5)
	o.mustApply(AsRescue(entry, o.version), err)
	o.change(4, 5)
	absent := []row.Row{{Key: table.Key(3), Version: second.history.Restamped}, {Key: table.Key(4), Version: second.history.Restamped}}
	got, ok := o.View().Judge(table, absent, second.history.At(second.version))
	if !ok || got[0].OfAbsence().Verdict != Doubtful || got[1].OfAbsence().Verdict != Superseded {
		t.Errorf("got %+v, %v", got, ok)
	}
}
