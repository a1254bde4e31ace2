package e2e

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/network/trust"
	"github.com/larkfeed/freshet/internal/tool/local"
)

// resume is the operator's word that the origin is on its newest disks. Many tests give it falsely, to show what still holds then.
func (c cluster) resume() string {
	c.t.Helper()
	return c.mustCommand("resume")
}

// resumeOnBackupsAndEmptyRelays leaves the origin running on a backup that no relay knows to be one.
func (c cluster) resumeOnBackupsAndEmptyRelays(backups map[*local.Process]string) {
	c.t.Helper()
	c.restartOn(backups, slices.Concat(c.Origins, c.Relays["europe"])...)
	c.resume()
}

// Asia has forgotten the lost publish, and Europe, which has not, is cut off.
func TestAnUnwitnessedOriginFeedsNobodyAndSaysWhatItWaitsFor(t *testing.T) {
	plan := smallest()
	plan.Regions, plan.Copies, plan.Cuttable = []string{"asia", "europe"}, 0, true
	c := start(t, plan)
	trainer, ids, asia := newTrainer(c.publisher("trainer")), hundredUsers(0), c.Relays["asia"]
	c.publishUsers(trainer, 1, ids, nil)
	backups := c.backUpOrigin()
	c.publishUsers(trainer, 2, ids, nil)
	c.awaitEqual(trainer)
	c.SetCut("europe", c.Origins, true)
	c.SetCut("europe", asia, true)
	c.restartOn(backups, slices.Concat(c.Origins, asia)...)
	c.awaitStatus(`has not heard from europe-relay-1, europe-relay-2.*folders of asia-relay-1, asia-relay-2.*freshet resume`)

	ctx, cancel := context.WithTimeout(c.ctx, 15*time.Second)
	defer cancel()
	_, err := trainer.publisher.Publish(ctx, client.Batch{Table: "users", Deletes: []uint64{5000}})
	if err == nil || !strings.Contains(err.Error(), "europe-relay-1") || !strings.Contains(err.Error(), "freshet resume") {
		t.Errorf("the publisher's error is %v", err)
	}
	for _, relay := range asia {
		if rows, err := c.lookUpOnce(relay, "users", ids); err == nil {
			t.Errorf("%s serves version %d", relay.Name, rows.Versions[0])
		}
	}

	c.SetCut("europe", c.Origins, false)
	c.awaitStatus(`europe-relay-\d: holds publishes that the origin has lost`)
	if output, err := c.command("resume"); err == nil || !strings.Contains(output, "not on its newest disks") {
		t.Errorf("resume says (%v): %s", err, output)
	}
}

// The model is loaded, and the origin restarted, before any relay has run. The folders
// would be the same if the relays had been fed and emptied, and the origin restored.
func TestRelaysOnEmptyFoldersAreNoWitnessesThoughTheLogHasNeverSeenThem(t *testing.T) {
	plan := smallest()
	plan.Copies, plan.NoInit = 0, true
	c := start(t, plan)
	for _, relay := range c.Relays["europe"] {
		relay.Kill()
	}
	c.mustCommand("init")
	trainer := newTrainer(c.publisher("trainer"))
	c.publishUsers(trainer, 1, hundredUsers(0), nil)
	c.stopAll(c.Origins...)
	c.startAll(c.Processes()...)
	c.awaitStatus("empty or damaged folders of europe-relay-1, europe-relay-2")
	c.resume()
	c.followResume(trainer)
	c.publishUsers(trainer, 2, hundredUsers(1000), nil)
	c.awaitEqual(trainer)
}

func TestABackupFromBeforeTheFirstPublishDoesNotPassForANewCluster(t *testing.T) {
	plan := smallest()
	plan.Copies = 0
	c := start(t, plan)
	for _, relay := range c.Relays["europe"] {
		c.await(func() error {
			seals, _ := os.ReadFile(filepath.Join(relay.Data, "seals"))
			if saved := bytes.Count(seals, []byte(`"Direct"`)); saved < 3 {
				return fmt.Errorf("%s has saved the seals of %d groups", relay.Name, saved)
			}
			return nil
		})
	}
	backups := c.backUpOrigin()
	for _, node := range c.Processes() {
		node.Kill()
	}
	c.startAll(c.Processes()...) // relays that have their folders need no operator
	c.publishUsers(newTrainer(c.publisher("trainer")), 1, hundredUsers(0), nil)

	c.restartOn(backups, c.Processes()...)
	c.awaitStatus(`empty or damaged folders of europe-relay-\d`)
}

func TestARunningHostThatIsAheadStopsPublishesAfterAResume(t *testing.T) {
	c := start(t, smallest())
	trainer := newTrainer(c.publisher("trainer"))
	c.publishUsers(trainer, 1, hundredUsers(0), nil)
	backups := c.backUpOrigin()
	c.publishUsers(trainer, 2, hundredUsers(0), nil)
	c.awaitEqual(trainer)
	c.resumeOnBackupsAndEmptyRelays(backups)
	c.awaitStatus(`a host of europe-relay-\d: holds publishes that the origin has lost, in groups 0, 1, 2`)
	c.expectNoAcknowledgement(trainer.publisher)

	c.mustCommand("override", "--accept-data-loss")
	c.mustCommand("reopen")
	c.publishUsers(newTrainer(c.publisher("restarted")), 3, hundredUsers(0), nil)
}

