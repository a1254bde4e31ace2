package e2e

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/tool/local"
)

// originsWithBytesOnDisk names the origin nodes that have some bytes in any file.
func (c cluster) originsWithBytesOnDisk(wanted []byte) (holders []string) {
	for _, node := range c.Origins {
		names, _ := filepath.Glob(filepath.Join(node.Data, "*"))
		for _, name := range names {
			if contents, _ := os.ReadFile(name); bytes.Contains(contents, wanted) {
				holders = append(holders, node.Name)
				break
			}
		}
	}
	return holders
}

// awaitLeaderOfOnlyGroup returns the node that leads group 0.
func (c cluster) awaitLeaderOfOnlyGroup() (leader *local.Process) {
	c.t.Helper()
	c.await(func() error {
		status, err := c.askStatus()
		for _, node := range c.Origins {
			if err == nil && status.Groups[0].Leader == node.Name {
				leader = node
				return nil
			}
		}
		return fmt.Errorf("the group has no leader (%v)", err)
	})
	return leader
}

// expectTwoDisksWithoutOneFollower stops the follower that is not the given node, and publishes a row.
// The leader and that node are still a quorum, so the row must be acknowledged, and on both of their disks.
func (c cluster) expectTwoDisksWithoutOneFollower(returned *local.Process) {
	c.t.Helper()
	publisher := c.publisher("after")
	c.awaitReadyz(returned)
	time.Sleep(5 * time.Second) // for it to catch up, or to give up its data and take a snapshot
	c.awaitWhole()
	leader := c.awaitLeaderOfOnlyGroup()
	for _, node := range c.Origins {
		if node != leader && node != returned {
			node.Kill()
			break
		}
	}
	ctx, cancel := context.WithTimeout(c.ctx, 30*time.Second)
	defer cancel()
	value := client.Encode(nil, client.FP32, []float32{1234.5, 2345.6, 3456.7, 4567.8})
	versions, err := publisher.Publish(ctx, client.Batch{Table: "users", IDs: []uint64{1 << 40}, Values: value})
	c.must(err)
	time.Sleep(2 * time.Second)
	if holders := c.originsWithBytesOnDisk(value); len(holders) < 2 {
		c.t.Errorf("version %d was acknowledged, and 2 s later it is only on the disk of %v", versions[0], holders)
	}
}

// Two members go on without the third, and lose what only that one holds, as the operator has accepted.
// The third then comes back. It must give up its data, and every later publish must be on two disks.
func TestAPublishIsOnTwoDisksAfterTheAbsentMemberOfAnOverrideReturns(t *testing.T) {
	t.Parallel()
	for name, rolledBack := range map[string]bool{"the override lost entries": true, "control: it lost none": false} {
		t.Run(name, func(t *testing.T) {
			plan := smallest()
			plan.Binary, plan.Copies = plainBinary, 0
			plan.Settings = "cluster: e2e\npartitions: 1\ngroups: 1\ntables:\n  - {name: users, format: fp32, dimension: 4}"
			c := start(t, plan)
			forgetter, laggard, absent := c.Origins[0], c.Origins[1], c.Origins[2]
			trainer := newTrainer(c.publisher("trainer"))
			c.publishUsers(trainer, 1, []uint64{0}, nil)
			forgetter.Kill()
			backup := t.TempDir()
			c.must(os.CopyFS(backup, os.DirFS(forgetter.Data)))
			c.must(forgetter.Start())
			c.awaitReadyz(forgetter)
			c.awaitWhole()

			laggard.Kill()
			for id := range uint64(500) {
				c.publishUsers(trainer, 2, []uint64{id}, nil)
			}
			absent.Kill()
			forgetter.Kill()
			if rolledBack {
				c.must(os.RemoveAll(forgetter.Data))
				c.must(os.CopyFS(forgetter.Data, os.DirFS(backup)))
			}
			c.startAll(forgetter, laggard)
			c.checkStuck(trainer.publisher, "freshet override")
			c.overrideOnceRegionsAreSafe()
			c.awaitLeaderOfOnlyGroup()

			c.must(absent.Start())
			c.expectTwoDisksWithoutOneFollower(absent)
		})
	}
}

