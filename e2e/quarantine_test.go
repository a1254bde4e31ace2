package e2e

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/node/config"
	"github.com/larkfeed/freshet/internal/tool/local"
)

// quarantineFolders lists the folders in which relays or hosts keep the rows that an override has replaced.
func (c cluster) quarantineFolders(nodes ...*local.Process) (all []string) {
	for _, node := range nodes {
		folders, err := filepath.Glob(filepath.Join(node.Data, "set-aside-*"))
		c.must(err)
		all = append(all, folders...)
	}
	return all
}

// awaitWellWithoutQuarantinedRows deletes those folders, as an operator does who wants nothing more from them.
// It waits for the override to reach every node first.
func (c cluster) awaitWellWithoutQuarantinedRows() {
	c.t.Helper()
	c.await(func() error {
		for _, warning := range c.status().Warnings {
			if !strings.Contains(warning.Text, "set-aside-") || strings.Contains(warning.Text, "holds publishes") {
				return fmt.Errorf("%s: %s", warning.Subject, warning.Text)
			}
		}
		return nil
	})
	c.await(func() error {
		for _, folder := range c.quarantineFolders(c.Processes()...) {
			_ = os.RemoveAll(folder) // a node may still be writing in it
		}
		if warnings := c.status().Warnings; len(warnings) > 0 {
			return fmt.Errorf("%v", warnings)
		}
		return nil
	})
	c.awaitStatus("All is well")
}

// overrideOnceRegionsAreSafe overrides, and reopens the origin without a salvage.
func (c cluster) overrideOnceRegionsAreSafe() {
	c.t.Helper()
	c.overrideWithoutReopening()
	c.mustCommand("reopen")
}

// overrideWithoutReopening repeats the command for as long as it says that a region is quarantining its rows.
func (c cluster) overrideWithoutReopening() {
	c.t.Helper()
	c.await(func() error {
		output, err := c.command("override", "--accept-data-loss")
		if err != nil && !strings.Contains(output, "being set aside") {
			c.t.Fatal(err)
		}
		return err
	})
}

// salvageQuarantined returns a snapshot of what some nodes have quarantined.
func (c cluster) salvageQuarantined(nodes ...*local.Process) string {
	c.t.Helper()
	snapshot := c.t.TempDir()
	if output, err := c.salvageLossCommand(snapshot, c.quarantineFolders(nodes...), "--partial").CombinedOutput(); err != nil {
		c.t.Fatalf("%v: %s", err, output)
	}
	return snapshot
}

// expectNoAcknowledgement fails if a publisher gets any row acknowledged within a few seconds.
func (c cluster) expectNoAcknowledgement(publisher *client.Publisher) {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.ctx, 6*time.Second)
	defer cancel()
	if versions, _ := publisher.Publish(ctx, client.Batch{Table: "users", Deletes: hundredUsers(5000)}); slices.Max(append(versions, 0)) != 0 {
		c.t.Fatal("a row was acknowledged")
	}
}

// In the end no running node has the lost rows, or has ever had them. Only the origin's log and the host's folder remember.
func TestNobodyGoesBackwardOnceTheCopiesThatWereAheadAreGone(t *testing.T) {
	c := start(t, smallest())
	trainer, ids := newTrainer(c.publisher("trainer")), hundredUsers(0)
	witness := forwardWitness{c, ids, map[*local.Process][]uint64{}}
	c.publishUsers(trainer, 1, ids, nil)
	backups := c.backUpOrigin()
	c.publishUsers(trainer, 2, ids, nil)
	c.awaitEqual(trainer)
	for _, node := range c.Serving("europe") {
		witness.look(node)
	}
	c.restartOn(backups, c.Origins...)
	c.awaitStatus(`(?s)europe-relay-1: holds publishes that the origin has lost, in groups 0, 1, 2.*europe-relay-2: holds publishes that the origin has lost, in groups 0, 1, 2`)
	c.expectNoAcknowledgement(trainer.publisher)
	ctx, cancel := context.WithTimeout(c.ctx, 2*time.Second)
	defer cancel()
	if _, err := c.origin().Read(ctx, "users", ids); err == nil {
		t.Error("the origin answers a read from the backup")
	}

	for _, node := range c.Processes() {
		node.Kill()
	}
	c.startAll(c.Origins...)
	c.restartOn(nil, c.Serving("europe")...)
	c.awaitWhole()
	c.expectNoAcknowledgement(trainer.publisher)
	for _, node := range c.Serving("europe") {
		if _, err := c.lookUpOnce(node, "users", ids); err == nil {
			t.Errorf("%s answers from the backup", node.Name)
		}
	}
	c.awaitStatus(`holds publishes that the origin has lost, in groups 0, 1, 2`)
	c.mustCommand("override", "--accept-data-loss")
	c.mustCommand("reopen")
	for _, node := range c.Serving("europe") {
		witness.awaitOrigins(node)
	}
}

