package e2e

import (
	"fmt"
	"math"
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

// timesRowsDidNotWait counts the warnings, in all their runs, of relays that gave up waiting for their disks.
func timesRowsDidNotWait(relays []*local.Process) (count int) {
	for _, relay := range relays {
		count += strings.Count(relay.Log(math.MaxInt32), "taking in rows before the data folder has noted them")
	}
	return count
}

// A region is killed as soon as it has served a publish, and the origin is restored from a backup that lacks only that.
func TestARegionThatIsKilledAsItServesALostPublishDoesNotGoBackward(t *testing.T) {
	plan := smallest()
	plan.Binary = plainBinary // a relay that is short of CPU takes its disk for slow
	c := start(t, plan)
	trainer, ids := newTrainer(c.publisher("trainer")), hundredUsers(0)
	witness := forwardWitness{c, ids, map[*local.Process][]uint64{}}
	region := slices.Concat(c.Relays["europe"], c.Hosts)
	c.publishUsers(trainer, 1, ids, nil)

	// Nothing is promised once a relay has given up on its disk, so then the loss is prepared anew.
	// If they give up every time, the test runs out of patience.
	var backups map[*local.Process]string
	var old []uint64
	for warned := 0; ; c.startAll(region...) {
		backups = c.backUpOrigin()
		c.awaitEqual(trainer)
		old = witness.look(c.Hosts[0]).Versions
		c.publishUsers(trainer, float32(2+warned), ids, nil)
		for _, node := range region {
			for anyUnchanged(old, witness.look(node).Versions) { // no pause, in which a mark could be noted
				c.must(c.ctx.Err())
			}
		}
		for _, node := range region {
			node.Kill()
		}
		before := warned
		if warned = timesRowsDidNotWait(c.Relays["europe"]); warned == before {
			break
		}
		t.Log("a relay did not wait for its disk")
	}

	c = c.withNewPatience()
	witness.cluster = c
	c.rollBackDisks(backups, c.Origins...)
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
	c.await(func() error { // it may have to wait for rows to be set aside
		_, err := c.command("override", "--accept-data-loss")
		return err
	})
	for _, node := range region {
		witness.awaitOrigins(node)
	}
}
