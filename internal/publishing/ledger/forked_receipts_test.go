package ledger

import (
	"testing"

	"github.com/larkfeed/freshet/internal/model/catalog"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/knownbug"
)

// The machines are rolled back while they run, and go on in their term. One region has only followed that second future.
func TestASalvageOfATermsOtherFutureProvesNoLostReceipt(t *testing.T) {
	if knownbug.StillFails(t, "proves a load that it never had") {
		return
	}
	f := newForked(t)
	lost := catalog.NewPoint([]row.Version{f.lostAt(1)}, []uint64{f.TermOf(f.fork)})
	second := f.mustApply(changeOfRow(afterTheLoss, 1, 2))
	fed := Salvage{ID: 9, Position: f.history.At(second)}
	f.mustApply(Closing(Renaming(OverrideEntry(afterTheLoss, 7, 0), f.TermOf(second))), nil)
	if f.importSalvage(fed, second); f.Prove(table, lost) >= BySalvage {
		t.Error("the salvage proves a load that it never had")
	}
}
