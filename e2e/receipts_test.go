package e2e

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/network/trust"
)

func (c cluster) beginFilling(writer string, part, parts int) *client.Filling {
	c.t.Helper()
	filling, err := c.origin().BeginFilling(c.ctx, client.FillingOptions{Writer: writer, Tables: []string{"items"}, Part: part, Parts: parts})
	c.must(err)
	return filling
}

// awaitItemServed fails if the host ever answers without the row.
func (c cluster) awaitItemServed(id uint64) {
	c.t.Helper()
	host, err := client.DialHost(c.ctx, c.Hosts[0].Address, c.As(trust.Reader))
	c.must(err)
	defer host.Close()
	c.await(func() error {
		rows, err := host.Lookup(c.ctx, "items", []uint64{id})
		if err == nil && !rows.Found[0] {
			c.t.Fatalf("row %d is not found", id)
		}
		return err
	})
}

func TestHostsRefuseATableUntilEveryRankHasFilledIt(t *testing.T) {
	c := startForRankers(t)
	first := c.beginFilling("rank-0", 0, 2)
	c.publishItems(0)
	c.must(first.Finish(c.ctx))
	c.beginFilling("rank-1", 1, 2) // it is killed
	c.awaitRegionRows(100)
	c.awaitHostRefusal(c.Hosts[0], "items", "table items is still being loaded")
	if !slices.ContainsFunc(c.describe(c.Hosts[0]).Tables, (*freshetv1.Table).GetLoading) {
		t.Error("the host describes no table as loading")
	}

	successor := c.beginFilling("rank-1-again", 1, 2)
	c.publishItems(100)
	c.must(successor.Finish(c.ctx))
	c.awaitItemServed(199)

	c.beginFilling("rank-1", 1, 2)
	c.publishItems(200)
	c.awaitRegionRows(300)
	c.expectTableState("items", freshetv1.Receipt_STATE_OPEN)
	c.awaitItemServed(0)
}

func TestAHostWaitsForTheRowsBehindAFirstReceipt(t *testing.T) {
	c := startForRankers(t)
	c.awaitReadyz(c.Hosts[0])
	c.must(c.SetBudget(c.ctx, "europe", 200e3))
	filling, rows := c.beginFilling("trainer", 0, 1), client.Batch{Table: "items"}
	for id := range uint64(100_000) {
		rows.IDs = append(rows.IDs, id)
		rows.Weights = append(rows.Weights, 1/float32(id+1), 2/float32(id+2), 3/float32(id+3), float32(id%1000))
	}
	_, err := c.publisher("trainer").Publish(c.ctx, rows)
	c.must(errors.Join(err, filling.Finish(c.ctx)))
	c.awaitHostRefusal(c.Hosts[0], "items", "some of its first rows are on their way")
	c.must(c.SetBudget(c.ctx, "europe", 1e9))
	c.awaitItemServed(99_999)
}

func TestATableOfPlainPublishesIsServedThroughItsFirstImport(t *testing.T) {
	c := startForRankers(t)
	c.publishItems(100_000)
	c.killImport("items")
	c.awaitRegionRows(uint64(len(c.model())))
	c.expectTableState("items", freshetv1.Receipt_STATE_OPEN)
	c.awaitItemServed(100_000)
}

func TestAThousandRanksMakeFewCatalogs(t *testing.T) {
	const ranks = 1024
	c := startForRankers(t)
	origin, fillings := c.origin(), make([]*client.Filling, ranks)
	c.awaitTableKnown("items", c.Hosts)
	countCatalogs := func() int { return strings.Count(c.Origins[0].Log(100_000), "learned the catalog") }
	before := countCatalogs()
	var calls errgroup.Group
	calls.SetLimit(128)
	for rank := range ranks {
		calls.Go(func() (err error) {
			fillings[rank], err = origin.BeginFilling(c.ctx, client.FillingOptions{Writer: fmt.Sprint("rank-", rank), Tables: []string{"items"}, Part: rank, Parts: ranks})
			return err
		})
	}
	c.must(calls.Wait())
	for _, filling := range fillings[1:] {
		calls.Go(func() error { return filling.Finish(c.ctx) })
	}
	c.must(calls.Wait())
	c.expectTableState("items", freshetv1.Receipt_STATE_FIRST_LOAD)
	c.must(fillings[0].Finish(c.ctx))
	c.expectTableState("items", freshetv1.Receipt_STATE_WHOLE)
	if made := countCatalogs() - before; made != 2 {
		t.Errorf("they made %d catalogs", made)
	}
}

