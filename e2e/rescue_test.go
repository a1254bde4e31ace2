package e2e

import (
	"bytes"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/larkfeed/freshet/internal/tool/local"
)

// chooseForDoubtful runs an import or a redelete, which must ask and change no row. It then runs it with a choice, and returns what that said.
func (c cluster) chooseForDoubtful(command, salvage, choice string) string {
	c.t.Helper()
	before := c.model()
	if output, err := c.command(command, salvage); err == nil || !strings.Contains(output, "--doubtful "+choice) {
		c.t.Fatalf("%s did not ask: %v: %s", command, err, output)
	}
	if !maps.EqualFunc(before, c.model(), func(a, b state) bool { return bytes.Equal(a.value, b.value) }) {
		c.t.Fatalf("%s changed rows before the operator had chosen", command)
	}
	return c.mustCommand(command, salvage, "--doubtful", choice)
}

// overrideFrom is for origin nodes whose logs differ. The command must ask before it is given the node to go on from.
func (c cluster) overrideFrom(node *local.Process) {
	c.t.Helper()
	output, err := c.command("override", "--accept-data-loss")
	if err == nil || !strings.Contains(output, "--from NODE") {
		c.t.Fatalf("the override did not ask: %v: %s", err, output)
	}
	c.t.Log(output, c.mustCommand("override", "--accept-data-loss", "--from", node.Name))
	c.mustCommand("reopen")
}

// salvageReturned waits for an origin node to rejoin its groups, and returns a salvage of what it has quarantined.
func (c cluster) salvageReturned(node *local.Process) string {
	c.t.Helper()
	c.awaitReadyz(node)
	folders, err := filepath.Glob(filepath.Join(node.Data, "aside-*"))
	c.must(err)
	rescued := c.t.TempDir()
	if output, err := c.salvageLossCommand(rescued, folders, "--partial").CombinedOutput(); err != nil {
		c.t.Fatalf("%v: %s", err, output)
	}
	return rescued
}

// This is docs/recovery.md's "Go on from a backup". The lost publish changed, added and deleted rows. Asia is
// cut off until after the override, and an origin node restarts in the middle. Every answer must have the trainer's last values.
func TestNoHostServesTheBackupsValuesDuringARescue(t *testing.T) {
	plan := smallest()
	plan.Regions, plan.Cuttable = []string{"asia", "europe"}, true
	c := start(t, plan)
	trainer, old, added := newTrainer(c.publisher("trainer")), hundredUsers(0), hundredUsers(1000)
	ids, serving := slices.Concat(old, added), slices.Concat(c.Serving("asia"), c.Serving("europe"))
	c.publishUsers(trainer, 1, old, nil)
	backups := c.backUpOrigin()
	c.publishUsers(trainer, 2, slices.Concat(old[:50], added), old[70:])
	c.awaitEqual(trainer)
	stop := c.inBackground(func() error {
		for _, node := range serving {
			rows, err := c.lookUpOnce(node, "users", ids)
			if err != nil {
				return err
			}
			for i, id := range ids {
				if !bytes.Equal(rows.Value(i), trainer.latest(rowName{"users", id}).value) {
					return fmt.Errorf("%s serves %x for user %d, which is not its last value", node.Name, rows.Value(i), id)
				}
			}
		}
		return nil
	})
	defer stop()

	c.SetCut("asia", c.Origins, true)
	c.restartOn(backups, c.Origins...)
	c.awaitStatus(`holds publishes that the origin has lost, in groups 0, 1, 2`)
	t.Log(c.mustCommand("override", "--accept-data-loss"))
	c.stopAll(c.Origins[0])
	c.startAll(c.Origins[0])
	c.awaitReadyz(c.Origins[0])
	c.SetCut("asia", c.Origins, false)
	c.awaitStatus(`(?s)asia-relay-1: keeps rows that the origin lost.*asia-relay-2: keeps rows`)
	c.awaitStatus("closed for a rescue, in groups 0, 1, 2.*`freshet reopen`")

	rescued := c.salvageQuarantined(c.Relays["europe"]...)
	t.Log(c.mustCommand("import", rescued), c.mustCommand("redelete", rescued), c.mustCommand("reopen"))
	witness := forwardWitness{c, ids, map[*local.Process][]uint64{}}
	for _, node := range serving {
		witness.awaitOrigins(node)
	}
	c.publishUsers(newTrainer(c.publisher("trainer")), 3, hundredUsers(2000), nil)
	c.expectNothingToRepair()
	c.awaitWellWithoutQuarantinedRows()
}
