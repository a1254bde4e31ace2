package e2e

import (
	"errors"
	"fmt"
	"testing"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/model/catalog"
)

func TestAnImportThatARollbackShutsOutOpensNoTable(t *testing.T) {
	c := startForRankersWithHistory(t)
	c.mustCommand("import", c.checkpointOf(1, 100, 4))
	good := c.awaitRestorePoint()
	c.mustCommand("import", c.checkpointOf(2, 100, 4))
	c.mustCommand("rollback", "--to", good)
	c.checkCommandRefused("--resume-writers", "import", c.checkpointOf(3, 100, 4))
	if _, err := c.origin().BeginFilling(c.ctx, client.FillingOptions{Writer: "trainer", Tables: []string{"items"}}); !errors.Is(err, client.ErrRolledBack) {
		t.Errorf("a trainer's beginning gives %v", err)
	}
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

func TestATableThatARollbackHasEmptiedIsRefusedInItsNextLoad(t *testing.T) {
	c := startForRankersWithHistory(t)
	c.mustCommand("import", c.checkpointOf(1, 100, 4), "--table", "tower")
	empty := c.awaitRestorePoint()
	c.mustCommand("import", c.checkpointOf(1, 100, 4))
	c.mustCommand("rollback", "--to", empty, "--force")
	c.mustCommand("rollback", "--resume-writers")
	c.expectTableState("items", freshetv1.Receipt_STATE_UNSPECIFIED)
	c.beginFilling("trainer", 0, 1)
	c.expectTableState("items", freshetv1.Receipt_STATE_FIRST_LOAD)
}

func TestTheEndOfALoadOfTheMostTablesFitsInARequest(t *testing.T) {
	c := startForRankers(t)
	record := &freshetv1.RecordLoadRequest{Trainer: true, Writer: "trainer", Tables: []string{"items"}, Details: map[string]*freshetv1.LoadedTable{}}
	c.must(c.origin().RecordLoad(c.ctx, record))
	for i := range catalog.MaxTables - 1 { // the origin passes over those that it lacks
		name := fmt.Sprintf("%0*d", catalog.MaxTableName, i)
		record.Tables, record.WithoutRows = append(record.Tables, name), append(record.WithoutRows, name)
		record.Details[name] = &freshetv1.LoadedTable{Options: make([]byte, catalog.MaxOptions)}
	}
	record.Finished = true
	c.must(c.origin().RecordLoad(c.ctx, record))
	c.expectTableState("items", freshetv1.Receipt_STATE_WHOLE)
}

func TestReopenChecksATableThatIsRetiredAndStillServed(t *testing.T) {
	c := startForRankers(t)
	c.awaitReadyz(c.Hosts[0])
	backups := c.backUpOrigin()
	c.awaitCommand("import", c.checkpointOf(1, 100, 4))
	c.awaitItemServedOnceKnown()
	c.retire("items", true)
	c.restoreAndOverride(backups)
	c.checkCommandRefused("no rows of table items", "reopen")
}

func TestAForcedRollbackIntoAFirstLoadLeavesItsTableOpen(t *testing.T) {
	c, half := startForRankersWithHistory(t), t.TempDir()
	checkpoint := c.killImport("items")
	halfWay := c.awaitRestorePoint()
	c.mustCommand("import", checkpoint)
	c.mustCommand("rollback", "--to", halfWay, "--force")
	c.mustCommand("rollback", "--resume-writers")
	c.expectTableState("items", freshetv1.Receipt_STATE_OPEN)
	c.checkCommandRefused("went back into its first load", "release", "complete", "base")
	c.mustCommand("export", half)
	c.mustCommand("import", checkpoint, "--others", "delete")
	c.expectTableState("items", freshetv1.Receipt_STATE_WHOLE)
	c.checkCommandRefused("the export lacks", "import", half)
}