// The host crashes before the origin is restored, so it never learns of the loss while it has the rows.
func TestAHostsFolderRemembersEnoughForItToRefuse(t *testing.T) {
	c := start(t, smallest())
	trainer, host, ids := newTrainer(c.publisher("trainer")), c.Hosts[0], hundredUsers(0)
	witness := forwardWitness{c, ids, map[*local.Process][]uint64{}}
	c.publishUsers(trainer, 1, ids, nil)
	backups := c.backUpOrigin()
	c.publishUsers(trainer, 2, ids, nil)
	c.awaitEqual(trainer)
	witness.look(host)
	c.expectNothingToRepair() // by its end, the host has had marks above those rows
	time.Sleep(3 * time.Second)
	host.Kill()

	c.resumeOnBackupsAndEmptyRelays(backups)
	c.awaitUsers(c.Relays["europe"][0], ids)
	restarted := c.publisher("restarted")
	c.must(host.Start())
	c.awaitStatus(`europe-host-1: refuses lookups, because this node has seen publishes that the origin has lost`)
	if rows, err := c.lookUpOnce(host, "users", ids); err == nil {
		t.Fatalf("the host answers at version %d, after %d", rows.Versions[0], witness.served[host][0])
	}
	c.awaitStatus(`a host of europe-relay-\d: holds publishes that the origin has lost, in groups 0, 1, 2`)
	c.expectNoAcknowledgement(restarted) // its folder has the seals too
	c.mustCommand("override", "--accept-data-loss")
	c.mustCommand("reopen")
	witness.awaitOrigins(host)
}

// The trainer runs across the restore, and the relays take longer to come back than the election does.
func TestARestoredOriginWaitsForRelaysThatAreSlowToConnect(t *testing.T) {
	plan := smallest()
	plan.Cuttable = true
	c := start(t, plan)
	trainer := newTrainer(c.publisher("trainer"))
	backups := c.backUpOrigin()
	c.publishUsers(trainer, 1, hundredUsers(0), nil)
	c.awaitEqual(trainer)
	c.SetCut("europe", c.Origins, true)
	c.restartOn(backups, c.Origins...)
	defer time.AfterFunc(4*time.Second, func() { c.SetCut("europe", c.Origins, false) }).Stop()
	c.expectNoAcknowledgement(trainer.publisher)
	c.awaitStatus(`holds publishes that the origin has lost`)
}

// restoreOutOfReach restores the origin, and keeps every region away from it for some tries at a publish.
func restoreOutOfReach(t *testing.T, tries int, regions ...string) {
	plan := smallest()
	plan.Regions, plan.Copies, plan.Cuttable = regions, 0, true
	c := start(t, plan)
	trainer := newTrainer(c.publisher("trainer"))
	backups := c.backUpOrigin()
	c.publishUsers(trainer, 1, hundredUsers(0), nil)
	c.awaitEqual(trainer)
	for _, region := range regions {
		c.SetCut(region, c.Origins, true)
	}
	c.restartOn(backups, c.Origins...)
	for range tries {
		c.expectNoAcknowledgement(trainer.publisher)
	}
	c.SetCut(regions[0], c.Origins, false)
	c.awaitStatus(`holds publishes that the origin has lost`)
	c.expectNoAcknowledgement(trainer.publisher)
}

func TestARestoredOriginWaitsForTheWordOfARegion(t *testing.T) {
	restoreOutOfReach(t, 3, "asia", "europe")
}

func TestARestoredOriginWaitsForTheWordOfItsOnlyRegion(t *testing.T) {
	restoreOutOfReach(t, 20, "europe")
}

func TestARestartedOriginGoesOnWithoutARegionOnlyOnTheOperatorsWord(t *testing.T) {
	plan := smallest()
	plan.Regions, plan.Copies, plan.Cuttable = []string{"asia", "europe"}, 0, true
	c := start(t, plan)
	trainer := newTrainer(c.publisher("trainer"))
	c.SetCut("asia", c.Origins, true)
	c.stopAll(c.Origins...)
	c.startAll(c.Origins...)
	c.awaitStatus(`has not heard from asia-relay-1, asia-relay-2: start`)
	c.expectNoAcknowledgement(trainer.publisher)
	if output := c.resume(); !strings.Contains(output, "group 2: goes on without the word of asia-relay-1, asia-relay-2") {
		t.Errorf("resume says: %s", output)
	}
	c.publishUsers(trainer, 1, hundredUsers(0), nil)

	// Nodes that restart one at a time need no region at all.
	c.SetCut("europe", c.Origins, true)
	for _, node := range c.Origins {
		c.stopAll(node)
		c.startAll(node)
		c.awaitReadyz(node)
	}
	c.publishUsers(trainer, 2, hundredUsers(0), nil)
}

