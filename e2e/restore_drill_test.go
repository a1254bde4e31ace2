package e2e

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/tool/local"
)

// A backup has the live cluster's id, and the addresses of its relays. No file or flag of the drill names any of those.
func TestARestoreDrillKeepsAwayFromTheLiveCluster(t *testing.T) {
	plan := smallest()
	plan.TLS = false
	live := start(t, plan)
	backups := live.backUpOrigin()

	plan.Binary, plan.Folder, plan.NoInit = binary, t.TempDir(), true
	running, err := local.Start(plan)
	live.must(err)
	defer running.Stop()
	drill, shard := cluster{running, t, live.ctx}, partition.Shard{Count: 1}
	unused := drill.Relays["europe"]
	for range 2 {
		_, err := drill.AddRelay("europe", shard)
		drill.must(err)
	}
	for _, node := range drill.Processes() {
		node.Kill()
	}
	drill.must(drill.RemoveRelays(unused...))
	folders := map[*local.Process]string{}
	for i, node := range drill.Origins {
		folders[node] = backups[live.Origins[i]]
	}
	drill.restartOn(folders, drill.Origins...)
	drill.startAll(drill.Relays["europe"][0])
	drill.resume()
	host, err := drill.AddHost("europe", shard)
	drill.must(err)

	joined := func(relay *local.Process) bool {
		return strings.Contains(relay.Log(10000), "msg=connected peer="+host.Name)
	}
	for began := time.Now(); time.Since(began) < 2*time.Minute; time.Sleep(200 * time.Millisecond) {
		if i := slices.IndexFunc(live.Relays["europe"], joined); i >= 0 {
			t.Fatalf("the drill's %s has joined the live relay %s", host.Name, live.Relays["europe"][i].Name)
		}
	}
}

// drillOn starts backups of the origin at other addresses, beside relays and hosts on empty folders.
func (c cluster) drillOn(plan local.Plan, backups map[*local.Process]string, renameRelays bool) cluster {
	plan.Binary, plan.Folder, plan.NoInit = binary, c.t.TempDir(), true
	running, err := local.Start(plan)
	c.must(err)
	drill := cluster{running, c.t, c.ctx}
	c.t.Cleanup(drill.stop)
	var unused []*local.Process
	for _, region := range plan.Regions {
		if renameRelays {
			unused = append(unused, drill.Relays[region]...)
			for range 2 {
				_, err := drill.AddRelay(region, partition.Shard{Count: 1})
				c.must(err)
			}
		}
	}
	for _, node := range drill.Processes() {
		node.Kill()
	}
	c.must(drill.RemoveRelays(unused...))
	folders := map[*local.Process]string{}
	for i, node := range drill.Origins {
		folders[node] = backups[c.Origins[i]]
	}
	drill.restartOn(folders, drill.Origins...)
	for _, region := range plan.Regions {
		drill.startAll(drill.Relays[region]...)
	}
	drill.resume()
	return drill
}

// The bound is short, so that the drill's relays come to import. To them it is a restore after the loss of every machine.
func TestARestoreDrillServesItsOwnRowsAndMeetsNoLiveNode(t *testing.T) {
	t.Parallel()
	for _, regions := range [][]string{{"europe"}, {"asia", "europe"}} {
		renameRelays := len(regions) > 1
		t.Run(fmt.Sprintf("renamed=%t", renameRelays), func(t *testing.T) {
			plan := smallest()
			plan.TLS, plan.Regions, plan.Copies = false, regions, 0
			plan.Settings += "\nstaleness: {target: 10s, bound: 20s}"
			live := start(t, plan)
			trainer := newTrainer(live.publisher("trainer"))
			live.publishUsers(trainer, 1, hundredUsers(0), nil)
			drill := live.drillOn(plan, live.backUpOrigin(), renameRelays)
			host, err := drill.AddHost("europe", partition.Shard{Count: 1})
			drill.must(err)
			apart := func() {
				for _, relay := range slices.Concat(live.Relays["asia"], live.Relays["europe"]) {
					for _, stranger := range []string{"-host-", "-relay-3", "-relay-4"} {
						if log := relay.Log(10000); strings.Contains(log, stranger) {
							t.Fatalf("the live %s has met a node of the drill:\n%s", relay.Name, log)
						}
					}
				}
			}
			drill.await(func() error {
				apart()
				_, err := drill.fetch(host, "/readyz")
				return err
			})
			rehearser := newTrainer(drill.publisher("trainer"))
			drill.publishUsers(rehearser, 2, hundredUsers(0), nil)
			drill.awaitEqualOn(rehearser, []*local.Process{host})
			live.awaitEqual(trainer)
			apart()
		})
	}
}

// The files have had new relays since the backup, and the old ones still call. The bound is too long to wait out.
func TestARestoredOriginAdmitsNewRelaysOnceAnOldOneHasCalled(t *testing.T) {
	plan := smallest()
	plan.Copies = 0
	c := start(t, plan)
	trainer, old := newTrainer(c.publisher("trainer")), slices.Clone(c.Relays["europe"])
	c.publishUsers(trainer, 1, hundredUsers(0), nil)
	c.awaitEqual(trainer)
	backups, own := c.moveAway(c.Origins...), filepath.Join(t.TempDir(), "own.yaml")
	c.writeEdited(own)
	c.stopAll(old...)
	var added []*local.Process
	for range old {
		relay, err := c.AddRelay("europe", partition.Shard{Count: 1})
		c.must(err)
		added = append(added, relay)
	}
	c.must(c.RemoveRelays(old...))
	c.restartOn(backups, c.Origins...)
	c.resume()
	c.awaitTrouble(c.Origins, "turns away relays on empty folders")

	old[0].SetFlag("--config", own)
	c.restartOn(nil, old[0])
	c.followResume(trainer)
	c.awaitEqualOn(trainer, added)
}

