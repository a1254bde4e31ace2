package e2e

import (
	"errors"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/client"
)

var printedCommand = regexp.MustCompile("`freshet (release (?:create|complete|promote) [^`]*)`")

// runPrintedCommands runs a command that must fail, and then the commands for releases that it has printed.
func (c cluster) runPrintedCommands(count int, arguments ...string) {
	c.t.Helper()
	output, err := c.command(arguments...)
	printed := printedCommand.FindAllStringSubmatch(output, -1)
	if err == nil || len(printed) != count {
		c.t.Fatalf("freshet %v: want a failure with %d commands, got: %s", arguments, count, output)
	}
	for _, command := range printed {
		c.mustCommand(strings.Fields(command[1])...)
	}
}

func (c cluster) beginNewCluster() {
	c.t.Helper()
	c.restartOn(nil, c.Processes()...)
	c.mustCommand("init")
}

func TestASalvageOfTwoModelsNamesBothReleasesAndServesNeitherFirstOne(t *testing.T) {
	plan := smallest()
	plan.Settings = rankerSettings + adsModel
	c := start(t, plan)
	for release, model := range map[string]string{"v2": "base", "ads-v2": "ads"} {
		c.mustCommand("release", "create", release, "--model", model)
		c.mustCommand("import", c.checkpointOf(2, 100, 4), "--release", release)
		c.mustCommand("release", "complete", release)
		c.mustCommand("release", "promote", release, "--when-ready")
	}
	c.awaitStatus(`(?s)v2 +complete +live.*v2 +complete +live`)
	c.stopAll(c.Hosts[0])
	salvage := c.mustSalvage([]string{c.Hosts[0].Data})

	c.beginNewCluster()
	c.runPrintedCommands(2, "import", salvage)
	c.awaitTableKnown("items@v2", c.Origins)
	c.awaitTableKnown("items@ads-v2", c.Origins)
	c.runPrintedCommands(4, "import", salvage)
	c.awaitStatus(`(?s)v2 +complete +live.*v2 +complete +live`)
	for _, first := range []string{"items", "items@ads"} {
		c.expectTableState(first, freshetv1.Receipt_STATE_FIRST_LOAD)
	}
	c.awaitItemsOnEveryHost("items@ads-v2", 2)
	c.awaitRanking(2, c.reader("europe").Live)
	c.mustCommand("import", salvage)
	c.expectTableState("items@v2", freshetv1.Receipt_STATE_WHOLE)
	c.expectTableState("items", freshetv1.Receipt_STATE_UNSPECIFIED)
	c.checkCommandRefused("has no rows", "release", "promote", "base", "--when-ready")
}

func TestASalvageThatLeavesRowsOutMakesNoTableWhole(t *testing.T) {
	c := startForRankers(t)
	c.mustCommand("import", c.checkpointOf(2, 100, 4))
	c.awaitItemsOnEveryHost("items", 2)
	c.stopAll(c.Hosts[0])
	salvage := c.mustSalvage([]string{c.Hosts[0].Data})

	// Once anyone has used the new cluster, the salvage's rows are in doubt.
	c.beginNewCluster()
	_, err := c.publisher("trainer").Publish(c.ctx, client.Batch{Table: "items", Deletes: []uint64{1000, 1001, 1002, 1003, 1004, 1005, 1006, 1007}})
	c.must(err)
	c.checkCommandRefused("--doubtful take", "import", salvage)
	c.expectTableState("items", freshetv1.Receipt_STATE_FIRST_LOAD)
	c.checkCommandRefused("hosts refuse table items", "import", salvage, "--doubtful", "keep")
	c.awaitHostRefusal(c.Hosts[0], "items", "has not finished")
	c.mustCommand("import", salvage, "--doubtful", "take")
	c.expectTableState("items", freshetv1.Receipt_STATE_WHOLE)

	// A table that has been whole is so again once the operator has chosen.
	_, err = c.publisher("trainer").Publish(c.ctx, client.Batch{Table: "items", Deletes: []uint64{1}})
	c.must(err)
	c.mustCommand("import", salvage, "--doubtful", "keep")
	c.expectTableState("items", freshetv1.Receipt_STATE_WHOLE)
}

// One release is made without a table of base and with an empty one, and base keeps a table that is retired.
func TestABackupOfReleasesWithOtherTablesRestoresAsPrinted(t *testing.T) {
	plan := smallest()
	plan.Settings = rankerSettings + "\n  - {name: shops, format: fp32, dimension: 4}\n  - {name: users, format: fp32, dimension: 4}"
	c := start(t, plan)
	whole, part := t.TempDir(), t.TempDir()
	c.mustCommand("import", c.checkpointOf(1, 100, 4), "--table", "items@base,tower@base")
	c.publishNorm(c.publisher("trainer"), 0, 10, 1)
	c.mustCommand("release", "create", "v2", "--without", "shops,users", "--table", "later=fp16:8")
	c.mustCommand("import", c.checkpointOf(2, 100, 4), "--release", "v2")
	c.mustCommand("release", "complete", "v2", "--force")
	c.switchTo("v2", 2).Close()
	c.writeEdited(c.ConfigPath, "{name: users,", "{name: users, retired: true,")
	for _, node := range c.Origins {
		c.await(func() error {
			if !slices.ContainsFunc(c.describe(node).Tables, (*freshetv1.Table).GetRetired) {
				return errors.New("no table is retired")
			}
			return nil
		})
	}
	c.mustCommand("export", whole)
	c.mustCommand("import", whole, "--dry-run")
	c.mustCommand("export", part, "--table", "items@base,items@v2,tower@v2")

	c.beginNewCluster()
	c.runPrintedCommands(1, "import", part)
	c.awaitTableKnown("items@v2", c.Origins)
	c.checkCommandRefused("do not show that they have all of release v2", "import", part)

	c.beginNewCluster()
	c.runPrintedCommands(1, "import", whole)
	c.awaitTableKnown("later@v2", c.Origins)
	c.mustCommand("import", whole)
	c.awaitRanking(2, c.reader("europe").Live)
}

func TestAMemberThatComesBackBringsRowsOfACreatedRelease(t *testing.T) {
	c := startForRankers(t)
	survivor, lost, returning := c.Origins[0], c.Origins[1], c.Origins[2]
	c.mustCommand("release", "create", "v2")
	c.mustCommand("import", c.checkpointOf(2, 100, 4), "--release", "v2")
	c.awaitWhole()
	survivor.Kill()
	c.mustCommand("import", c.checkpointOf(2, 200, 4), "--release", "v2")
	lost.Kill()
	returning.Kill()
	c.must(os.RemoveAll(lost.Data))
	c.startAll(survivor, lost)
	c.awaitNotReady(survivor, "freshet override")
	c.overrideWithoutReopening()
	c.startAll(returning)
	c.mustCommand("import", c.salvageReturned(returning))
	c.expectOriginRows("items@v2", 200)
}
