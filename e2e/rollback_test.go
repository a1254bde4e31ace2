package e2e

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/tool/local"
)

// startWithHistory gives a cluster a restore point every few seconds, and a history that outlasts the test.
func startWithHistory(t *testing.T, plan local.Plan) cluster {
	plan.History = testTimeout
	return start(t, plan)
}

// restorePeriod is the time between the restore points of such a cluster.
const restorePeriod = 6 * time.Second

// awaitRestorePoint returns the next, as the command line takes it.
func (c cluster) awaitRestorePoint() string {
	point := time.Now().Truncate(restorePeriod).Add(restorePeriod)
	time.Sleep(time.Until(point))
	return point.UTC().Format(time.RFC3339)
}

// checkRestored fails unless the origin and the hosts have just the wanted values, and no row's version has fallen.
func (c cluster) checkRestored(before, wanted model) {
	c.t.Helper()
	after, witness := c.model(), newTrainer(nil)
	if len(after) != len(wanted) {
		c.t.Fatalf("the origin has %d rows, and had %d", len(after), len(wanted))
	}
	for name, now := range after {
		if !bytes.Equal(now.value, wanted[name].value) || now.version < before[name].version {
			c.t.Fatalf("%v went from version %d to %d; it has its old value: %t", name, before[name].version, now.version, bytes.Equal(now.value, wanted[name].value))
		}
		witness.history[name] = []state{now}
	}
	c.awaitEqual(witness)
}

func (c cluster) refusedRollback(why string, arguments ...string) {
	c.t.Helper()
	if output, err := c.command(append([]string{"rollback"}, arguments...)...); err == nil || !strings.Contains(output, why) {
		c.t.Errorf("rollback %v should fail with %q: %v: %s", arguments, why, err, output)
	}
}

func TestARollbackRestoresEveryRowAndStopsEveryWriter(t *testing.T) {
	c := startWithHistory(t, smallest())
	c.completeBase()
	trainer := newTrainer(c.publisher("trainer"))
	idle := newTrainer(c.publisher("idle"))
	c.train(trainer)
	wanted, point := trainer.model(), c.awaitRestorePoint()
	c.train(trainer) // changes, deletes and creates rows
	before := trainer.model()

	restored, deleted := 0, 0
	for name := range trainer.history {
		_, existed := wanted[name]
		_, exists := before[name]
		switch {
		case name.table != "items":
		case existed && before[name].version != wanted[name].version:
			restored++
		case !existed && exists:
			deleted++
		}
	}
	plan := c.mustCommand("rollback", "--to", point, "--dry-run")
	if !regexp.MustCompile(fmt.Sprintf(`(?s)items +%d +%d .*europe +1s`, restored, deleted)).MatchString(plan) || deleted == 0 {
		t.Errorf("%d items have changed, and %d are new:\n%s", restored, deleted, plan)
	}
	c.refusedRollback("outside the history", "--to", "5m")
	c.refusedRollback("in the future", "--to", time.Now().Add(time.Hour).Format(time.RFC3339))
	c.refusedRollback("no origin node has kept", "--to", (testTimeout - time.Second).String()) // before the cluster began
	c.refusedRollback("no release", "--to", point, "--release", "v2")
	c.checkOrigin(trainer)
	c.must(trainer.step(c.ctx))

	stopped := make(chan error)
	go func() {
		var err error
		for err == nil {
			err = trainer.step(c.ctx)
		}
		stopped <- err
	}()
	c.mustCommand("rollback", "--to", point)
	restarted := newTrainer(c.publisher("trainer"))
	for _, err := range []error{<-stopped, restarted.step(c.ctx)} {
		if !errors.Is(err, client.ErrRolledBack) || !strings.Contains(err.Error(), "--resume-writers") {
			t.Errorf("a trainer that should have been stopped: %v", err)
		}
	}
	c.checkRestored(before, wanted)
	c.awaitStatus("writers of release base are stopped")

	c.mustCommand("rollback", "--resume-writers")
	if err := idle.step(c.ctx); !errors.Is(err, client.ErrRolledBack) {
		t.Errorf("a trainer that slept through the rollback: %v", err)
	}
	c.checkRestored(before, wanted)
	c.must(newTrainer(c.publisher("trainer")).step(c.ctx))
	c.awaitStatus("All is well")
}

