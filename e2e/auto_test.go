package e2e

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/larkfeed/freshet/client"
)

// The controller looks twice a second, and takes a surge for training after two seconds.
const autoSettings = `cluster: e2e
partitions: 3
groups: 3
staleness: {target: 10s, bound: 10m}
tables:
  - {name: items, format: fp16, dimension: 128, precision: auto}
  - {name: archive, format: fp16, dimension: 128}
  - {name: tower, format: fp32, dense: true, precision: auto}`

const (
	autoRows, autoDimension = 200, 128
	// Exact rows take under a tenth of the one budget, and ten times the other.
	roomyBudget, thinBudget = 20e6, 100e3
)

// walker trains all of its rows by small steps, at most five times a second.
type walker struct {
	cluster
	publisher *client.Publisher
	batch     client.Batch
}

func (c cluster) newWalker() *walker {
	return &walker{cluster: c, publisher: c.publisher("walker"), batch: randomRows("items", 0, autoRows)}
}

func randomRows(table string, first, count int) client.Batch {
	batch := client.Batch{Table: table, Weights: make([]float32, count*autoDimension)}
	for number := range count {
		batch.IDs = append(batch.IDs, idOf(first+number))
	}
	for i := range batch.Weights {
		batch.Weights[i] = float32(0.1 * rand.NormFloat64())
	}
	return batch
}

// step returns the grid that it published on.
func (w *walker) step() client.Grid {
	w.t.Helper()
	time.Sleep(200 * time.Millisecond)
	for i := range w.batch.Weights {
		w.batch.Weights[i] += float32(0.002 * rand.NormFloat64())
	}
	receipt, err := w.publisher.Submit(w.ctx, w.batch)
	w.must(err)
	_, err = receipt.Wait()
	w.must(err)
	return receipt.Grid()
}

func (w *walker) trainUntil(rounded bool) {
	w.t.Helper()
	w.await(func() error {
		if grid := w.step(); (grid.Step > 0) != rounded {
			return fmt.Errorf("the grid is still %+v", grid)
		}
		return nil
	})
}

// trainThrough takes some seconds, for all of which the table must be rounded, or exact.
func (w *walker) trainThrough(what string, rounded bool) {
	w.t.Helper()
	for range 25 {
		if grid := w.step(); (grid.Step > 0) != rounded {
			w.t.Fatalf("%s led to the grid %+v", what, grid)
		}
	}
}

func startAuto(t *testing.T) cluster {
	plan := smallest()
	plan.Settings, plan.Budget, plan.Cuttable = autoSettings, roomyBudget, true
	return start(t, plan)
}

func TestAutoFollowsTheBudgetAndOutlastsItsLeaders(t *testing.T) {
	c := startAuto(t)
	w := c.newWalker()
	c.must(c.SetBudget(c.ctx, "europe", thinBudget))
	w.trainUntil(true)
	if grid, err := w.publisher.Grid(c.ctx, "tower"); err != nil || grid.Step != 0 {
		t.Errorf("the dense table has the grid %+v, and %v", grid, err)
	}

	leader := c.leaderOf(0)
	leader.Kill()
	w.trainThrough("a change of leader", true)
	c.must(leader.Start())
	c.awaitWhole()

	// Now no node remembers any training, so the grid can come only from the log.
	for _, node := range c.Origins {
		node.Kill()
	}
	for _, node := range c.Origins {
		c.must(node.Start())
	}
	c.awaitWhole()
	w = c.newWalker()
	if grid := w.step(); grid.Step == 0 {
		t.Errorf("after a restart of the whole origin the table is exact")
	}

	c.must(c.SetBudget(c.ctx, "europe", roomyBudget))
	w.trainUntil(false)
}

func TestNeitherAnImportNorACutCoarsensAuto(t *testing.T) {
	c := startAuto(t)
	w := c.newWalker()
	w.trainThrough("a link with room", false)

	// The same rows are imported again and again, so that only the mark tells this from training.
	importer := c.publisher("importer")
	imports := []client.Batch{randomRows("items", autoRows, 4000), randomRows("archive", 0, 4000), randomRows("items", autoRows, 4000), randomRows("archive", 0, 4000)}
	stop := c.inBackground(func() error {
		for _, batch := range imports {
			batch.Bulk, batch.Paced = true, true // so that they come faster than the link carries them
			if _, err := importer.Publish(c.ctx, batch); err != nil {
				return err
			}
		}
		time.Sleep(200 * time.Millisecond)
		return nil
	})
	w.trainThrough("an import", false)
	stop()

	c.SetCut("europe", c.Origins, true)
	w.trainThrough("a cut", false)
	c.SetCut("europe", c.Origins, false)
	w.trainThrough("catching up", false)
}
