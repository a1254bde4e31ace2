package e2e

import (
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/network/trust"
	"github.com/larkfeed/freshet/internal/tool/local"
)

// In each of these tests `freshet override` may refuse. What it may not do is destroy the last copy of an acknowledged row.

// leaveBehind publishes some users that the first origin node misses, and stops the other two.
// It returns with the first one running, and the group stuck.
func (c cluster) leaveBehind(trainer *trainer, missed func()) {
	survivor, others := c.Origins[0], c.Origins[1:]
	c.publishUsers(trainer, 1, hundredUsers(0), nil)
	c.awaitEqual(trainer)
	c.awaitLogsLevel()
	survivor.Kill()
	missed()
	others[0].Kill()
	others[1].Kill()
	c.must(survivor.Start())
	c.awaitStatus("freshet override")
	time.Sleep(4 * time.Second) // a node that has only just started cannot tell who is up
}

// One disk is lost, which is within the assumptions of promise 1. The other holder of the rows is only down, and comes back.
func TestAnOverrideKeepsWhatAnIntactDiskBringsBack(t *testing.T) {
	t.Parallel()
	for name, override := range map[string]bool{"control": false, "override": true} {
		t.Run(name, func(t *testing.T) {
			plan := smallest()
			plan.Cuttable = true
			c := start(t, plan)
			trainer, ids := newTrainer(c.publisher("trainer")), hundredUsers(50)
			c.leaveBehind(trainer, func() {
				c.SetCut("europe", c.Origins, true)
				c.publishUsers(trainer, 2, ids, nil)
			})
			c.must(os.RemoveAll(c.Origins[1].Data))
			if override {
				output, _ := c.command("override", "--accept-data-loss")
				t.Logf("override says:\n%s", output)
			}
			c.startAll(c.Origins[1:]...)
			c.awaitWhole()
			if override {
				c.mustCommand("import", c.salvageReturned(c.Origins[2]))
			} else {
				c.resume()
			}
			origin := c.origin()
			if err := c.passesWithin(20*time.Second, func() error { return c.originHas(origin, trainer, "users", ids) }); err != nil {
				t.Errorf("origin-3 came back with its disk intact, but %v", err)
			}
		})
	}
}

// Two disks are lost for good. The region has every publish, and is connected to the survivor throughout.
func TestAnOverrideKeepsWhatAConnectedRegionHolds(t *testing.T) {
	c := start(t, smallest())
	trainer, ids := newTrainer(c.publisher("trainer")), hundredUsers(50)
	c.leaveBehind(trainer, func() {
		c.publishUsers(trainer, 2, ids, nil)
		c.awaitEqual(trainer)
	})
	c.awaitEqual(trainer) // the region still serves them
	t.Logf("before the override, status warns: %v", c.status().Warnings)
	output, err := c.command("override", "--accept-data-loss")
	t.Logf("override says:\n%s", output)
	c.restartOn(nil, c.Origins[1:]...)
	if err == nil {
		c.awaitWhole()
	}
	time.Sleep(10 * time.Second) // for the region to follow

	if c.originHas(c.origin(), trainer, "users", ids) == nil {
		return
	}
	for _, node := range c.Serving("europe") {
		rows, kept := c.awaitUsers(node, ids), 0
		for i, id := range ids {
			if string(rows.Value(i)) == string(trainer.latest(rowName{"users", id}).value) {
				kept++
			}
		}
		if kept < len(ids) {
			t.Errorf("%s had the last copy of %d acknowledged rows, and has %d of them left", node.Name, len(ids), kept)
		}
	}
}

