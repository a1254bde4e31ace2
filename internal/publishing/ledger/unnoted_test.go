package ledger

import (
	"testing"

	"github.com/larkfeed/freshet/knownbug"
)

// An import by an earlier version goes back to an export. It finds row 1 right, and publishes only row 2.
func TestAMergeDecidesNoRowThatAnEarlierVersionsImportMayHaveFoundRight(t *testing.T) {
	upgrades := map[string][]byte{"election": RegisteringTermEntry(TermID(16, true)), "override": OverrideEntry(afterTheLoss, 7, 0)}
	for name, upgrade := range upgrades {
		t.Run(name, func(t *testing.T) {
			f := newForked(t)
			f.mustApply(append(TermEntry(TermID(8, true)), keepsRegister|renewsAfterRestart), nil)
			f.mustApply(changeOfRow(afterTheLoss, 2, 2))
			f.mustApply(upgrade, nil)
			f.expectVerdicts(f.writtenAt(1, 1), f.salvageUpTo(1), Unproven, Unproven)
		})
	}
}

func TestAMergeGoesByTheNotesOnceTheGroupIsUpgraded(t *testing.T) {
	f := newForked(t)
	for id := range uint64(2) {
		f.mustApply(RegisteringTermEntry(TermID(8<<id, true)), nil)
		f.mustApply(changeOfRow(afterTheLoss, 2, 2))
		f.expectVerdicts(f.writtenAt(1, 1), f.salvageUpTo(1), Take, Take)
	}
}

// The program finds row 1 right, and publishes only row 2. Its log is that of the trainer in the test above.
func TestAMergeSparesARowThatAProgramFoundRightAndDidNotNote(t *testing.T) {
	if knownbug.StillFails(t, "row 1 is judged") {
		return
	}
	f := newForked(t)
	f.mustApply(RegisteringTermEntry(TermID(8, true)), nil)
	f.mustApply(changeOfRow(afterTheLoss, 2, 2))
	f.expectVerdicts(f.writtenAt(1, 1), f.salvageUpTo(1), Unproven, Unproven)
}
