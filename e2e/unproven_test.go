package e2e

import (
	"slices"
	"strings"
	"testing"
)

// An import finds the rows of a first salvage right, and so gives them no version. Then a copy turns up that had got further.
func TestASalvageReplacesNoRowThatAnImportFoundRight(t *testing.T) {
	c := start(t, smallest())
	trainer, ids, export := newTrainer(c.publisher("trainer")), hundredUsers(0), t.TempDir()
	c.publishUsers(trainer, 1, ids, nil)
	backups := c.backUpOrigin()
	c.publishUsers(trainer, 2, ids[:50], nil)
	c.mustCommand("export", export)
	imported, older := trainer.model(), c.salvageEuropeOnceEqual(trainer)
	c.publishUsers(trainer, 3, slices.Concat(ids[:40], ids[50:80], hundredUsers(1000)), ids[90:])
	newer := c.salvageEuropeOnceEqual(trainer)
	c.restoreAndOverride(backups)
	c.mustCommand("import", older)
	c.mustCommand("reopen")
	c.awaitCommand("import", export)

	for _, choice := range []string{"rebase", "merge"} {
		for _, command := range []string{"import", "redelete"} {
			output, err := c.command(command, newer, "--doubtful", choice)
			if err == nil || !strings.Contains(output, "--unproven keep") {
				t.Errorf("%s --doubtful %s did not ask: %v: %s", command, choice, err, output)
			}
			c.checkSameValues(imported)
			c.mustCommand(command, newer, "--doubtful", choice, "--unproven", "keep")
			c.checkSameValues(imported)
		}
	}

	// A trainer's rows have versions of their own, so they stand even if the operator takes the others.
	trainer.publisher = c.publisher("restarted")
	c.publishUsers(trainer, 4, ids[:10], ids[50:60])
	c.mustCommand("import", newer, "--doubtful", "rebase", "--unproven", "take")
	c.mustCommand("redelete", newer, "--doubtful", "rebase", "--unproven", "take")
	c.checkSameValues(trainer.model())
}

func (c cluster) checkSameValues(wanted model) {
	c.t.Helper()
	got := c.model()
	for name, state := range wanted {
		if !slices.Equal(got[name].value, state.value) {
			c.t.Fatalf("%v is %x, and should be %x", name, got[name].value, state.value)
		}
	}
	if len(got) != len(wanted) {
		c.t.Fatalf("the origin has %d rows, and should have %d", len(got), len(wanted))
	}
}