// No disk is lost and no node crashes. The operator is on the small side of a cut, and takes the other two nodes for dead.
// They go on acknowledging publishes, while the node that was overridden acknowledges none.
func TestAnOverrideBehindACutKeepsWhatTheMajorityAcknowledges(t *testing.T) {
	t.Parallel()
	for name, override := range map[string]bool{"control": false, "override": true} {
		t.Run(name, func(t *testing.T) {
			c := start(t, smallest())
			lone, majority := c.Origins[0], c.Origins[1:]
			var cables []*tcpCable
			for _, node := range c.Origins {
				cables = append(cables, c.cableTo(node.Address))
			}
			c.restartEdited(c.Origins[:1], majority[0].Address, cables[1].address, majority[1].Address, cables[2].address)
			c.restartEdited(majority, lone.Address, cables[0].address)
			c.awaitWhole()
			// The trainer is on the large side, whichever address it learns for the lone node.
			beside := grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
				if address == lone.Address {
					address = cables[0].address
				}
				return new(net.Dialer).DialContext(ctx, "tcp", address)
			})
			publisher, err := client.NewPublisher(c.ctx, local.Addresses(majority), "trainer", c.As(trust.Trainer), beside)
			c.must(err)
			defer publisher.Close()
			trainer, ids := newTrainer(publisher), hundredUsers(50)
			c.publishUsers(trainer, 1, hundredUsers(0), nil)
			c.awaitEqual(trainer)

			for _, cable := range cables {
				cable.setCut(true)
			}
			time.Sleep(8 * time.Second)
			if override {
				outcomes, err := client.Override(c.ctx, []string{lone.Address}, nil, c.As(trust.Operator))
				t.Logf("override says: %v, %v", outcomes, err)
			}
			c.publishUsers(trainer, 2, ids, nil) // after the override, and on two sound disks
			for _, cable := range cables {
				cable.setCut(false)
			}
			time.Sleep(5 * time.Second)
			c.awaitWhole()
			origin := c.origin()
			if err := c.passesWithin(15*time.Second, func() error { return c.originHas(origin, trainer, "users", ids) }); err != nil {
				t.Errorf("the cut has healed, and %v", err)
			}
		})
	}
}

func TestAnOverrideLetsNoReplacedTrainerBackIn(t *testing.T) {
	c := start(t, smallest())
	replaced := c.publisher("trainer")
	c.leaveBehind(newTrainer(replaced), func() {
		c.publishUsers(newTrainer(c.publisher("trainer")), 2, hundredUsers(0), nil)
	})
	c.overrideWithoutReopening()
	c.restartOn(nil, c.Origins[1:]...)
	c.awaitWhole()
	c.mustCommand("reopen")
	ctx, cancel := context.WithTimeout(c.ctx, 20*time.Second)
	defer cancel()
	if versions, err := replaced.Publish(ctx, client.Batch{Table: "users", IDs: []uint64{7}, Values: planted(9)}); err == nil {
		t.Errorf("a trainer that had been replaced wrote user 7, at version %d", versions[0])
	}
}

// The disk comes back after training has gone on. Its writes and deletes return if the operator merges them, but not over what was published since.
func TestAReturningDiskBringsBackItsDeletesAndOverwritesNothingNewer(t *testing.T) {
	plan := smallest()
	plan.Cuttable = true
	c := start(t, plan)
	trainer, returning := newTrainer(c.publisher("trainer")), c.Origins[2]
	const changed, deleted, writtenSince, added = 1, 2, 3, 1000
	c.leaveBehind(trainer, func() {
		c.SetCut("europe", c.Origins, true)
		c.publishUsers(trainer, 2, []uint64{changed, writtenSince, added}, []uint64{deleted})
	})
	c.must(os.RemoveAll(c.Origins[1].Data))
	c.overrideWithoutReopening()
	c.must(c.Origins[1].Start())
	c.mustCommand("reopen")
	trainer.publisher = c.publisher("restarted")
	c.publishUsers(trainer, 3, []uint64{writtenSince}, nil)

	c.must(returning.Start())
	rescued := c.salvageReturned(returning)
	c.chooseForDoubtful("import", rescued, "merge")
	c.chooseForDoubtful("redelete", rescued, "merge")
	c.must(c.originHas(c.origin(), trainer, "users", []uint64{changed, deleted, writtenSince, added}))
	c.awaitStatus(`has set aside rows that the group may lack, in \S+aside-group-`)
}