func TestARollbackOutlivesItsCommandAndItsLeader(t *testing.T) {
	plan := smallest()
	plan.Cuttable = true
	c := startWithHistory(t, plan)
	trainer := newTrainer(c.publisher("trainer"))
	c.publishPages(trainer)
	wanted, point := trainer.model(), c.awaitRestorePoint()
	c.publishPages(trainer)
	c.awaitEqual(trainer)

	// The pacer lets only a part of the rows out for a narrow link that is cut.
	c.must(c.SetBudget(c.ctx, "europe", 200e3))
	c.SetCut("europe", c.Origins, true)
	ago := time.Since(c.parseTime(point)).Truncate(time.Second).String()
	interrupted := c.launch("rollback", "--to", ago)
	c.awaitStatus("rollback of base")
	c.must(interrupted.Process.Kill())
	_ = interrupted.Wait()
	c.refusedRollback("still being rolled back", "--resume-writers")
	c.leaderOf(0).Kill()

	c.awaitRestorePoint() // after which as long ago as before would be a later point
	c.SetCut("europe", c.Origins, false)
	text, err := os.ReadFile(c.ConfigPath)
	c.must(err)
	c.must(os.WriteFile(c.ConfigPath, regexp.MustCompile(`budget: \w+`).ReplaceAll(text, []byte("budget: 1Gbps")), 0o600))
	c.awaitStatus("rollback to " + point + " is done")
	if output := c.mustCommand("rollback", "--to", ago); !strings.Contains(output, point) {
		t.Errorf("the same command chose another time than %s: %s", point, output)
	}
	c.checkRestored(trainer.model(), wanted)
}

// awaitCommand repeats a command that is refused until the origin has heard of a node.
func (c cluster) awaitCommand(arguments ...string) {
	c.t.Helper()
	c.await(func() error {
		_, err := c.command(arguments...)
		return err
	})
}

func (c cluster) parseTime(text string) time.Time {
	parsed, err := time.Parse(time.RFC3339, text)
	c.must(err)
	return parsed
}

func TestARollbackReadsTheHistoryOfAMemberThatHasMovedAndIsRefusedWithoutIt(t *testing.T) {
	c := startWithHistory(t, smallest())
	c.completeBase()
	trainer := newTrainer(c.publisher("trainer"))
	c.train(trainer)
	wanted, point := trainer.model(), c.awaitRestorePoint()
	c.train(trainer)
	_, err := c.AddOrigin()
	c.must(err)
	drained := c.Origins[0]
	c.awaitCommand("rebalance")
	c.awaitCommand("drain", drained.Name)

	// The other two get empty disks in turn, and so take snapshots.
	for _, node := range c.Origins[1:3] {
		node.Kill()
		c.must(errors.Join(os.RemoveAll(node.Data), node.Start()))
		c.awaitReadyz(node)
		c.awaitWhole()
	}
	c.must(drained.Stop())
	c.refusedRollback("nothing was changed: no origin node that answers has kept", "--to", point)
	c.must(trainer.step(c.ctx))
	c.checkOrigin(trainer)

	c.must(drained.Start())
	c.awaitCommand("rollback", "--to", point, "--dry-run", "--trust-one-copy")
	c.refusedRollback("nothing was changed: only one origin node", "--to", point)
	c.checkCommandRefused("only one origin node", "export", t.TempDir(), "--at", point)
	c.mustCommand("export", t.TempDir(), "--at", point, "--trust-one-copy")
	c.mustCommand("rollback", "--to", point, "--trust-one-copy")
	c.checkRestored(trainer.model(), wanted)
}

func TestARollbackWhoseHistoryCannotBeReadChangesNoRow(t *testing.T) {
	c := startWithHistory(t, smallest())
	c.completeBase()
	trainer := newTrainer(c.publisher("trainer"))
	c.train(trainer)
	point := c.awaitRestorePoint()
	c.publishPages(trainer)
	c.awaitRestorePoint()
	c.must(trainer.step(c.ctx)) // which has every node write the period before

	// Only one group loses its files, and the nodes find that out only by reading them.
	for _, node := range c.Origins {
		c.await(func() error {
			files, _ := filepath.Glob(filepath.Join(node.Data, fmt.Sprintf("undo-1-%d-*", c.parseTime(point).Add(restorePeriod).Unix())))
			if len(files) == 0 {
				return fmt.Errorf("%s has not written its history", node.Name)
			}
			return os.Remove(files[0])
		})
	}
	c.refusedRollback("no row was changed", "--to", point)
	c.checkOrigin(trainer)
	c.mustCommand("rollback", "--resume-writers")
	c.must(newTrainer(c.publisher("trainer")).step(c.ctx))
}

func TestAnExportIsOfOneMomentWhileTheTrainerRuns(t *testing.T) {
	c := startWithHistory(t, smallest())
	c.completeBase()
	trainer, folder := newTrainer(c.publisher("trainer")), t.TempDir()
	c.train(trainer)
	c.publishPages(trainer)
	wanted, point := trainer.model(), c.awaitRestorePoint()
	c.train(trainer)
	stopTraining := c.inBackground(func() error { return trainer.step(c.ctx) })
	c.mustCommand("export", folder, "--at", point, "--file-size", "1")
	stopTraining()

	c.must(os.Remove(filepath.Join(folder, "manifest.json")))
	if output, err := c.command("export", folder); err == nil || !strings.Contains(output, "--at "+point) {
		t.Errorf("an export went on from the files of another time: %v: %s", err, output)
	}
	c.mustCommand("export", folder, "--at", point)
	c.mustCommand("import", folder)
	c.checkRolledBack(trainer.model(), wanted)
}