// The whole origin was started on a backup by mistake. docs/recovery.md says to restart it on the newer folders, and
// docs/upgrade.md to restart one node at a time. Publishes must still be on two disks meanwhile, so the node on
// its newer folder counts for nothing until an override. The region is cut off, or it would stop all publishes by itself.
func TestAPublishIsOnTwoDisksWhileAnOriginGoesBackToItsNewerFolders(t *testing.T) {
	plan := smallest()
	plan.Binary, plan.Copies, plan.Cuttable = plainBinary, 0, true
	plan.Settings = "cluster: e2e\npartitions: 1\ngroups: 1\ntables:\n  - {name: users, format: fp32, dimension: 4}"
	c := start(t, plan)
	trainer := newTrainer(c.publisher("trainer"))
	c.publishUsers(trainer, 1, []uint64{0}, nil)
	c.SetCut("europe", c.Origins, true)
	backups := c.moveAway(c.Origins...)
	c.restartOn(backups, c.Origins...)
	c.resume()
	for id := range uint64(500) {
		c.publishUsers(trainer, 2, []uint64{id}, nil)
	}
	newer := c.moveAway(c.Origins...)
	c.restartOn(backups, c.Origins...)
	c.resume()
	c.awaitWhole()

	returned := c.Origins[2]
	c.restartOn(newer, returned)
	publisher := c.publisher("meanwhile")
	c.awaitNotReady(returned, "its log differs")
	follower := c.Origins[1]
	if c.awaitLeaderOfOnlyGroup() == follower {
		follower = c.Origins[0]
	}
	follower.Kill()
	c.checkStuck(publisher, "its log differs")

	c.must(follower.Start())
	c.overrideFrom(follower)
	c.expectTwoDisksWithoutOneFollower(returned)
}

// As in TestAPublishIsOnTwoDisksAfterTheAbsentMemberOfAnOverrideReturns, but the two that go on elect a leader in a term that the absent member has seen too.
// Its lost entries then pass for theirs. It must not come to lead without what was acknowledged after the override.
func TestTheAbsentMemberOfAnOverrideNeverLeadsWithItsLostLog(t *testing.T) {
	t.Parallel()
	for name, rolledBack := range map[string]bool{"the override lost entries": true, "control: it lost none": false} {
		t.Run(name, func(t *testing.T) {
			plan := smallest()
			plan.Binary, plan.Copies = plainBinary, 0
			// With so many partitions a comparison of the members takes some seconds. One of 100 GB takes half an hour.
			plan.Settings = "cluster: e2e\npartitions: 256\ngroups: 1\ntables:\n  - {name: users, format: fp32, dimension: 4}"
			c := start(t, plan)
			absent, laggard, forgetter := c.Origins[0], c.Origins[1], c.Origins[2]
			trainer := newTrainer(c.publisher("trainer"))
			c.publishUsers(trainer, 1, []uint64{0}, nil)
			backups := map[*local.Process]string{laggard: t.TempDir(), forgetter: t.TempDir()}
			for node, backup := range backups {
				c.freeze(node)
				c.must(os.CopyFS(backup, os.DirFS(node.Data)))
				c.thaw(node)
			}

			// The laggard dies as the leader, so it never hears of the next term. It is whichever of the two wins.
			c.awaitLeading(absent, 1)
			c.freeze(absent)
			c.await(func() error {
				if c.metric(laggard, `freshet_group_leading{group="0"}`) != 1 {
					laggard, forgetter = forgetter, laggard
					return fmt.Errorf("%s does not lead", forgetter.Name)
				}
				return nil
			})
			c.thaw(absent)
			time.Sleep(time.Second)
			laggard.Kill()
			for id := range uint64(300) {
				c.publishUsers(trainer, 2, []uint64{id}, nil)
			}
			absent.Kill()
			forgetter.Kill()
			if rolledBack {
				c.must(os.RemoveAll(forgetter.Data))
				c.must(os.CopyFS(forgetter.Data, os.DirFS(backups[forgetter])))
			}
			c.startAll(forgetter, laggard)
			c.checkStuck(trainer.publisher, "freshet override")
			c.overrideOnceRegionsAreSafe()

			restarted := newTrainer(c.publisher("restarted"))
			var ids []uint64
			for id := uint64(1000); id < 1600; id++ {
				c.publishUsers(restarted, 3, []uint64{id}, nil)
				ids = append(ids, id)
			}
			c.must(absent.Start())
			origin := c.origin()
			for began := time.Now(); time.Since(began) < 25*time.Second; time.Sleep(200 * time.Millisecond) {
				rows, err := origin.Read(c.ctx, "users", ids)
				c.must(err)
				missing, lower := 0, 0
				for i, got := range rows {
					if want := restarted.latest(rowName{"users", ids[i]}); !bytes.Equal(got.Value, want.value) {
						missing++
					} else if got.Version < want.version {
						lower++
					}
				}
				if missing+lower > 0 {
					t.Fatalf("%v after %s came back, of %d rows acknowledged after the override the origin lacks %d, and has %d under a lower version. Its leader is %s",
						time.Since(began).Round(time.Second), absent.Name, len(ids), missing, lower, c.status().Groups[0].Leader)
				}
			}
		})
	}
}