func TestAReceiptCarriesOptionsAndTellsOfImports(t *testing.T) {
	c, export := startForRankers(t), t.TempDir()
	record := &freshetv1.RecordLoadRequest{
		Trainer: true, Writer: "trainer", Tables: []string{"items"}, Details: map[string]*freshetv1.LoadedTable{"items": {Parts: 1, Options: []byte("mean\xff")}},
	}
	c.must(c.origin().RecordLoad(c.ctx, record))
	c.publishItems(0)
	record.Finished = true
	c.must(c.origin().RecordLoad(c.ctx, record))
	expect := func(options string, imported bool) {
		t.Helper()
		receipts, err := c.origin().Receipts(c.ctx, time.Time{}, "items")
		if c.must(err); string(receipts["items"].Options) != options || receipts["items"].Imported > record.Began != imported {
			t.Errorf("the receipt is %v", receipts["items"])
		}
		c.await(func() error {
			if table := c.describe(c.Hosts[0]).Tables[0]; string(table.Options) != options {
				return fmt.Errorf("the host describes %v", table)
			}
			return nil
		})
	}
	expect("mean\xff", false)
	c.mustCommand("export", export)
	c.mustCommand("import", c.checkpointOf(2, 100, 4))
	expect("", true)
	c.mustCommand("import", export, "--table", "items")
	expect("mean\xff", true)
}

func TestARescueThatLosesTheFirstImportOfBaseServesNoEmptyTable(t *testing.T) {
	c := startForRankers(t)
	c.awaitReadyz(c.Hosts[0])
	backups, checkpoint := c.backUpOrigin(), c.checkpointOf(1, 100, 4)
	c.awaitCommand("import", checkpoint)
	c.awaitItemServedOnceKnown()
	c.restoreAndOverride(backups)
	c.checkCommandRefused("release base is complete, but", "reopen")
	if output := c.mustCommand("reopen", "--force"); !strings.Contains(output, "Table items may lack rows") {
		t.Errorf("reopen says: %s", output)
	}
	c.awaitHostRefusal(c.Hosts[0], "items", "restored after it was filled")
	c.mustCommand("import", checkpoint)
	c.awaitItemServed(1)
}

// awaitItemServedOnceKnown returns once the region has the receipt of an import into items.
func (c cluster) awaitItemServedOnceKnown() {
	c.t.Helper()
	c.awaitItemsOnEveryHost("items", 1)
	c.expectNothingToRepair()
}

func TestALostRollbackKeepsAReleaseThatWasLeftFromComingBack(t *testing.T) {
	c := startForRankersWithHistory(t)
	c.mustCommand("import", c.checkpointOf(1, 100, 4))
	c.fillRelease("v2", 2)
	c.mustCommand("release", "complete", "v2")
	good := c.awaitRestorePoint()
	c.mustCommand("import", c.checkpointOf(3, 100, 4))
	c.awaitItemsOnEveryHost("items", 3)
	backups := c.backUpOrigin()
	c.awaitCommand("rollback", "--to", good)
	c.mustCommand("rollback", "--resume-writers")
	c.mustCommand("release", "promote", "v2", "--when-ready", "--force")
	c.awaitRanking(2, c.reader("europe").Live)
	c.restoreAndOverride(backups)
	c.mustCommand("reopen")
	c.checkCommandRefused("may lack rows", "release", "promote", "base")
}

func TestASecondRescueFromTheSameBackupIsProvedByItsSalvage(t *testing.T) {
	c := startForRankers(t)
	c.awaitReadyz(c.Hosts[0])
	backups := c.backUpOrigin()
	c.awaitCommand("import", c.checkpointOf(1, 100, 4))
	for _, doubtful := range []string{"merge", "take"} {
		c.awaitItemServedOnceKnown()
		c.restoreAndOverride(backups)
		salvage := c.salvageQuarantined(c.Relays["europe"]...)
		c.mustCommand("import", salvage, "--doubtful", doubtful)
		c.mustCommand("reopen")
		c.expectTableState("items", freshetv1.Receipt_STATE_WHOLE)
		c.awaitWellWithoutQuarantinedRows()
	}
}