// The origin is restored, and writes a row again before a newer disk returns. The override then hides which is newer.
func TestRowsThatCannotBeMergedStayInQuarantineForSalvage(t *testing.T) {
	plan := smallest()
	plan.Cuttable = true
	c := start(t, plan)
	trainer, returning := newTrainer(c.publisher("trainer")), c.Origins[2]
	c.publishUsers(trainer, 1, hundredUsers(0), nil)
	c.SetCut("europe", c.Origins, true)
	backups := c.moveAway(c.Origins...)
	c.restartOn(backups, c.Origins...)
	c.resume()
	c.publishUsers(trainer, 2, hundredUsers(0), nil)
	newer := c.moveAway(c.Origins...)
	c.restartOn(backups, c.Origins...)
	c.resume()
	restarted := newTrainer(c.publisher("restarted"))
	c.publishUsers(restarted, 3, hundredUsers(0), nil)

	c.restartOn(newer, returning)
	c.awaitNotReady(returning, "its log differs")
	c.overrideFrom(c.Origins[0])
	c.awaitWhole()
	for group := range 3 {
		c.awaitStatus(fmt.Sprintf(`aside-group-%d-\S+ .*To load them`, group))
	}
	origin, rescued := c.origin(), t.TempDir()
	c.must(c.originHas(origin, restarted, "users", hundredUsers(0)))

	kept, err := filepath.Glob(filepath.Join(returning.Data, "aside-*"))
	c.must(err)
	if output, err := c.salvage(rescued, kept...); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	c.mustCommand("import", rescued, "--doubtful", "take")
	c.must(c.originHas(origin, trainer, "users", hundredUsers(0)))
}

// The region is behind the disk that comes back. It has a row that was deleted later, and one that was later
// given its old value again. For both the origin already agrees with the disk, and the region's salvage comes last.
func TestAnOlderSalvageUndoesNothingThatAReturningDiskKnew(t *testing.T) {
	plan := smallest()
	plan.Cuttable = true
	c := start(t, plan)
	trainer, returning := newTrainer(c.publisher("trainer")), c.Origins[2]
	const changedBack, deleted = 1, 1000
	ids := []uint64{changedBack, deleted}
	c.leaveBehind(trainer, func() {
		c.publishUsers(trainer, 2, ids, nil)
		c.awaitEqual(trainer)
		c.expectNothingToRepair() // by its end, the region's frontier has passed those rows
		c.SetCut("europe", c.Origins, true)
		c.publishUsers(trainer, 1, []uint64{changedBack}, []uint64{deleted})
	})
	relay, rescued := c.Relays["europe"][0], t.TempDir()
	c.stopAll(relay)
	if output, err := c.salvage(rescued, relay.Data); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	c.must(os.RemoveAll(c.Origins[1].Data))
	c.overrideWithoutReopening()
	c.startAll(c.Origins[1:]...)
	c.mustCommand("import", c.salvageReturned(returning))

	output := c.chooseForDoubtful("import", rescued, "keep")
	if err := c.originHas(c.origin(), trainer, "users", ids); err != nil {
		t.Errorf("%v:\n%s", err, output)
	}
}

// The last copy of some rows is the log of a member whose checkpoints are damaged. It does not say
// which of a trainer's publishes were refused, so the operator has to choose.
func TestTheRowsInADamagedMembersLogCanBeSalvagedAfterAnOverride(t *testing.T) {
	plan := smallest()
	plan.Cuttable = true
	c := start(t, plan)
	trainer, damaged := newTrainer(c.publisher("trainer")), c.Origins[2]
	c.leaveBehind(trainer, func() {
		c.SetCut("europe", c.Origins, true)
		c.publishUsers(trainer, 2, hundredUsers(50), hundredUsers(0)[:10])
	})
	c.must(os.RemoveAll(c.Origins[1].Data))
	for group := range 3 {
		c.must(os.WriteFile(filepath.Join(damaged.Data, fmt.Sprint("group-", group)), []byte("damaged"), 0o600))
	}
	c.startAll(c.Origins[1:]...)
	c.overrideOnceRegionsAreSafe()
	for group := range 3 {
		c.awaitStatus(fmt.Sprintf(`guessed-group-%d-\S+ .*To load them`, group))
	}
	if rows := len(c.model()); rows != 100 {
		t.Errorf("the origin has %d rows before the operator has chosen", rows)
	}
	kept, err := filepath.Glob(filepath.Join(damaged.Data, "guessed-*"))
	c.must(err)
	rescued := t.TempDir()
	if output, err := c.salvageLossCommand(rescued, kept, "--partial").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	if output, err := c.command("import", rescued); err == nil || len(c.model()) != 100 {
		t.Errorf("the import did not ask: %s", output)
	}
	c.mustCommand("import", rescued, "--doubtful", "take")
	c.mustCommand("redelete", rescued, "--doubtful", "take")
	c.must(c.originHas(c.origin(), trainer, "users", append(hundredUsers(0), hundredUsers(50)...)))
}
