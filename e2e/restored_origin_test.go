package e2e

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/network/trust"
	"github.com/larkfeed/freshet/internal/tool/local"
)

// backUpOrigin restarts the origin, and returns copies of its folders.
func (c cluster) backUpOrigin() map[*local.Process]string {
	backups := c.moveAway(c.Origins...)
	c.restartOn(backups, c.Origins...)
	c.awaitWhole()
	return backups
}

// The origin is started on old volumes by mistake, and says so. The operator follows the first remedy of docs/recovery.md.
func TestAnOriginThatKnowsItIsBehindAcknowledgesNothingThatItsRemedyLoses(t *testing.T) {
	c := start(t, smallest())
	trainer, ids := newTrainer(c.publisher("trainer")), hundredUsers(2000)
	c.publishUsers(trainer, 1, hundredUsers(0), nil)
	backups := c.backUpOrigin()
	c.publishUsers(trainer, 2, hundredUsers(1000), nil)
	c.awaitEqual(trainer)

	newer := c.moveAway(c.Origins...)
	c.restartOn(backups, c.Origins...)
	c.awaitStatus(`holds publishes that the origin has lost, in groups 0, 1, 2`)
	ctx, cancel := context.WithTimeout(c.ctx, 10*time.Second)
	defer cancel()
	publisher, err := client.NewPublisher(ctx, local.Addresses(c.Origins), "restarted", c.As(trust.Trainer))
	if err != nil {
		return // nothing is acknowledged, so nothing can be lost
	}
	defer publisher.Close()
	trainer.publisher = publisher
	if trainer.publish(ctx, client.Batch{Table: "users", IDs: ids, Values: bytes.Repeat(planted(3), len(ids))}) != nil {
		return
	}

	c.restartOn(newer, c.Origins...)
	c.awaitWhole()
	c.awaitStatus("All is well")
	if err := c.originHas(c.origin(), trainer, "users", ids); err != nil {
		t.Errorf("all is well, but %v", err)
	}
}

// overfillLink publishes far more items than the link to Europe can carry in the time of a test.
func (c cluster) overfillLink(trainer *trainer) (ids []uint64) {
	c.publishUsers(trainer, 1, hundredUsers(0), nil)
	c.awaitEqual(trainer)
	c.must(c.SetBudget(c.ctx, "europe", 200e3))
	batch := randomRows("items", 0, 20_000)
	batch.Values, batch.Weights = client.Encode(nil, client.FP16, batch.Weights), nil
	c.must(trainer.publish(c.ctx, batch))
	return batch.IDs
}

// On a full link a region always lacks rows that a recent backup has. The operator follows the second remedy
// of docs/recovery.md: "To keep the region's rows, salvage them, override as below, and import them."
func TestKeepingARegionsRowsDeletesNoneThatTheBackupHas(t *testing.T) {
	c := start(t, smallest())
	trainer, relays, rescued := newTrainer(c.publisher("trainer")), c.Relays["europe"], t.TempDir()
	items := c.overfillLink(trainer)
	backups := c.backUpOrigin()
	c.publishUsers(trainer, 2, hundredUsers(1000), nil)
	var crossed int
	c.await(func() error {
		crossed = slices.Index(c.awaitUsers(relays[0], hundredUsers(1000)).Found, true)
		if crossed < 0 {
			return fmt.Errorf("the region has nothing from after the backup")
		}
		return nil
	})
	c.restartOn(backups, c.Origins...)
	c.awaitStatus(`holds publishes that the origin has lost`)

	c.stopAll(relays...)
	output, err := c.salvage(rescued, relays[0].Data, relays[1].Data)
	if err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	c.startAll(relays...)
	c.awaitStatus(`holds publishes that the origin has lost`)
	c.mustCommand("override", "--accept-data-loss")
	c.mustCommand("reopen")
	origin := c.origin()
	c.must(c.passesWithin(20*time.Second, func() error { return c.originHas(origin, trainer, "items", items) }))

	said := c.mustCommand("import", rescued, "--unpaced") // the link stays full for longer than the test
	t.Logf("import says:\n%s", said)
	if err := c.originHas(origin, trainer, "items", items); err != nil {
		t.Errorf("the backup had them all, but after the import, %v", err)
	}
	if rows, err := origin.Read(c.ctx, "users", hundredUsers(1000)); err != nil || rows[crossed].Value == nil {
		t.Errorf("the import left out a row that only the region had: %v", err)
	}
}

