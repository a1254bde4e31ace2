package ledger

import (
	"testing"

	"github.com/larkfeed/freshet/internal/model/catalog"
	"github.com/larkfeed/freshet/internal/model/history"
	"github.com/larkfeed/freshet/knownbug"
)

// expectProvedBy restores a backup from before the load, and imports a salvage that had all changes up to a position.
func expectProvedBy(t *testing.T, salvaged history.Position, point catalog.Point) {
	restored := newForked(t)
	restored.mustApply(Closing(OverrideEntry(afterTheLoss, 7, 0)), nil)
	restored.importSalvage(Salvage{ID: 9, Position: salvaged}, salvaged.Highest)
	restored.expectProof(point, BySalvage)
}

func TestASalvageWithALoadsLastRowProvesItsReceipt(t *testing.T) {
	if knownbug.StillFails(t, "the proof of .* is 1, want 3") {
		return
	}
	lost := newForked(t)
	lost.mustApply(changeOfRow(noon, 3, 1))
	salvaged := lost.history.At(lost.version)
	expectProvedBy(t, salvaged, lost.takePointInOwnTerm())
}

func TestASalvageProvesALoadThoughThousandsCameJustBeforeIt(t *testing.T) {
	if knownbug.StillFails(t, "the proof of .* is 2, want 3") {
		return
	}
	lost := newForked(t)
	for range history.MaxTerms / 2 {
		lost.takePointInOwnTerm()
	}
	lost.mustApply(changeOfRow(noon, 3, 1))
	point := lost.takePoint(noon)
	if _, hasRoom := lost.ContinuingEntry(1); hasRoom {
		point = lost.takePointInOwnTerm()
	}
	expectProvedBy(t, lost.history.At(lost.version), point)
}
