package e2e

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/network/trust"
	"github.com/larkfeed/freshet/internal/storage/checkpoint"
	"github.com/larkfeed/freshet/internal/tool/local"
)

func startForRankers(t *testing.T) cluster {
	plan := smallest()
	plan.Settings = rankerSettings
	return start(t, plan)
}

// fillRelease creates one, with 100 items of another shape than base's, all of whose weights have one value.
func (c cluster) fillRelease(name string, value float32) {
	c.t.Helper()
	c.mustCommand("release", "create", name, "--table", "items=fp16:8")
	c.mustCommand("import", c.checkpointOf(value, 100, 8), "--release", name)
}

// switchTo makes a release live, and returns a reader that has seen that.
func (c cluster) switchTo(name string, value float32) *client.Reader {
	c.t.Helper()
	c.mustCommand("release", "complete", name)
	c.mustCommand("release", "promote", name, "--when-ready")
	reader := c.reader("europe")
	c.awaitRanking(value, reader.Live)
	return reader
}

func (c cluster) awaitTableKnown(table string, nodes []*local.Process) {
	c.t.Helper()
	for _, node := range nodes {
		c.await(func() error {
			if !strings.Contains(c.shapes(node), table) {
				return fmt.Errorf("%s does not know %s", node.Name, table)
			}
			return nil
		})
	}
}

func TestASalvageKeepsEveryRelease(t *testing.T) {
	c := startForRankers(t)
	c.fillRelease("v2", 2)
	c.awaitRegionRows(100 + 3) // a tower has a layout and a tag
	host := c.Hosts[0]
	c.stopAll(host)
	c.fillRelease("v3", 3)
	export := filepath.Join(t.TempDir(), "export")
	c.mustCommand("export", export)
	c.stopAll(c.Origins...)

	check := func(releases, folders []string, flags ...string) {
		t.Helper()
		salvage := t.TempDir()
		if output, err := c.salvageLossCommand(salvage, folders, flags...).CombinedOutput(); err != nil {
			t.Errorf("%v: %s", err, output)
			return
		}
		for _, release := range releases {
			items, layers := c.salvageLossRows(salvage, "items@"+release), c.salvageLossRows(salvage, "tower@"+release)
			if items != 100 || layers != 3 {
				t.Errorf("the salvage has %d items and %d layers of %s", items, layers, release)
			}
		}
	}
	check([]string{"v2"}, []string{host.Data})
	check([]string{"v2", "v3"}, []string{host.Data, export})
	check([]string{"v2", "v3"}, []string{c.Origins[0].Data, c.Origins[1].Data, c.Origins[2].Data})

	c.must(os.Remove(filepath.Join(host.Data, checkpoint.CatalogFile)))
	if output, err := c.salvage(t.TempDir(), host.Data); err == nil || !strings.Contains(string(output), "--release for each") {
		t.Errorf("a salvage that cannot name some rows: %s", output)
	}
	check([]string{"v2", "v3"}, []string{host.Data, export}, "--release", "v2")
}

func TestAnImportOfAnExportSaysWhatItLeavesUndone(t *testing.T) {
	c := startForRankers(t)
	c.mustCommand("import", c.checkpointOf(1, 100, 4))
	c.fillRelease("v2", 2)
	export := filepath.Join(t.TempDir(), "export")
	c.mustCommand("export", export)

	c.restartOn(nil, c.Processes()...)
	c.mustCommand("init")
	c.checkCommandRefused("freshet release create v2", "import", export)
	c.mustCommand("release", "create", "v2", "--table", "items=fp16:8")
	c.awaitTableKnown("items@v2", c.Origins)
	c.checkCommandRefused("would mix", "import", export, "--release", "v2")
	if output := c.mustCommand("import", export); !strings.Contains(output, "release v2 is live in no region") {
		t.Errorf("the import says: %s", output)
	}
	reader := c.switchTo("v2", 2)
	c.awaitRanking(1, func() *client.Reader { return reader.InRelease("base") })
}