// The folder of a host has the live relays' addresses too.
func TestADrillsHostOnACopyOfALiveFolderKeepsAwayFromTheLiveCluster(t *testing.T) {
	plan := smallest()
	plan.TLS = false
	live := start(t, plan)
	original := live.Hosts[0]
	folder := live.moveAway(original)[original]
	live.restartOn(map[*local.Process]string{original: folder}, original)
	drill := live.drillOn(plan, live.backUpOrigin(), false)
	host, err := drill.AddHost("europe", partition.Shard{Count: 1})
	drill.must(err)
	drill.restartOn(map[*local.Process]string{host: folder}, host)
	for began := time.Now(); time.Since(began) < 2*time.Minute; time.Sleep(200 * time.Millisecond) {
		if relay := live.Relays["europe"][0]; strings.Contains(relay.Log(10000), "msg=connected peer="+host.Name) {
			t.Fatalf("the drill's %s has joined the live relay %s", host.Name, relay.Name)
		}
	}
}

func TestARelaysFolderIsRefusedUnderOtherAddressesUntilItIsAdopted(t *testing.T) {
	plan := smallest()
	plan.TLS, plan.Copies = false, 0
	live := start(t, plan)
	live.publishUsers(newTrainer(live.publisher("trainer")), 1, hundredUsers(0), nil)
	original := live.Relays["europe"][0]
	live.await(func() error {
		_, err := os.Stat(filepath.Join(original.Data, "addresses"))
		return err
	})
	folders := live.moveAway(live.Processes()...)
	moved := live.drillOn(plan, folders, false)
	relay := moved.Relays["europe"][0]
	relay.Kill()
	moved.must(os.RemoveAll(relay.Data))
	moved.must(restore(relay.Data, folders[original]))
	arguments := []string{"relay", "--config", moved.ConfigPath, "--name", relay.Name, "--data", relay.Data}
	output, err := exec.CommandContext(moved.ctx, binary, arguments...).CombinedOutput()
	if err == nil || !strings.Contains(string(output), "--adopt") {
		t.Fatalf("the relay says (%v): %s", err, output)
	}
	adopted := exec.CommandContext(moved.ctx, binary, append(arguments, "--adopt")...)
	moved.must(adopted.Start())
	moved.await(func() error {
		_, err := moved.fetch(relay, "/livez")
		return err
	})
	moved.must(errors.Join(adopted.Process.Signal(syscall.SIGTERM), adopted.Wait()))
	moved.startAll(relay)
	moved.await(func() error {
		_, err := moved.fetch(relay, "/livez")
		return err
	})
}

// A relay that has moved calls the hosts that are noted in its folder. Those of a copy are the live cluster's.
func TestAnAdoptedRelayForgetsTheHostsOfTheOriginal(t *testing.T) {
	plan := smallest()
	plan.TLS = false
	live := start(t, plan)
	original, host := live.Relays["europe"][0], live.Hosts[0]
	notesHost := func(relay *local.Process, want bool) func() error {
		return func() error {
			noted, _ := os.ReadFile(filepath.Join(relay.Data, "host-addresses")) // a missing file notes none
			if strings.Contains(string(noted), `"`+host.Address+`":`) != want {
				return fmt.Errorf("the host is at %s, and %s has noted %q", host.Address, relay.Data, noted)
			}
			return nil
		}
	}
	live.await(notesHost(original, true))
	folder := live.moveAway(original)[original]
	plan.Copies = 0
	copied := live.drillOn(plan, live.moveAway(live.Origins...), false)
	relay := copied.Relays["europe"][0]
	relay.Kill()
	copied.must(os.RemoveAll(relay.Data))
	copied.must(restore(relay.Data, folder))
	adopted := exec.CommandContext(copied.ctx, binary, "relay", "--config", copied.ConfigPath, "--name", relay.Name, "--data", relay.Data, "--adopt")
	copied.must(adopted.Start())
	copied.await(notesHost(relay, false))
	copied.must(errors.Join(adopted.Process.Signal(syscall.SIGTERM), adopted.Wait()))
}

// The drill's file has a region that the backup lacks. Its relays are in the catalog as soon as it is recorded, and yet are no old ones.
func TestADrillWithARegionThatTheBackupLacksKeepsAwayFromTheLiveCluster(t *testing.T) {
	plan := smallest()
	plan.TLS, plan.Copies = false, 0
	plan.Settings += "\nstaleness: {target: 10s, bound: 20s}"
	live := start(t, plan)
	plan.Regions = []string{"asia", "europe"}
	drill := live.drillOn(plan, live.backUpOrigin(), true)
	host, err := drill.AddHost("europe", partition.Shard{Count: 1})
	drill.must(err)
	for _, node := range []*local.Process{host, drill.Relays["asia"][0]} {
		drill.await(func() error {
			_, err := drill.fetch(node, "/readyz")
			for _, relay := range live.Relays["europe"] {
				if log := relay.Log(10000); strings.Contains(log, host.Name) {
					t.Fatalf("the drill's %s has joined the live relay %s:\n%s", host.Name, relay.Name, log)
				}
			}
			return err
		})
	}
}
