package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/larkfeed/freshet/client"
)

func (c cluster) widenLinks() {
	text, err := os.ReadFile(c.ConfigPath)
	c.must(err)
	c.must(os.WriteFile(c.ConfigPath, regexp.MustCompile(`budget: \w+`).ReplaceAll(text, []byte("budget: 1Gbps")), 0o600))
}

// beginSlowRollback returns once a rollback is restoring rows, of which it cannot restore all until widenLinks.
func (c cluster) beginSlowRollback(point string) (wait func() error) {
	c.must(c.SetBudget(c.ctx, "europe", 100e3))
	command := c.launch("rollback", "--to", point)
	c.awaitStatus("rollback of base")
	return command.Wait
}

func TestARollbackKeepsItsHistoryWhenTheDisksFill(t *testing.T) {
	c := startWithHistory(t, smallest())
	for _, node := range c.Origins {
		saved := filepath.Join(t.TempDir(), "saved")
		c.must(errors.Join(node.Stop(), os.CopyFS(saved, os.DirFS(node.Data))))
		if err := syscall.Mount("tmpfs", node.Data, "tmpfs", 0, "size=2g"); err != nil {
			t.Skipf("cannot mount a small file system: %v", err)
		}
		t.Cleanup(func() { c.must(syscall.Unmount(node.Data, syscall.MNT_DETACH)) })
		c.must(errors.Join(os.CopyFS(node.Data, os.DirFS(saved)), node.Start()))
		c.awaitReadyz(node)
		c.awaitWhole()
	}
	trainer := newTrainer(c.publisher("trainer"))
	c.publishPages(trainer)
	wanted, point := trainer.model(), c.awaitRestorePoint()
	c.publishPages(trainer)
	c.awaitEqual(trainer)

	wait := c.beginSlowRollback(point)
	for _, node := range c.Origins {
		var disk syscall.Statfs_t
		c.must(syscall.Statfs(node.Data, &disk))
		used := int64(disk.Blocks-disk.Bfree) * disk.Bsize
		c.must(syscall.Mount("tmpfs", node.Data, "tmpfs", syscall.MS_REMOUNT, fmt.Sprint("size=", used+250<<20))) // just below history's reserve
	}
	c.awaitStatus("cannot keep all of origin.history")
	c.widenLinks()
	c.must(wait())
	c.checkRestored(trainer.model(), wanted)
}

func TestDrainedNodesKeepTheirHistoryUntilARollbackHasEnded(t *testing.T) {
	plan := smallest()
	plan.Binary, plan.Origins, plan.History = plainBinary, 6, 45*time.Second
	c := start(t, plan)
	old, fresh := c.Origins[:3], c.Origins[3:]
	c.awaitCommand("drain", fresh[0].Name, fresh[1].Name, fresh[2].Name)
	trainer := newTrainer(c.publisher("trainer"))
	c.publishPages(trainer)
	wanted, point := trainer.model(), c.awaitRestorePoint()
	c.publishPages(trainer)
	c.awaitEqual(trainer)
	c.awaitCommand("drain", old[0].Name, old[1].Name, old[2].Name, "--with", fresh[0].Name+","+fresh[1].Name+","+fresh[2].Name)

	drained := time.Now()
	wait := c.beginSlowRollback(point)
	time.Sleep(time.Until(drained.Add(plan.History + 5*time.Second)))
	c.widenLinks()
	c.must(wait())
	c.checkRestored(trainer.model(), wanted)
	for _, node := range old {
		c.await(func() error {
			if files, _ := filepath.Glob(filepath.Join(node.Data, "undo-*")); len(files) > 0 {
				return fmt.Errorf("%s still keeps %v", node.Name, files)
			}
			return nil
		})
	}
}

func TestARollbackBringsBackAllThatOneRequestHasDeleted(t *testing.T) {
	plan := smallest()
	plan.Binary, plan.Settings = plainBinary, strings.Replace(settings, "groups: 3", "groups: 1", 1)
	c := startWithHistory(t, plan)
	trainer := newTrainer(c.publisher("trainer"))
	c.publishPages(trainer)
	wanted, point := trainer.model(), c.awaitRestorePoint()
	all := client.Batch{Table: "items"}
	for name := range wanted {
		all.Deletes = append(all.Deletes, name.id)
	}
	c.must(trainer.publish(c.ctx, all))
	c.mustCommand("rollback", "--to", point)
	c.checkRestored(trainer.model(), wanted)
}

func TestARollbackOutvotesAWrongRowInOneMembersHistory(t *testing.T) {
	plan := smallest()
	plan.Binary = plainBinary
	c := startWithHistory(t, plan)
	trainer := newTrainer(c.publisher("trainer"))
	group, _ := c.plant(trainer)
	wanted, point := trainer.model(), c.awaitRestorePoint()
	c.forgeInMemory(c.leaderOf(group), trainer, 7, planted(5))
	c.must(trainer.publish(c.ctx, client.Batch{Table: "users", IDs: []uint64{7}, Values: planted(6)}))
	c.mustCommand("rollback", "--to", point)
	c.checkRestored(trainer.model(), wanted)
}
