package e2e

import (
	"errors"
	"os/exec"
	"syscall"
	"testing"
	"time"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/knownbug"
)

// pauseImport returns an import that has published some of its rows, and that SIGCONT wakes.
func (c cluster) pauseImport(flags ...string) *exec.Cmd {
	c.t.Helper()
	arguments := []string{"import", c.checkpointOf(1, 70_000, 4), "--rate", "1Mbps", "--unpaced"} // its second chunk waits for seconds
	importing := c.launch(append(arguments, flags...)...)
	origin := c.origin()
	c.await(func() error {
		if rows, err := origin.Read(c.ctx, "items", []uint64{0, 69_999}); err != nil || rows[0].Value != nil || rows[1].Value != nil {
			return err
		}
		return errors.New("the import has published no row")
	})
	c.must(importing.Process.Signal(syscall.SIGSTOP))
	return importing
}

func TestAnImportThatReplacesATableStopsASlowerOne(t *testing.T) {
	c := startForRankers(t)
	slower := c.pauseImport("--writer", "slower")
	c.mustCommand("import", c.checkpointOf(2, 100, 4), "--others", "delete")
	c.expectTableState("items", freshetv1.Receipt_STATE_WHOLE)
	rows := len(c.model())
	c.must(slower.Process.Signal(syscall.SIGCONT))
	if err := slower.Wait(); err == nil || len(c.model()) != rows {
		t.Errorf("the slower import has added %d rows to a whole table, and ended with: %v", len(c.model())-rows, err)
	}
}

// The slower one would delete some of the other's rows, and the table would then pass for whole with the rest.
func TestAnImportStopsASlowerOneThatReplacesItsTable(t *testing.T) {
	c := startForRankers(t)
	slower := c.pauseImport("--writer", "slower", "--others", "delete")
	c.mustCommand("import", c.checkpointOf(2, 70_100, 4))
	c.must(slower.Process.Signal(syscall.SIGCONT))
	if slower.Wait() == nil {
		t.Error("the slower import has gone on over the other's rows")
	}
	c.expectTableState("items", freshetv1.Receipt_STATE_FIRST_LOAD)
}

func TestImportsOfShardsGoOnSideBySideAndAreServedTogether(t *testing.T) {
	c := startForRankers(t)
	origin, publisher := c.origin(), c.publisher("slower")
	slower := &freshetv1.RecordLoadRequest{Name: "shard-2", Writer: "slower", Epoch: publisher.Epoch(), Tables: []string{"items"}}
	c.must(origin.RecordLoad(c.ctx, slower))
	c.mustCommand("import", c.checkpointOf(1, 100, 4))
	c.expectTableState("items", freshetv1.Receipt_STATE_FIRST_LOAD)

	_, err := publisher.Publish(c.ctx, client.Batch{Table: "items", IDs: hundredUsers(100), Weights: make([]float32, 100*4)})
	slower.Finished = true
	c.must(errors.Join(err, origin.RecordLoad(c.ctx, slower)))
	c.expectTableState("items", freshetv1.Receipt_STATE_WHOLE)
	c.awaitItemServed(199)
}

func TestATableIsNotWholeAfterTheFirstOfSeveralImports(t *testing.T) {
	if knownbug.StillFails(t, "passes for whole before its second import") {
		return
	}
	c := startForRankers(t)
	c.mustCommand("import", c.checkpointOf(1, 100, 4))
	receipts, err := c.origin().Receipts(c.ctx, time.Time{}, "items")
	c.must(err)
	c.mustCommand("import", c.checkpointOf(1, 200, 4))
	if receipts["items"].GetState() == freshetv1.Receipt_STATE_WHOLE {
		t.Error("the table passes for whole before its second import")
	}
}

// Otherwise the import would replace rows that the trainer has flushed, and give the table a receipt.
func TestATrainerWithoutInitialRowsStopsAnImportToo(t *testing.T) {
	c := startForRankers(t)
	origin, importer, items := c.origin(), c.publisher("import"), []string{"items"}
	c.mustCommand("import", c.checkpointOf(1, 100, 4), "--writer", "first")
	c.must(origin.RecordLoad(c.ctx, &freshetv1.RecordLoadRequest{Name: "checkpoint", Writer: "import", Epoch: importer.Epoch(), Tables: items}))

	trainer := &freshetv1.RecordLoadRequest{
		Writer: "trainer", Trainer: true, Tables: items, WithoutRows: items, Details: map[string]*freshetv1.LoadedTable{"items": {Parts: 1}},
	}
	c.must(origin.RecordLoad(c.ctx, trainer))
	trainer.Finished = true
	c.must(origin.RecordLoad(c.ctx, trainer))
	if _, err := importer.Publish(c.ctx, client.Batch{Table: "items", IDs: hundredUsers(0), Weights: make([]float32, 100*4)}); !errors.Is(err, client.ErrFenced) {
		t.Errorf("the import's next rows got: %v", err)
	}
	c.expectTableState("items", freshetv1.Receipt_STATE_OPEN)
}
