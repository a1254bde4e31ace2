package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func startWithClocks(t *testing.T) (cluster, originClocks) {
	plan := smallest()
	var clocks originClocks
	plan.Binary, clocks = withOriginClocks(t)
	return startWithHistory(t, plan), clocks
}

func TestARollbackToWhenALeadersClockWasWrongIsExact(t *testing.T) {
	c, clocks := startWithClocks(t)
	c.completeBase()
	for _, wrongBy := range []time.Duration{-15 * time.Second, time.Hour} {
		c.must(clocks[0].Set(wrongBy))
		c.stopAll(c.Origins[0])
		c.startAll(c.Origins[0])
		c.awaitLeading(c.Origins[0], 1)
		trainer := newTrainer(c.publisher("trainer"))
		c.publishUsers(trainer, 1, hundredUsers(0), nil)
		wanted, point := trainer.model(), c.awaitRestorePoint()
		c.publishUsers(trainer, 2, hundredUsers(50), nil)
		c.must(clocks[0].Set(0))
		c.mustCommand("rollback", "--to", point)
		c.checkRestored(trainer.model(), wanted)
		c.mustCommand("rollback", "--resume-writers")
	}
}

func TestAfterAllClocksWereWrongOnlyTheTimesBeforeAreRestored(t *testing.T) {
	c, clocks := startWithClocks(t)
	c.completeBase()
	trainer := newTrainer(c.publisher("trainer"))
	c.publishUsers(trainer, 1, hundredUsers(0), nil)
	wanted, before := trainer.model(), c.awaitRestorePoint()
	c.publishUsers(trainer, 2, hundredUsers(50), nil)
	time.Sleep(clocksCompared)
	c.must(clocks.Set(time.Hour))
	time.Sleep(clocksCompared)
	c.publishUsers(trainer, 3, hundredUsers(20), nil)
	time.Sleep(time.Second)
	c.publishUsers(trainer, 4, hundredUsers(20), nil)
	c.must(clocks.Set(0))
	time.Sleep(clocksCompared)
	after := c.awaitRestorePoint()
	c.stopAll(c.Origins...)
	c.startAll(c.Origins...)
	c.awaitWhole()

	const why = "most origin nodes' clocks were wrong"
	c.refusedRollback(why, "--to", after)
	if output, err := c.command("export", t.TempDir(), "--at", after); err == nil || !strings.Contains(output, why) {
		t.Errorf("the export was not refused: %v: %s", err, output)
	}
	c.mustCommand("rollback", "--to", before)
	c.checkRestored(trainer.model(), wanted)
}

func TestClocksThatAreSetWhileTheOriginIsDownStopARollbackUntilTheyAreSetBack(t *testing.T) {
	c, clocks := startWithClocks(t)
	c.completeBase()
	restartWrongBy := func(offset time.Duration) {
		time.Sleep(clocksCompared)
		c.stopAll(c.Origins...)
		c.must(clocks.Set(offset))
		c.startAll(c.Origins...)
		c.awaitWhole()
	}
	trainer := newTrainer(c.publisher("trainer"))
	c.publishUsers(trainer, 1, hundredUsers(0), nil)
	wanted, point := trainer.model(), c.awaitRestorePoint()
	c.publishUsers(trainer, 2, hundredUsers(50), nil)
	c.awaitEqual(trainer)

	restartWrongBy(20 * time.Second)
	c.refusedRollback("most origin nodes' clocks were wrong", "--to", point)
	restartWrongBy(0)
	c.mustCommand("rollback", "--to", point)
	c.checkRestored(trainer.model(), wanted)
}

// The clocks are slow from the start, and are set right by a reboot. To the origin that looks just like a longer outage.
func TestATimeBeforeARebootOfAllOriginMachinesIsRestoredOnlyOnTheOperatorsWord(t *testing.T) {
	const slowBy = 2 * restorePeriod
	plan := smallest()
	var clocks originClocks
	plan.Binary, clocks = withOriginClocks(t)
	if err := clocks.Set(-slowBy); err != nil {
		t.Fatal(err)
	}
	c := startWithHistory(t, plan)
	trainer := newTrainer(c.publisher("trainer"))
	c.publishUsers(trainer, 1, hundredUsers(0), nil)
	c.completeBase()
	wanted, point := trainer.model(), c.awaitRestorePoint()
	c.publishUsers(trainer, 2, hundredUsers(50), nil)
	c.awaitEqual(trainer)
	time.Sleep(clocksCompared)
	c.stopAll(c.Origins...)
	c.must(clocks.Set(0))
	for _, node := range c.Origins {
		// After a reboot, the offset in this file is of no use.
		c.must(os.Remove(filepath.Join(node.Data, "clock-steps")))
	}
	c.startAll(c.Origins...)
	c.awaitWhole()
	time.Sleep(clocksCompared)
	c.stopAll(c.Origins...) // a restart of the processes does not make the origin forget
	c.startAll(c.Origins...)
	c.awaitWhole()

	const remedy = "--trust-clocks"
	c.refusedRollback(remedy, "--to", point)
	c.refusedRollback(remedy, "--to", point, "--force")
	c.refusedRollback(remedy, "--to", point, "--dry-run")
	if output, err := c.command("export", t.TempDir(), "--at", point); err == nil || !strings.Contains(output, remedy) {
		t.Errorf("the export was not refused: %v: %s", err, output)
	}
	c.mustCommand("rollback", "--to", c.awaitRestorePoint(), "--dry-run")

	meant, err := time.Parse(time.RFC3339, point)
	c.must(err)
	byTheSlowClocks := meant.Add(-slowBy).Format(time.RFC3339)
	c.mustCommand("export", t.TempDir(), "--at", byTheSlowClocks, remedy)
	c.mustCommand("rollback", "--to", byTheSlowClocks, remedy)
	c.checkRestored(trainer.model(), wanted)
}