func TestNoHostGoesBackwardAfterAResumeOnABackup(t *testing.T) {
	c := start(t, smallest())
	trainer, host, ids := newTrainer(c.publisher("trainer")), c.Hosts[0], hundredUsers(0)
	c.publishUsers(trainer, 1, ids, nil)
	backups := c.backUpOrigin()
	c.publishUsers(trainer, 2, ids, nil)
	c.awaitEqual(trainer)
	served := c.awaitUsers(host, ids).Versions
	c.restartOn(backups, c.Processes()...)
	c.resume()
	if count := goneBack(c.awaitUsers(host, ids), served); count > 0 {
		t.Errorf("the host serves %d rows at lower versions", count)
	}
}

// The relays have lost their folders, and the host that has the newer rows is stopped, so nobody in reach is ahead.
func TestAnOverrideWithoutWitnessesClosesTheOriginForASalvage(t *testing.T) {
	c := start(t, smallest())
	trainer, ids, host := newTrainer(c.publisher("trainer")), hundredUsers(0), c.Hosts[0]
	c.publishUsers(trainer, 1, ids, nil)
	backups := c.backUpOrigin()
	c.publishUsers(trainer, 2, ids, nil)
	c.awaitEqual(trainer)
	c.stopAll(host)
	c.restartOn(backups, slices.Concat(c.Origins, c.Relays["europe"])...)
	c.awaitStatus("empty or damaged folders of europe-relay-1, europe-relay-2")
	c.overrideWithoutReopening()

	rescued := t.TempDir()
	if output, err := c.salvage(rescued, host.Data); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	c.mustCommand("import", rescued)
	if output := c.mustCommand("reopen"); strings.Count(output, ": reopened") != 3 {
		t.Errorf("some group was open to trainers and regions before the salvage:\n%s", output)
	}
	c.must(c.originHas(c.origin(), trainer, "users", ids))
}

// The survivor never restarts, so it still has what the relays claimed before it was cut off from its group.
func TestAnOverrideAsksTheRelaysWhatTheLostMembersFedThem(t *testing.T) {
	plan := smallest()
	plan.Copies = 0
	c := start(t, plan)
	survivor, others := c.Origins[0], c.Origins[1:]
	var cables []*tcpCable
	for _, node := range c.Origins {
		cables = append(cables, c.cableTo(node.Address))
	}
	c.restartEdited(c.Origins[:1], others[0].Address, cables[1].address, others[1].Address, cables[2].address)
	c.restartEdited(others, survivor.Address, cables[0].address)
	c.awaitWhole()
	for _, cable := range cables {
		cable.setCut(true)
	}
	c.awaitNotReady(survivor, "freshet override")
	publisher, err := client.NewPublisher(c.ctx, []string{others[0].Address}, "trainer", c.As(trust.Trainer))
	c.must(err)
	defer publisher.Close()
	trainer := newTrainer(publisher)
	c.publishUsers(trainer, 1, hundredUsers(0), nil)
	c.awaitEqualOn(trainer, c.Relays["europe"])

	others[0].Kill()
	others[1].Kill()
	outcomes, err := client.Override(c.ctx, []string{survivor.Address}, nil, c.As(trust.Operator))
	if err == nil || !strings.Contains(err.Error(), "being set aside") || len(outcomes) > 0 {
		t.Errorf("the override did not notice that the region is ahead (%v): %v", err, outcomes)
	}
}

// Another relay holds the cold start up until the catalog has dropped the first.
func TestAColdStartHearsARelayThatIsRemovedMeanwhile(t *testing.T) {
	plan := smallest()
	plan.Copies = 0
	c := start(t, plan)
	removed := c.addRelay(partition.Shard{Count: 1})
	c.awaitListedRelays()
	trainer, slow := newTrainer(c.publisher("trainer")), c.Relays["europe"][1]
	c.publishUsers(trainer, 1, hundredUsers(0), nil)
	c.awaitEqual(trainer)
	c.expectNothingToRepair() // by its end, every relay has saved its seals
	for _, node := range append(slices.Clone(c.Origins), slow) {
		node.Kill()
	}
	c.must(c.RemoveRelays(removed))
	c.startAll(c.Origins...)
	c.awaitStatus(removed.Name + ": is running")
	time.Sleep(8 * time.Second) // for the rest of the change's stages
	c.startAll(slow)
	c.publishUsers(trainer, 2, hundredUsers(0), nil)
}

func TestARemovedRelayIsNotSafeToStopDuringAColdStart(t *testing.T) {
	plan := smallest()
	plan.Copies, plan.Regions = 0, []string{"europe", "asia"}
	c := start(t, plan)
	removed := c.addRelay(partition.Shard{Count: 1})
	c.awaitListedRelays()
	c.publishUsers(newTrainer(c.publisher("trainer")), 1, hundredUsers(0), nil)
	c.expectNothingToRepair() // by its end, every relay has saved its seals
	slow := c.Relays["asia"][0]
	for _, node := range append(slices.Clone(c.Origins), slow) {
		node.Kill()
	}
	c.must(c.RemoveRelays(removed))
	c.startAll(c.Origins...)
	c.awaitStatus(removed.Name + ".*do not stop it yet: the origin may need its word")
	c.startAll(slow)
	c.awaitStatus(removed.Name + ".*safe to stop")
}
