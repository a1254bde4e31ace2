package e2e

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/network/trust"
	"github.com/larkfeed/freshet/internal/tool/local"
)

func planted(weight float32) []byte {
	return client.Encode(nil, client.FP32, []float32{1, 2, 3, weight})
}

// plant publishes a row, and waits until every origin node has it in a checkpoint.
// It returns the row's group, and a function that changes its last weight in a stopped node's checkpoint.
func (c cluster) plant(t *trainer) (group int, forge func(node *local.Process, weight float32)) {
	c.must(t.publish(c.ctx, client.Batch{Table: "users", IDs: []uint64{7}, Values: planted(4)}))
	c.train(t)
	c.awaitEqual(t)
	var name string
	for _, node := range c.Origins {
		c.await(func() error {
			for group = range 3 {
				name = fmt.Sprint("group-", group)
				if contents, _ := readCheckpoint(node, name, name); bytes.Contains(contents, planted(4)) {
					return nil
				}
			}
			return fmt.Errorf("%s has no checkpoint of the row", node.Name)
		})
	}
	return group, func(node *local.Process, weight float32) { c.forgeFile(node, name, name, planted(4), planted(weight)) }
}

func (c cluster) awaitWarning(code, subject string) {
	c.t.Helper()
	c.await(func() error {
		status, err := c.askStatus()
		for _, warning := range status.GetWarnings() {
			if warning.Code == code && warning.Subject == subject {
				return nil
			}
		}
		return errors.Join(err, fmt.Errorf("no %s of %s among %v", code, subject, status.GetWarnings()))
	})
}

func TestAMemberWithAForgedCheckpointIsOutvoted(t *testing.T) {
	t.Parallel()
	for role, seat := range map[string]int{"leader": 0, "follower": 2} {
		t.Run(role, func(t *testing.T) {
			c := start(t, smallest())
			trainer := newTrainer(c.publisher("trainer"))
			group, forge := c.plant(trainer)
			victim := c.Origins[(group+seat)%3]
			restarted := []*local.Process{victim}
			if role == "leader" {
				restarted = c.Origins // so that there is an election, in which the first seat stands first
				// As if it had fed its row already. The host repairs it as it starts; for one that runs on, see TestOutvotingALeaderRepairsTheHostsThatItFed.
				host := c.Hosts[0]
				c.must(host.Stop())
				c.forge(host, planted(4), planted(5))
				c.must(host.Start())
				c.must(c.AwaitReady(c.ctx))
			}
			for _, node := range restarted {
				node.Kill()
			}
			forge(victim, 5)
			for _, node := range restarted {
				c.must(node.Start())
			}
			stopTraining := c.inBackground(func() error { return trainer.step(c.ctx) })
			c.awaitWarning("member_outvoted", victim.Name)
			stopTraining()
			t.Logf("it led when it was outvoted: %t", strings.Contains(victim.Log(1000), fmt.Sprintf(`"no longer leading" group=%d`, group)))
			c.awaitWhole()
			c.awaitStatus(fmt.Sprintf(`%s: has kept the rows that were outvoted, in \S+/outvoted-group-%d-`, victim.Name, group))
			for _, node := range c.Origins {
				if count := c.metric(node, fmt.Sprintf(`freshet_group_outvoted{group="%d"}`, group)); (count == 1) != (node == victim) {
					t.Errorf("%s was outvoted %v times", node.Name, count)
				}
			}
			if role == "follower" {
				c.expectNothingToRepair()
			}
			c.checkOrigin(trainer)
			c.awaitEqual(trainer)
			if repaired := c.metric(c.Hosts[0], "freshet_rows_mended_total"); (repaired == 1) != (role == "leader") {
				t.Errorf("%v rows were mended on the host", repaired)
			}
		})
	}
}

func TestMembersThatAllDifferRepairNoRegion(t *testing.T) {
	c := start(t, smallest())
	trainer := newTrainer(c.publisher("trainer"))
	_, forge := c.plant(trainer)
	for _, node := range c.Origins {
		node.Kill()
	}
	for i, node := range c.Origins {
		forge(node, float32(5+i))
		c.must(node.Start())
	}
	for _, node := range c.Origins {
		c.awaitWarning("members_differ", node.Name)
	}
	c.awaitWhole()
	if output, err := c.command("verify"); err == nil || strings.Count(output, "no majority") != 3 {
		t.Errorf("verify ended with %v:\n%s", err, output)
	}
	c.must(trainer.checkHost(c.ctx, c.Hosts[0].Address, c.As(trust.Reader)))
}

func TestAuditsComeRoundByThemselves(t *testing.T) {
	plan := smallest()
	plan.Settings += "\nfeeds: {audit_every: 2s}"
	c := start(t, plan)
	c.train(newTrainer(c.publisher("trainer")))
	c.await(func() error {
		if audits := c.metric(c.Hosts[0], "freshet_audits_total"); audits < 2*6 {
			return fmt.Errorf("the host's 6 partitions have had %v audits", audits)
		}
		return nil
	})
}
