package e2e

import (
	"testing"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
)

func TestAnImportThatARollbackShutsOutOpensNoTable(t *testing.T) {
	c := startForRankersWithHistory(t)
	c.mustCommand("import", c.checkpointOf(1, 100, 4))
	good := c.awaitRestorePoint()
	c.mustCommand("import", c.checkpointOf(2, 100, 4))
	c.awaitCommand("rollback", "--to", good)
	c.checkCommandRefused("--resume-writers", "import", c.checkpointOf(3, 100, 4))
	c.checkCommandRefused("--resume-writers", "import", c.checkpointOf(1, 100, 4))
	c.mustCommand("rollback", "--resume-writers")
	c.expectTableState("items", freshetv1.Receipt_STATE_WHOLE)
}

// As after an upgrade, the table has a receipt, and no first load on record.
func TestReopenRefusesABackupFromBeforeATableWithAReceiptHadRows(t *testing.T) {
	c := startForRankers(t)
	c.awaitReadyz(c.Hosts[0])
	backups := c.backUpOrigin()
	c.publishItems(0)
	c.awaitCommand("import", c.checkpointOf(1, 100, 4))
	c.awaitItemServedOnceKnown()
	c.restoreAndOverride(backups)
	c.checkCommandRefused("no rows of table items", "reopen")
	c.mustCommand("reopen", "--force")
	c.awaitHostRefusal(c.Hosts[0], "items", "restored after it was filled")
}