// On a full link a frontier stands still while rows arrive. So a copy's frontier does not say whether it is the newest.
func TestSalvageKeepsEveryRowThatAnyFolderHas(t *testing.T) {
	c := start(t, smallest())
	trainer, relays := newTrainer(c.publisher("trainer")), c.Relays["europe"]
	items := c.overfillLink(trainer)
	served := func() (ids []uint64) {
		c.await(func() error {
			rows, err := c.lookUpOnce(relays[1], "items", items)
			ids = nil
			for i := 0; err == nil && i < len(items); i++ {
				if rows.Found[i] {
					ids = append(ids, items[i])
				}
			}
			return err
		})
		return ids
	}
	c.stopAll(relays[0])
	before := len(served())
	c.await(func() error {
		if now := len(served()); now < before+300 {
			return fmt.Errorf("only %d more rows have arrived", now-before)
		}
		return nil
	})
	inRegion := served()
	c.stopAll(relays[1])

	for _, order := range [][]*local.Process{{relays[1], relays[0]}, {relays[0], relays[1]}} {
		rescued := t.TempDir()
		if output, err := c.salvage(rescued, order[0].Data, order[1].Data); err != nil {
			t.Fatalf("%v: %s", err, output)
		}
		files, missing := strings.Join(slices.Collect(maps.Values(c.contents(rescued))), ""), 0
		for _, id := range inRegion {
			if !strings.Contains(files, string(trainer.latest(rowName{"items", id}).value)) {
				missing++
			}
		}
		if missing > 0 {
			t.Errorf("salvage --data %s,%s leaves out %d of the %d rows that %s had served", order[0].Name, order[1].Name, missing, len(inRegion), relays[1].Name)
		}
	}
}

// onlyTheHostIsAhead has every node serve some users, and then restores the origin and empties the relays.
func onlyTheHostIsAhead(t *testing.T) (c cluster, ids []uint64, served []uint64) {
	c = start(t, smallest())
	trainer, ids := newTrainer(c.publisher("trainer")), hundredUsers(0)
	c.publishUsers(trainer, 1, ids, nil)
	backups := c.backUpOrigin()
	c.publishUsers(trainer, 2, ids, nil)
	c.awaitEqual(trainer)
	c.expectNothingToRepair() // by its end, the region's frontier has passed those rows
	served = c.awaitUsers(c.Hosts[0], ids).Versions
	c.resumeOnBackupsAndEmptyRelays(backups)
	c.awaitStatus(`europe-host-1: holds publishes that the origin has lost`)
	return c, ids, served
}

func goneBack(rows *client.Rows, served []uint64) (count int) {
	for i, version := range served {
		if rows.Versions[i] < version {
			count++
		}
	}
	return count
}

func TestARelayDoesNotGoBackwardWhileItsHostSaysThatTheOriginIsBehind(t *testing.T) {
	c, ids, served := onlyTheHostIsAhead(t)
	time.Sleep(3 * time.Second)
	for _, relay := range c.Relays["europe"] {
		if rows, err := c.lookUpOnce(relay, "users", ids); err == nil && goneBack(rows, served) > 0 {
			t.Errorf("%s has gone back for %d of %d users: user 0 from version %d to %d", relay.Name, goneBack(rows, served), len(ids), served[0], rows.Versions[0])
		}
	}
}

// docs/recovery.md has the operator restart such a host on an empty folder.
func TestAnOverrideTakesAHostForwardWhenOnlyHostsAreAhead(t *testing.T) {
	c, ids, served := onlyTheHostIsAhead(t)
	output, _ := c.command("override", "--accept-data-loss")
	t.Logf("override says:\n%s", output)
	c.mustCommand("reopen")
	host := c.Hosts[0]
	c.startEmpty(host)
	if rows := c.awaitUsers(host, ids); goneBack(rows, served) > 0 {
		t.Errorf("%s has gone back for %d of %d users: user 0 from version %d to %d", host.Name, goneBack(rows, served), len(ids), served[0], rows.Versions[0])
	}
}

