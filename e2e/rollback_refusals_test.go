package e2e

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/tool/local"
)

func TestARollbackEmptiesALiveReleaseOnlyIfForced(t *testing.T) {
	c := startWithHistory(t, smallest())
	trainer := newTrainer(c.publisher("trainer"))
	empty := c.awaitRestorePoint()
	c.train(trainer)
	c.refusedRollback("had no rows at", "--to", empty)
	c.checkOrigin(trainer)
	c.mustCommand("rollback", "--to", empty, "--force")
	c.checkRestored(trainer.model(), nil)
}

// The history of 15 minutes has restore points 30 s apart, and that of one minute 2 s.
func TestARollbackFindsARestorePointOfTheLongerHistoryThatWasKept(t *testing.T) {
	plan := smallest()
	plan.Binary, plan.History = plainBinary, 15*time.Minute
	c := start(t, plan)
	c.completeBase()
	trainer := newTrainer(c.publisher("trainer"))
	c.train(trainer)
	wanted, minute := trainer.model(), time.Now().Truncate(time.Minute).Add(time.Minute)
	c.mustCommand("release", "create", "v2")
	time.Sleep(time.Until(minute))
	c.mustCommand("release", "complete", "v2", "--force")
	completed := time.Now().Add(2 * time.Second).UTC().Format(time.RFC3339)
	time.Sleep(time.Until(minute.Add(3 * time.Second)))
	c.train(trainer)
	c.writeEdited(c.ConfigPath, "history: 15m", "history: 1m")
	between := minute.Add(2 * time.Second).UTC().Format(time.RFC3339)
	time.Sleep(3 * time.Second)                                                 // for the nodes to read the file
	c.refusedRollback("was not complete", "--release", "v2", "--to", completed) // its whole minute is too early
	c.mustCommand("rollback", "--to", between)
	c.checkRestored(trainer.model(), wanted)
}

func TestARollbackThatAnOverrideHasLostPartOfIsNoLongerDone(t *testing.T) {
	plan := smallest()
	plan.Binary, plan.Origins, plan.Settings = plainBinary, 5, strings.Replace(settings, "partitions: 6\ngroups: 3", "partitions: 5\ngroups: 5", 1)
	c := startWithHistory(t, plan)
	c.completeBase()
	trainer := newTrainer(c.publisher("trainer"))
	c.train(trainer)
	point := c.awaitRestorePoint()
	c.train(trainer)
	c.awaitEqual(trainer)
	c.awaitWhole()

	// Group 1 keeps only the member that missed the rollback, and group 0 keeps one that has it.
	var lagging *local.Process
	var lost []*local.Process
	groups := c.status().Groups
	for _, node := range c.Origins {
		switch {
		case !slices.Contains(groups[1].Members, node.Name):
		case lagging == nil && !slices.Contains(groups[0].Members, node.Name):
			lagging = node
		default:
			lost = append(lost, node)
		}
	}
	absent := append([]*local.Process{lagging}, c.Relays["europe"]...)
	for _, node := range absent {
		c.must(node.Stop())
	}
	c.mustCommand("rollback", "--to", point)
	time.Sleep(2 * time.Second) // for every member that is up to log it
	for _, node := range lost {
		node.Kill()
	}
	c.startAll(absent...)
	time.Sleep(4 * time.Second)
	c.awaitCommand("override", "--accept-data-loss")
	c.restartOn(nil, lost...)
	c.awaitWhole()
	c.refusedRollback("nothing was changed", "--to", point)
	c.awaitStatus("has failed: only some rows were restored: an override has lost")
}

func TestARollbackIsRefusedWhileTheOriginIsClosed(t *testing.T) {
	c := startWithHistory(t, smallest())
	trainer := newTrainer(c.publisher("trainer"))
	c.publishUsers(trainer, 1, hundredUsers(0), nil)
	c.awaitLogsLevel()
	survivor, others := c.Origins[0], c.Origins[1:]
	survivor.Kill()
	c.publishUsers(trainer, 2, hundredUsers(0), nil)
	c.awaitEqual(trainer)
	others[0].Kill()
	others[1].Kill()
	c.must(survivor.Start())
	c.checkStuck(trainer.publisher, "freshet override")
	c.overrideWithoutReopening()
	c.restartOn(nil, others...)
	c.awaitWhole()
	c.refusedRollback("nothing was changed: an override has closed the origin", "--to", c.awaitRestorePoint())
}