func TestADeleteThatOnlyARegionHasOutlivesARestore(t *testing.T) {
	c := start(t, smallest())
	trainer, ids := newTrainer(c.publisher("trainer")), hundredUsers(0)
	c.publishUsers(trainer, 1, ids, nil)
	backups := c.backUpOrigin()
	c.publishUsers(trainer, 2, ids[:50], ids[50:])
	c.awaitEqual(trainer)
	c.restartOn(backups, c.Origins...)
	c.awaitStatus(`holds publishes that the origin has lost, in groups 0, 1, 2`)
	relays := c.Relays["europe"]
	c.stopAll(relays...)
	snapshot := t.TempDir()
	if output, err := c.salvageLossCommand(snapshot, []string{relays[0].Data, relays[1].Data}, "--partial").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	c.startAll(relays...)
	c.overrideOnceRegionsAreSafe()
	if output := c.mustCommand("import", snapshot); !strings.Contains(output, "has 50 rows that the salvaged copies had deleted") || len(c.model()) != 100 {
		t.Errorf("the import left %d rows, and said: %s", len(c.model()), output)
	}
	c.mustCommand("redelete", snapshot)
	if back := len(c.model()) - len(trainer.model()); back > 0 {
		t.Errorf("%d deleted rows are back", back)
	}
}

// Group 0 has lost all three members. The other two nodes have rows of other groups that no region has been sent.
func TestTheOtherGroupsRowsOutliveTheLossOfOneGroup(t *testing.T) {
	plan := smallest()
	plan.Origins = 5
	c := start(t, plan)
	c.stopAll(c.Relays["europe"]...)
	c.publishUsers(newTrainer(c.publisher("trainer")), 1, hundredUsers(0), nil)
	c.stopAll(c.Origins...)
	snapshot := t.TempDir()
	output, err := c.salvageLossCommand(snapshot, []string{c.Origins[3].Data, c.Origins[4].Data}, "--partial").CombinedOutput()
	if err != nil || c.salvageLossRows(snapshot, "users") == 0 {
		t.Errorf("no row was salvaged: %v: %s", err, output)
	}
}

// This is docs/recovery.md's "The origin is empty", with every row counted. The region has the lost group's rows, and old ones of the others.
func TestANewClusterGetsEveryRowThatOutlivedOneGroup(t *testing.T) {
	plan := smallest()
	plan.Origins = 5
	c := start(t, plan)
	trainer, relays := newTrainer(c.publisher("trainer")), c.Relays["europe"]
	c.publishUsers(trainer, 1, hundredUsers(0), nil)
	c.awaitEqual(trainer)
	c.stopAll(relays...)
	cluster, err := config.Load(c.ConfigPath)
	c.must(err)
	users, err := cluster.Table("users")
	c.must(err)
	outsideGroup0 := func(ids []uint64) []uint64 {
		return slices.DeleteFunc(ids, func(id uint64) bool { return cluster.Shape().GroupOf(users.ID().Key(id)) == 0 })
	}
	c.publishUsers(trainer, 2, outsideGroup0(hundredUsers(50)), outsideGroup0(hundredUsers(0)[:20]))
	// Of some groups only one member will be left, which need not be one of the two that acknowledged.
	for _, node := range c.Origins[3:] {
		c.stopAll(node)
		c.startAll(node)
		c.awaitReadyz(node)
	}
	for _, node := range c.Origins {
		node.Kill()
	}

	rescued := t.TempDir()
	if output, err := c.salvage(rescued, c.Origins[3].Data, relays[0].Data, c.Origins[4].Data, relays[1].Data); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	for _, node := range c.Origins {
		c.must(os.RemoveAll(node.Data))
	}
	c.startAll(c.Origins...)
	c.await(func() error {
		_, err := c.command("init", "--abandon-regions")
		return err
	})
	c.mustCommand("import", rescued)
	c.must(c.originHas(c.origin(), trainer, "users", slices.Concat(hundredUsers(0), outsideGroup0(hundredUsers(100)[:50]))))
}

// The host cannot write its folder for a while, which stands for one that the override has yet to reach.
func TestStatusSaysThatAnOverrideIsUnfinishedUntilTheLastHostHasQuarantinedItsRows(t *testing.T) {
	c := start(t, smallest())
	trainer := newTrainer(c.publisher("trainer"))
	backups := c.backUpOrigin()
	c.publishUsers(trainer, 1, hundredUsers(0), nil)
	c.awaitEqual(trainer)
	obstacle := filepath.Join(c.Hosts[0].Data, "set-aside-1")
	c.must(os.WriteFile(obstacle, nil, 0o600))
	c.restartOn(backups, c.Origins...)
	c.awaitStatus(`holds publishes that the origin has lost, in groups 0, 1, 2`)
	c.overrideOnceRegionsAreSafe()
	c.awaitStatus(`cannot set aside rows`)
	c.awaitStatus(`yet to follow the last override`)
	c.must(os.Remove(obstacle))
	c.await(func() error {
		for _, warning := range c.status().Warnings {
			if warning.Code == "override_unfinished" {
				return fmt.Errorf("%s: %s", warning.Subject, warning.Text)
			}
		}
		return nil
	})
	if rows := c.salvageLossRows(c.salvageQuarantined(c.Hosts[0]), "users"); rows != 100 {
		t.Errorf("the host has set aside %d rows of 100", rows)
	}
}