// The host has told status that it holds publishes which the origin has lost, and its relays are empty.
func TestAHostThatKnowsItHasTheLastCopyKeepsItThroughACrash(t *testing.T) {
	c, ids, _ := onlyTheHostIsAhead(t)
	host, rescued := c.Hosts[0], t.TempDir()
	last := c.awaitUsers(host, ids).Value(0)
	time.Sleep(20 * time.Second)
	host.Kill()
	output, err := c.salvage(rescued, host.Data)
	if files := strings.Join(slices.Collect(maps.Values(c.contents(rescued))), ""); !strings.Contains(files, string(last)) {
		t.Errorf("the last copy is gone. salvage says (%v): %s", err, output)
	}
}

// loseAnEdit has the origin record an edit of its file, and the region learn it. Then the origin is restored
// from a backup that is older, on a file with other edits, and overridden.
func (c cluster) loseAnEdit(lost, afterwards []string) *trainer {
	trainer := newTrainer(c.publisher("trainer"))
	c.publishUsers(trainer, 1, hundredUsers(0), nil)
	backups := c.backUpOrigin()
	c.restartEdited(c.Origins, lost...)
	c.awaitWhole()
	time.Sleep(5 * time.Second) // for the record to be made
	c.publishUsers(trainer, 2, hundredUsers(0), nil)
	c.awaitEqual(trainer)

	c.stopAll(c.Origins...)
	c.writeEdited(c.ConfigPath, afterwards...)
	c.must(c.SpreadConfig())
	for _, node := range c.Origins {
		node.SetFlag("--config", c.ConfigPath)
	}
	c.restartOn(backups, c.Origins...)
	c.awaitStatus(`holds publishes that the origin has lost, in groups 0, 1, 2`)
	c.mustCommand("override", "--accept-data-loss")
	c.mustCommand("reopen")
	trainer = newTrainer(c.publisher("restarted"))
	c.publishUsers(trainer, 3, hundredUsers(0), nil)
	c.awaitEqual(trainer)
	return trainer
}

// The runbook suggests `bound: off` for an outage of the origin, which is when a backup is likely to be restored.
func TestAfterARestoreHostsGoByTheOriginsBound(t *testing.T) {
	t.Parallel()
	const bound = 8 * time.Second
	for name, lost := range map[string][]string{"control": nil, "lost": {"bound: 8s", "bound: off"}} {
		t.Run(name, func(t *testing.T) {
			plan := smallest()
			plan.Cuttable = true
			plan.Settings += "\nstaleness: {target: 5s, bound: 8s}"
			c := start(t, plan)
			trainer := c.loseAnEdit(lost, nil)
			time.Sleep(5 * time.Second)
			t.Logf("status warns: %v", c.status().Warnings)

			c.SetCut("europe", c.Origins, true)
			c.publishUsers(trainer, 4, []uint64{7}, nil)
			time.Sleep(2 * bound)
			for _, node := range c.Serving("europe") {
				if rows, err := c.lookUpOnce(node, "users", []uint64{7}); err == nil {
					t.Errorf("every file and the origin's record have a bound of %v, but %s serves a row that was replaced %v ago, at version %d",
						bound, node.Name, 2*bound, rows.Versions[0])
				}
			}
		})
	}
}

func TestAfterARestoreHostsGoByTheOriginsTables(t *testing.T) {
	t.Parallel()
	with := func(dimension int) []string {
		return []string{"tables:\n", fmt.Sprintf("tables:\n  - {name: extra, format: fp32, dimension: %d}\n", dimension)}
	}
	for name, lost := range map[string][]string{"control": nil, "lost": with(8)} {
		t.Run(name, func(t *testing.T) {
			c := start(t, smallest())
			trainer := c.loseAnEdit(lost, with(4))
			c.must(trainer.publish(c.ctx, client.Batch{Table: "extra", IDs: []uint64{7}, Values: planted(4)}))
			published := trainer.latest(rowName{"extra", 7}).version
			c.publishUsers(trainer, 4, hundredUsers(0), nil)
			time.Sleep(5 * time.Second)
			t.Logf("status warns: %v", c.status().Warnings)
			for _, node := range c.Serving("europe") {
				if rows, err := c.lookUpOnce(node, "extra", []uint64{7}); err == nil && !rows.Found[0] && rows.Versions[0] >= published {
					t.Errorf("row 7 of extra was published at version %d, but %s says that it does not exist as of %d", published, node.Name, rows.Versions[0])
				}
			}
		})
	}
}
