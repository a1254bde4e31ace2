package e2e

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/larkfeed/freshet/internal/tool/local"
)

func anyUnchanged(old, versions []uint64) bool {
	for i, version := range versions {
		if version == old[i] {
			return true
		}
	}
	return false
}

// A region is killed as soon as it has served a publish, and the origin is restored from a backup that lacks only that.
func TestARegionThatIsKilledAsItServesALostPublishDoesNotGoBackward(t *testing.T) {
	plan := smallest()
	c := start(t, plan)
	trainer, ids := newTrainer(c.publisher("trainer")), hundredUsers(0)
	witness := forwardWitness{c, ids, map[*local.Process][]uint64{}}
	region := slices.Concat(c.Relays["europe"], c.Hosts)
	c.publishUsers(trainer, 1, ids, nil)

	backups := c.backUpOrigin()
	c.awaitEqual(trainer)
	old := witness.look(c.Hosts[0]).Versions
	c.publishUsers(trainer, 2, ids, nil)
	for _, node := range region {
		for anyUnchanged(old, witness.look(node).Versions) { // no pause, in which a mark could be noted
			c.must(c.ctx.Err())
		}
	}
	for _, node := range region {
		node.Kill()
	}

	c.restartOn(backups, c.Origins...)
	c.startAll(region...)
	c.await(func() error {
		for _, node := range region {
			if rows, err := c.lookUpOnce(node, "users", ids); err == nil && anyUnchanged(old, rows.Versions) {
				t.Fatalf("%s has gone back to the versions of the backup", node.Name)
			}
		}
		status, err := c.askStatus()
		if warnings := fmt.Sprint(status.GetWarnings()); err == nil && !strings.Contains(warnings, "holds publishes that the origin has lost, in groups 0, 1, 2") {
			err = fmt.Errorf("status warns of %s", warnings)
		}
		return err
	})
	c.await(func() error { // it may have to wait for rows to be quarantined
		_, err := c.command("override", "--accept-data-loss")
		return err
	})
	c.mustCommand("reopen")
	for _, node := range region {
		witness.awaitOrigins(node)
	}
}