func TestARestoreFromBeforeAReleaseLosesNeitherItNorTheSwitch(t *testing.T) {
	c := startForRankers(t)
	c.mustCommand("import", c.checkpointOf(1, 100, 4))
	backups := c.backUpOrigin()
	c.fillRelease("v2", 2)
	c.fillRelease("standby", 3)
	c.mustCommand("release", "complete", "standby")
	c.switchTo("v2", 2)
	c.awaitRegionRows(3 * (100 + 3))

	c.restartOn(backups, c.Origins...)
	c.awaitStatus(`(?s)europe-relay-1: holds publishes that the origin has lost, in groups 0, 1, 2.*europe-relay-2: holds publishes that the origin has lost, in groups 0, 1, 2`)
	c.overrideWithoutReopening()
	c.checkCommandRefused("has no rows of table items@", "reopen")
	c.checkCommandRefused("is still closed: release", "reopen") // and not for want of members
	salvage := c.salvageQuarantined(c.Relays["europe"]...)
	c.awaitTableKnown("items@standby", c.Origins)
	c.mustCommand("import", salvage)
	c.mustCommand("redelete", salvage)
	c.mustCommand("reopen")
	c.awaitWellWithoutQuarantinedRows()

	reader := c.reader("europe")
	c.awaitRanking(2, func() *client.Reader { return reader })
	c.awaitRanking(3, func() *client.Reader { return reader.InRelease("standby") })
}

// `freshet reopen` cannot refuse on behalf of a region that is away.
func TestARegionThatReturnsAfterAReopenServesNoEmptyRelease(t *testing.T) {
	checkLateRegionServesNoEmptyRelease(t, func(c cluster) { c.startAll(c.Relays["europe"]...) })
}

func TestARegionThatReturnsDuringAColdStartServesNoEmptyRelease(t *testing.T) {
	checkLateRegionServesNoEmptyRelease(t, func(c cluster) {
		c.stopAll(c.Origins...)
		c.startAll(c.Origins...)
		c.awaitStatus("has not heard from europe-relay-1, europe-relay-2")
		c.startAll(c.Relays["europe"][0])
		time.Sleep(4 * time.Second) // in which it hands its catalog back
		c.startAll(c.Relays["europe"][1])
	})
}

func checkLateRegionServesNoEmptyRelease(t *testing.T, comeBack func(cluster)) {
	c := startForRankers(t)
	relays := c.Relays["europe"]
	backups := c.backUpOrigin()
	c.fillRelease("v2", 2)
	reader := c.switchTo("v2", 2)
	c.awaitRegionRows(100 + 3)

	c.stopAll(relays...)
	c.restartOn(backups, c.Origins...)
	c.awaitStatus("has not heard from europe-relay-1, europe-relay-2")
	c.overrideWithoutReopening()
	c.mustCommand("reopen")
	comeBack(c)
	c.await(func() error {
		rows, err := reader.Live().Lookup(c.ctx, "items", []uint64{1})
		if err == nil && !rows.Found[0] {
			t.Fatalf("release %s is served with no rows", reader.Live().Release())
		}
		if !strings.Contains(fmt.Sprint(err), "v2 is still loading") {
			return fmt.Errorf("a lookup: %v", err)
		}
		return nil
	})

	c.awaitTableKnown("items@v2", c.Origins)
	c.mustCommand("import", c.checkpointOf(3, 100, 8), "--release", "v2")
	c.mustCommand("release", "complete", "v2")
	c.awaitRanking(3, reader.Live)
}

func TestARegionThatReturnsToAResumedBackupKeepsItsLiveRelease(t *testing.T) {
	c := startForRankers(t)
	relays := c.Relays["europe"]
	c.mustCommand("import", c.checkpointOf(1, 100, 4))
	backups := c.backUpOrigin()
	c.fillRelease("v2", 2)
	reader := c.switchTo("v2", 2)
	c.stopAll(relays...)
	c.restartOn(backups, c.Origins...)
	c.resume()
	c.startAll(relays...)
	c.awaitTableKnown("items@v2", c.Origins)
	for _, release := range c.describe(c.Origins[0]).Releases {
		if release.State != freshetv1.ReleaseState_RELEASE_STATE_COMPLETE {
			t.Fatalf("before any override, release %s has become %v", release.Name, release.State)
		}
	}
	c.awaitRanking(2, reader.Live)
}