// The whole origin was started on a backup by mistake, and the trainer ran on for a while.
// docs/recovery.md says that what was published onto the backup is lost when the origin goes back,
// and that nothing is deleted. So the newer folders' rows must be there in the end.
func TestGoingBackToTheNewerFoldersNodeByNodeKeepsTheirRows(t *testing.T) {
	t.Parallel()
	for name, nodeByNode := range map[string]bool{"node by node": true, "control: all at once": false} {
		t.Run(name, func(t *testing.T) {
			plan := smallest()
			plan.Binary, plan.Copies, plan.Cuttable = plainBinary, 0, true
			plan.Settings = "cluster: e2e\npartitions: 1\ngroups: 1\ntables:\n  - {name: users, format: fp32, dimension: 4}\n  - {name: tower, format: fp32, dense: true}"
			c := start(t, plan)
			trainer := newTrainer(c.publisher("trainer"))
			c.publishUsers(trainer, 1, []uint64{0}, nil)
			backups := c.moveAway(c.Origins...)
			c.restartOn(backups, c.Origins...)
			c.publishUsers(trainer, 2, []uint64{0}, nil)
			c.awaitEqual(trainer)
			newer := c.moveAway(c.Origins...)

			c.SetCut("europe", c.Origins, true) // or it would stop the publishes
			c.restartOn(backups, c.Origins...)
			c.resume()
			for range 250 { // enough for three rounds of checkpoints
				_, err := trainer.publisher.Publish(c.ctx, client.Batch{Table: "tower", IDs: []uint64{0}, Values: make([]byte, 1<<20)})
				c.must(err)
			}
			c.SetCut("europe", c.Origins, false)
			c.awaitStatus("restart it on the newest")

			if nodeByNode {
				for i, node := range c.Origins {
					c.restartOn(newer, node)
					if i < len(c.Origins)-1 {
						c.awaitNotReady(node, "its log differs")
					} else {
						c.awaitReadyz(node)
					}
					time.Sleep(3 * time.Second)
				}
			} else {
				c.restartOn(newer, c.Origins...)
			}
			rows, err := c.origin().Read(c.ctx, "users", []uint64{0})
			c.must(err)
			if want := trainer.latest(rowName{"users", 0}); !bytes.Equal(rows[0].Value, want.value) {
				t.Errorf("every node is on its newer folder, and the row is at version %d and not %d", rows[0].Version, want.version)
			}
		})
	}
}