func (c cluster) awaitTableState(table string, want freshetv1.Receipt_State) {
	c.t.Helper()
	origin := c.origin()
	c.await(func() error {
		receipts, err := origin.Receipts(c.ctx, time.Time{}, table)
		if err == nil && receipts[table].GetState() != want {
			err = fmt.Errorf("the receipt of %s is %v, want %v", table, receipts[table], want)
		}
		return err
	})
}

// completeBase gives tables that plain publishes fill a receipt, so that rollbacks and imports delete their rows unasked.
func (c cluster) completeBase() {
	c.t.Helper()
	c.awaitCommand("release", "complete", "base")
}

func TestASalvageOfAnUnfinishedFirstImportIsNotWholeInANewCluster(t *testing.T) {
	c := startForRankers(t)
	c.killImport("items")
	c.awaitRegionRows(uint64(len(c.model())))
	c.stopAll(c.Hosts[0])
	salvage := c.mustSalvage([]string{c.Hosts[0].Data})
	c.restartOn(nil, c.Processes()...)
	c.mustCommand("init")
	c.checkCommandRefused("hosts refuse table items", "import", salvage)
	c.expectTableState("items", freshetv1.Receipt_STATE_FIRST_LOAD)
	c.awaitStatus("hosts refuse table items")
}

func TestALoadThatAnOverrideHasInterruptedGivesNoReceipt(t *testing.T) {
	c := startForRankers(t)
	c.awaitReadyz(c.Hosts[0])
	importing := &freshetv1.RecordLoadRequest{Name: "checkpoint", Tables: []string{"tower"}}
	c.must(c.origin().RecordLoad(c.ctx, importing))
	filling := c.beginFilling("trainer", 0, 1)
	backups := c.backUpOrigin()
	c.publishItems(0)
	c.awaitRegionRows(100)
	c.restoreAndOverride(backups)

	importing.Finished = true
	if err := c.origin().RecordLoad(c.ctx, importing); !strings.Contains(fmt.Sprint(err), "overridden during the load") {
		t.Errorf("the end of the import got: %v", err)
	}
	c.must(filling.Finish(c.ctx))
	c.expectTableState("items", freshetv1.Receipt_STATE_FIRST_LOAD)
	c.mustCommand("reopen")
	c.must(c.beginFilling("trainer", 0, 1).Finish(c.ctx))
	c.expectTableState("items", freshetv1.Receipt_STATE_WHOLE)
}

func TestAnExportOfAnEmptyTableGivesItNoReceipt(t *testing.T) {
	c, export := startForRankers(t), t.TempDir()
	c.mustCommand("export", export)
	c.mustCommand("import", export)
	c.killImport("items")
	c.expectTableState("items", freshetv1.Receipt_STATE_FIRST_LOAD)

	c.mustCommand("import", export, "--others", "delete")
	c.expectTableState("items", freshetv1.Receipt_STATE_UNSPECIFIED)
	c.killImport("items")
	c.expectTableState("items", freshetv1.Receipt_STATE_FIRST_LOAD)
	c.awaitHostRefusal(c.Hosts[0], "items", "table items is still being loaded")
}

func TestATrainerStopsTheImportThatItMakesUpFor(t *testing.T) {
	c := startForRankers(t)
	importing := c.launch("import", c.checkpointOf(1, 70_000, 4), "--rate", "1Mbps", "--unpaced") // its second chunk waits for seconds
	c.await(func() error {
		if len(c.model()) == 0 {
			return errors.New("the import has published no row")
		}
		return nil
	})
	c.must(importing.Process.Signal(syscall.SIGSTOP))
	c.must(c.beginFilling("trainer", 0, 1).Finish(c.ctx))
	c.expectTableState("items", freshetv1.Receipt_STATE_WHOLE)
	rows := len(c.model())
	c.must(importing.Process.Signal(syscall.SIGCONT))
	if err := importing.Wait(); err == nil || len(c.model()) != rows {
		t.Errorf("the import has added %d rows to a whole table, and ended with: %v", len(c.model())-rows, err)
	}
}

func TestATrainerLeavesALaterImportUnderAKilledOnesNameAlone(t *testing.T) {
	c := startForRankers(t)
	c.killImport("items")
	later := c.publisher("freshet-import")
	c.beginFilling("trainer", 0, 1)
	_, err := later.Publish(c.ctx, client.Batch{Table: "items", IDs: hundredUsers(0), Weights: make([]float32, 100*4)})
	c.must(err)
}