func TestRelaysOnOldDisksStartNoReaderOnTheOldRelease(t *testing.T) {
	c := startForRankers(t)
	relays := c.Relays["europe"]
	c.mustCommand("import", c.checkpointOf(1, 100, 4))
	c.awaitRegionRows(100 + 3)
	c.awaitTableKnown("items", relays)
	beforeRelease := c.moveAway(relays...)
	c.restartOn(beforeRelease, relays...)
	c.fillRelease("v2", 2)
	c.awaitTableKnown("items@v2", relays)
	beforeSwitch := c.moveAway(relays...)
	c.restartOn(beforeSwitch, relays...)
	running := c.switchTo("v2", 2)
	c.await(func() error {
		if releases := c.describe(c.Hosts[0]).Releases; len(releases[1].LiveIn) == 0 {
			return fmt.Errorf("the host has not heard of the switch: %v", releases)
		}
		return nil
	})
	c.stopAll(c.Origins...)

	// The host has kept running, and knows.
	for _, disks := range []map[*local.Process]string{beforeRelease, beforeSwitch} {
		c.restartOn(disks, relays...)
		c.awaitListedAsReady(c.Hosts[0], relays)
		reader := c.reader("europe")
		if reader.Release() != "v2" {
			t.Fatalf("a new reader starts on %s", reader.Release())
		}
		c.awaitRanking(2, reader.Live)
		c.awaitRanking(2, running.Live)
	}

	// Now no node knows.
	c.Hosts[0].Kill()
	c.await(func() error {
		ctx, cancel := context.WithTimeout(c.ctx, 3*time.Second)
		defer cancel()
		reader, err := client.NewReader(ctx, local.Addresses(relays), c.As(trust.Reader))
		if err == nil {
			reader.Close()
			t.Fatalf("a new reader starts on %s", reader.Release())
		}
		if !strings.Contains(err.Error(), "cannot tell which release is live") {
			return err
		}
		return nil
	})
}

func (c cluster) awaitListedAsReady(host *local.Process, relays []*local.Process) {
	c.t.Helper()
	c.await(func() error {
		for _, relay := range relays {
			for _, listed := range c.describe(relay).Hosts {
				if listed.Name == host.Name && listed.Ready {
					return nil
				}
			}
		}
		return fmt.Errorf("no relay lists %s as ready", host.Name)
	})
}

func TestAReaderThatPresumedTheWrongReleaseRefuses(t *testing.T) {
	c := startForRankers(t)
	relays := c.Relays["europe"]
	c.mustCommand("import", c.checkpointOf(1, 100, 4))
	c.awaitRegionRows(100 + 3)
	c.awaitTableKnown("items", relays)
	beforeRelease := c.moveAway(relays...)
	c.restartOn(beforeRelease, relays...)
	c.fillRelease("v2", 2)
	c.switchTo("v2", 2)
	c.stopAll(c.Hosts...)
	originDisks := c.moveAway(c.Origins...)
	c.restartOn(beforeRelease, relays...)
	c.awaitTableKnown("items", relays)
	reader := c.reader("europe")
	kept := reader.Live()
	byModel, err := reader.InModel("base")
	c.must(err)

	c.restartOn(originDisks, c.Origins...)
	c.await(func() error {
		if _, err := reader.Lookup(c.ctx, "items", []uint64{1}); !strings.Contains(fmt.Sprint(err), "could not tell that v2 is live") {
			return fmt.Errorf("a lookup in %s: %v", reader.Release(), err)
		}
		return nil
	})
	if _, err := kept.Lookup(c.ctx, "items", []uint64{1}); !strings.Contains(fmt.Sprint(err), "could not tell that v2 is live") {
		t.Errorf("a lookup in what Live had presumed: %v", err)
	}
	if _, err := byModel.Lookup(c.ctx, "items", []uint64{1}); !strings.Contains(fmt.Sprint(err), "could not tell that v2 is live") {
		t.Errorf("a lookup in what InModel had presumed: %v", err)
	}
	c.awaitRanking(2, reader.Live)
}
