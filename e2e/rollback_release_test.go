package e2e

import "testing"

func startForRankersWithHistory(t *testing.T) cluster {
	plan := smallest()
	plan.Settings = rankerSettings
	return startWithHistory(t, plan)
}

func TestAnExportOfOneMomentHasItsTowersLayout(t *testing.T) {
	c := startForRankersWithHistory(t)
	c.mustCommand("import", c.checkpointOf(1, 100, 4))
	point, folder := c.awaitRestorePoint(), t.TempDir()
	c.mustCommand("import", c.checkpointOf(2, 100, 4))
	c.mustCommand("export", folder, "--at", point)

	// A new cluster has no tag for those weights, so only the files can say whose they are.
	c.restartOn(nil, c.Processes()...)
	c.mustCommand("init")
	c.mustCommand("import", folder)
	c.awaitRanking(1, c.reader("europe").Live)
}

func TestAReleaseIsNotRolledBackToBeforeItWasComplete(t *testing.T) {
	c := startForRankersWithHistory(t)
	c.mustCommand("import", c.checkpointOf(1, 100, 4))
	empty := c.awaitRestorePoint()
	c.fillRelease("v2", 2)
	reader := c.switchTo("v2", 2)
	c.refusedRollback("freshet release promote", "--to", empty, "--dry-run")
	c.refusedRollback("freshet release promote", "--to", empty)

	whole := c.awaitRestorePoint()
	c.mustCommand("import", c.checkpointOf(3, 100, 8), "--release", "v2")
	c.mustCommand("rollback", "--to", whole)
	c.awaitRanking(2, reader.Live)
}
