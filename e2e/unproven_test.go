package e2e

import (
	"fmt"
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

// The backup is from before the bad training, so the rollback finds every row right, and writes none.
func TestASalvageAsksAfterARollbackThatChangedNoRow(t *testing.T) {
	c := startWithHistory(t, smallest())
	trainer, ids := newTrainer(c.publisher("trainer")), hundredUsers(0)
	c.publishUsers(trainer, 1, ids, nil)
	good, point := trainer.model(), c.awaitRestorePoint()
	backups := c.backUpOrigin()
	c.publishUsers(trainer, 2, ids, nil)
	bad := c.salvageEuropeOnceEqual(trainer)
	c.restartOn(backups, c.Processes()...)
	c.resume()
	c.mustCommand("rollback", "--to", point)
	c.mustCommand("rollback", "--resume-writers")

	c.checkCommandRefused("--doubtful", "import", bad)
	c.checkCommandRefused("--unproven keep", "import", bad, "--doubtful", "merge")
	c.checkSameValues(good)
}

// A trainer deletes half of the rows after a rescue. The salvage comes only when their tombstones are gone.
func TestASalvageAsksOfTheRowsThatTheOriginLacksOnceItHasDroppedTombstones(t *testing.T) {
	plan := smallest()
	plan.Binary = plainBinary
	plan.Settings = "cluster: e2e\npartitions: 1\ngroups: 1\nstaleness: {target: 8s, bound: 18s}\ntables:\n  - {name: users, format: fp32, dimension: 4}"
	c := start(t, plan)
	trainer, ids, added := newTrainer(c.publisher("trainer")), hundredUsers(0), hundredUsers(1000)
	c.publishUsers(trainer, 1, ids, nil)
	backups := c.backUpOrigin()
	c.publishUsers(trainer, 2, slices.Concat(ids, added), nil)
	salvage := c.salvageEuropeOnceEqual(trainer)
	c.restartOn(backups, c.Origins...)
	c.awaitStatus(`holds publishes that the origin has lost`)
	c.overrideOnceRegionsAreSafe()
	trainer.publisher = c.publisher("restarted")
	c.publishUsers(trainer, 3, nil, ids[:50])
	for _, origin := range c.Origins {
		c.await(func() error {
			if c.metric(origin, "freshet_rows") != 50 || c.metric(origin, "freshet_tombstones") > 0 {
				return fmt.Errorf("%s has yet to drop the deleted rows and their tombstones", origin.Name)
			}
			return nil
		})
	}

	for _, choice := range []string{"merge", "rebase"} {
		output, err := c.command("import", salvage, "--doubtful", choice)
		if err == nil || !strings.Contains(output, "150 rows were left as the origin has them") {
			t.Errorf("%s did not ask of the 100 lost rows and the 50 deleted ones: %v: %s", choice, err, output)
		}
		c.must(c.originHas(c.origin(), trainer, "users", ids)) // what it can prove, it has done
	}
	c.mustCommand("import", salvage, "--doubtful", "merge", "--unproven", "take")
	c.must(c.originHas(c.origin(), trainer, "users", added))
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
