package ledger

import (
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/knownbug"
)

// One region had the row's first lost change, and another its second.
func TestASecondSalvageIsJudgedAgainstTheFirst(t *testing.T) {
	if knownbug.StillFails(t, "the newer row of a second salvage is not taken") {
		return
	}
	f := newFixture(t)
	f.mustApply(TermEntry(3), nil)
	fork := f.mustApply(changeOfRow(noon, 1, 1))
	second := row.Row{Key: table.Key(1), Version: fork.Next(noon.Add(2 * time.Second)), Value: []byte{3, 0, 0, 0}}
	lost := f.history.At(second.Version)
	f.mustApply(OverrideEntry(noon.Add(time.Minute), 7, 0), nil)
	judgedAt := f.mustApply(OpenEntry(noon.Add(time.Minute), Stamp{}))
	first, err := changeOfRow(noon.Add(time.Minute), 1, 2)
	f.mustApply(AsRescue(first, judgedAt), err)
	if got, ok := f.View().Judge(table, []row.Row{second}, lost); !ok || got[0].Verdict != Lost {
		t.Errorf("the newer row of a second salvage is not taken: %v, %v", got, ok)
	}
}
