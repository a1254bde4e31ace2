package e2e

import (
	"errors"
	"slices"
	"strings"
	"testing"
)

// A hundred users are added after a backup. A lone leader then logs a delete of half of them, which nobody acknowledges.
// The trainer is fenced on the restored origin, so that delete must not keep the acknowledged rows out unasked.
func TestAFencedTrainersLastDeleteDoesNotKeepAnOlderSalvagesRowsOutUnasked(t *testing.T) {
	plan := smallest()
	plan.Settings = "cluster: e2e\npartitions: 2\ngroups: 1\ntables:\n  - {name: users, format: fp32, dimension: 4}"
	c := start(t, plan)
	leader, host, ids := c.Origins[0], c.Hosts[0], hundredUsers(0)
	c.publishUsers(newTrainer(c.publisher("trainer")), 1, hundredUsers(1000), nil)
	backups := c.backUpOrigin()
	trainer, _ := c.strandAPublish(nil, func() {
		c.await(func() error {
			if slices.Contains(c.awaitUsers(host, ids).Found, false) {
				return errors.New("the host lacks some rows")
			}
			return nil
		})
	})
	for _, node := range c.Origins {
		node.Kill()
	}
	c.stopAll(host)
	older, newer := t.TempDir(), t.TempDir()
	for rescued, folder := range map[string]string{older: host.Data, newer: leader.Data} {
		if output, err := c.salvage(rescued, folder); err != nil {
			t.Fatalf("%v: %s", err, output)
		}
	}
	c.resumeOnBackupsAndEmptyRelays(backups)
	c.awaitWhole()
	c.publisher("trainer") // the fence

	c.mustCommand("redelete", newer)
	if output, err := c.command("import", older); err == nil || !strings.Contains(output, "100 rows were left") {
		t.Errorf("the import did not ask: %v: %s", err, output)
	}
	c.mustCommand("import", older, "--doubtful", "take")
	c.must(c.originHas(c.origin(), trainer, "users", ids))
}
