package e2e

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/tool/local"
)

// retire edits the configuration, and waits until every origin node has taken it.
func (c cluster) retire(table string, retired bool) {
	c.t.Helper()
	text, err := os.ReadFile(c.ConfigPath)
	c.must(err)
	old, new := "{name: "+table+",", "{retired: true, name: "+table+","
	if !retired {
		old, new = new, old
	}
	c.must(os.WriteFile(c.ConfigPath, bytes.Replace(text, []byte(old), []byte(new), 1), 0o600))
	for _, node := range c.Origins {
		directory := freshetv1.NewDirectoryServiceClient(c.dial(node.Address))
		c.await(func() error {
			told, err := directory.Describe(c.ctx, &freshetv1.DescribeRequest{})
			if !slices.ContainsFunc(told.GetTables(), func(t *freshetv1.Table) bool { return t.Name == table && t.Retired == retired }) {
				return errors.Join(err, fmt.Errorf("%s has not taken the edit", node.Name))
			}
			return nil
		})
	}
}

// dropped tells the trainer that a table's rows were deleted after their last publish.
func (t *trainer) dropped(table string) {
	for name := range t.history {
		if name.table == table {
			t.history[name] = append(t.history[name], state{version: t.latest(name).version + 1})
		}
	}
}

// awaitOffDisk waits until no file of a node has a value in it.
func (c cluster) awaitOffDisk(node *local.Process, value []byte) {
	c.t.Helper()
	c.await(func() error {
		files, err := os.ReadDir(node.Data)
		for _, file := range files {
			if data, _ := os.ReadFile(node.Data + "/" + file.Name()); bytes.Contains(data, value) {
				return fmt.Errorf("%s still has a dropped row in %s", node.Name, file.Name())
			}
		}
		return err
	})
}

func TestADroppedTableStaysDroppedThroughOldDisksAndItsNameIsUsedAgain(t *testing.T) {
	plan := smallest()
	plan.Settings += "\nstaleness: {target: 20s, bound: 15m}" // checkpoints are paced by the target
	c := start(t, plan)
	trainer := newTrainer(c.publisher("trainer"))
	witness := newRanker(nil, trainer)
	c.must(trainer.step(c.ctx))
	c.publishBulk(trainer)
	c.awaitAnswers(witness, c.Hosts[0])
	sample := trainer.latest(rowName{"items", idOf(rowsInTable)}).value

	// The whole region misses the drop, and keeps the disks that it had before.
	region := slices.Concat(c.Relays["europe"], c.Hosts)
	backups := map[*local.Process]string{}
	for _, node := range append(region, c.Origins[0]) {
		backups[node] = t.TempDir()
		c.must(errors.Join(node.Stop(), os.CopyFS(backups[node], os.DirFS(node.Data))))
	}
	c.must(c.Origins[0].Start())
	c.retire("items", true)
	if err := trainer.publish(c.ctx, client.Batch{Table: "items", Deletes: []uint64{1}}); status.Code(err) != codes.InvalidArgument {
		t.Fatalf("a publish to a retired table: %v", err)
	}
	c.checkOrigin(trainer) // retiring deletes nothing
	c.mustCommand("drop", "items", "--accept-data-loss")
	trainer.dropped("items")
	c.retire("items", false)
	c.must(trainer.step(c.ctx))

	for round := range 2 {
		for _, node := range region {
			c.must(node.Start())
		}
		c.awaitAnswers(witness, c.Hosts[0])
		c.awaitEqual(trainer)
		c.awaitAnswers(witness, c.Hosts[0])
		c.checkOrigin(trainer)
		if round == 0 {
			for _, node := range c.Processes() {
				node.Kill()
			}
			for node, backup := range backups {
				c.must(restore(node.Data, backup))
			}
			for _, node := range c.Origins {
				c.must(node.Start())
			}
		}
	}
	for _, node := range region {
		c.awaitOffDisk(node, sample)
	}
	c.expectNothingToRepair()
}

func TestNoSlipDropsATable(t *testing.T) {
	c := start(t, smallest())
	trainer := newTrainer(c.publisher("trainer"))
	c.must(trainer.step(c.ctx))
	refused := func(why string, arguments ...string) {
		t.Helper()
		if output, err := c.command(append([]string{"drop"}, arguments...)...); err == nil || !strings.Contains(output, why) {
			t.Errorf("drop %v: %v: %s", arguments, err, output)
		}
	}
	refused("--accept-data-loss", "items")
	refused("unknown table", "item", "--accept-data-loss")
	refused("is in use", "items", "--accept-data-loss")
	for _, node := range c.Origins {
		_, err := freshetv1.NewTableServiceClient(c.dial(node.Address)).Drop(c.ctx, &freshetv1.DropRequest{Table: "items"})
		if status.Code(err) != codes.FailedPrecondition {
			t.Errorf("a drop sent straight to %s: %v", node.Name, err)
		}
	}

	// One node starts from a file in which one table is retired and another missing. The others refuse that file.
	right, err := os.ReadFile(c.ConfigPath)
	c.must(err)
	wrong := strings.NewReplacer("{name: items,", "{retired: true, name: items,", "- {name: words", "# ").Replace(string(right))
	c.must(errors.Join(c.Origins[0].Stop(), os.WriteFile(c.ConfigPath, []byte(wrong), 0o600), c.Origins[0].Start()))
	c.awaitReadyz(c.Origins[0])
	refused("is in use on [origin-2 origin-3]", "items", "--accept-data-loss")

	c.must(errors.Join(c.Origins[0].Stop(), os.WriteFile(c.ConfigPath, right, 0o600), c.Origins[0].Start()))
	c.checkOrigin(trainer)
	c.awaitEqual(trainer)
}

func TestARegionThatWasCutOffDropsATableWithoutItsRowsCrossing(t *testing.T) {
	plan := smallest()
	plan.Cuttable = true
	c := start(t, plan)
	trainer := newTrainer(c.publisher("trainer"))
	c.publishPages(trainer)
	c.awaitEqual(trainer)
	c.SetCut("europe", c.Origins, true)
	c.publishPages(trainer) // a backlog, which must go too
	c.retire("items", true)
	c.mustCommand("drop", "items", "--accept-data-loss")
	trainer.dropped("items")

	crossed := c.crossed()
	c.SetCut("europe", c.Origins, false)
	c.awaitEqual(trainer)
	if extra := c.crossed() - crossed; extra > 8*pagesRows {
		t.Errorf("%.0f bytes crossed, enough to name each row", extra)
	}
	for _, node := range c.Processes() {
		c.await(func() error {
			if rows, bases := c.metric(node, "freshet_row_memory_bytes"), c.metric(node, "freshet_base_memory_bytes"); rows+bases > pagesRows {
				return fmt.Errorf("%s keeps %.0f bytes of rows and %.0f of bases", node.Name, rows, bases)
			}
			return nil
		})
	}
}
