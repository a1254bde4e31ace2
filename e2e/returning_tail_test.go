package e2e

import (
	"bytes"
	"context"
	"errors"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/network/trust"
	"github.com/larkfeed/freshet/internal/tool/local"
)

// strandAPublish has a trainer publish a hundred users. It then cuts the cables, and has the first origin node log a publish
// that gives half of them a bad value and deletes the rest. It returns with the trainer's publisher closed, and the other two members frozen,
// so that they have neither seen that publish nor elected a leader since. If the first node has just lost the lead, it starts over.
func (c cluster) strandAPublish(cables []*tcpCable, beforeTheCut func()) (_ *trainer, badValue []byte) {
	c.t.Helper()
	leader, others, ids := c.Origins[0], c.Origins[1:3], hundredUsers(0)
	for weight := float32(6); ; weight++ {
		c.awaitLeading(leader, 1)
		publisher, err := client.NewPublisher(c.ctx, []string{leader.Address}, "trainer", c.As(trust.Trainer))
		c.must(err)
		trainer := newTrainer(publisher)
		c.publishUsers(trainer, 1, ids, nil)
		beforeTheCut()
		c.awaitLogsLevel()

		c.freeze(others...)
		for _, cable := range cables {
			cable.setCut(true)
		}
		badValue = client.Encode(nil, client.FP32, []float32{6, 6, 6, weight})
		ctx, cancel := context.WithTimeout(c.ctx, 500*time.Millisecond)
		_, err = publisher.Publish(ctx, client.Batch{Table: "users", IDs: ids[:50], Values: bytes.Repeat(badValue, 50), Deletes: ids[50:]})
		cancel()
		if err == nil {
			c.t.Fatal("one node acknowledged a publish")
		}
		publisher.Close()
		if slices.Contains(c.originsWithBytesOnDisk(badValue), leader.Name) {
			return trainer, badValue
		}
		c.t.Logf("%s did not log the publish: %v", leader.Name, err)
		c.thaw(others...)
		for _, cable := range cables {
			cable.setCut(false)
		}
	}
}

// A leader dies with a publish in its log that no other node has. The operator then fences that trainer and rolls the
// model back. There is no override. The dead node's folder comes back after its seat has gone to another member.
func TestAFencedTrainersLastPublishDoesNotComeBackWithAnOldLeadersFolder(t *testing.T) {
	t.Parallel()
	for _, way := range []string{"control: it keeps its seat", "its volume was not mounted", "it was replaced"} {
		t.Run(way, func(t *testing.T) {
			plan := smallest()
			plan.Settings = "cluster: e2e\npartitions: 2\ngroups: 1\ntables:\n  - {name: users, format: fp32, dimension: 4}"
			c := start(t, plan)
			leader, others := c.Origins[0], c.Origins[1:]
			var cables []*tcpCable
			for _, node := range c.Origins {
				cables = append(cables, c.cableTo(node.Address))
			}
			var spare *local.Process
			if way == "it was replaced" {
				var err error
				spare, err = c.AddOrigin()
				c.must(err)
			}
			c.restartEdited(c.Origins[:1], others[0].Address, cables[1].address, others[1].Address, cables[2].address)
			c.restartEdited(others, leader.Address, cables[0].address)
			c.awaitWhole()
			c.awaitLeading(leader, 1)
			time.Sleep(3 * time.Second)
			var monday string
			// The leader's machine drops off the network, and then dies.
			trainer, bad := c.strandAPublish(cables, func() {
				monday = t.TempDir()
				c.mustCommand("export", monday)
			})
			ids := hundredUsers(0)
			leader.Kill()
			c.thaw(others...)
			time.Sleep(5 * time.Second)
			for _, cable := range cables {
				cable.setCut(false)
			}
			origin := c.origin()
			c.must(c.passesWithin(20*time.Second, func() error { return c.originHas(origin, trainer, "users", ids) }))

			volume := leader.Data + ".unmounted"
			switch way {
			case "its volume was not mounted":
				c.must(os.Rename(leader.Data, volume))
				c.must(leader.Start())
				c.awaitWhole()
				c.awaitReadyz(leader)
			case "it was replaced":
				c.await(func() error {
					_, err := c.command("replace", leader.Name, "--with", spare.Name)
					return err
				})
			}
			t.Log(c.mustCommand("import", monday, "--writer", "trainer"))
			c.publisher("trainer")
			c.must(c.originHas(c.origin(), trainer, "users", ids))

			if way == "its volume was not mounted" {
				c.must(leader.Stop())
				c.must(errors.Join(os.RemoveAll(leader.Data), os.Rename(volume, leader.Data)))
			}
			c.must(leader.Start())
			time.Sleep(15 * time.Second)
			if err := c.originHas(c.origin(), trainer, "users", ids); err != nil {
				t.Error(err)
			}
			rows := c.awaitUsers(c.Hosts[0], ids)
			if !rows.Found[99] || bytes.Equal(rows.Value(0), bad) {
				t.Errorf("a host serves the fenced trainer's publish: row 0 is %x, and row 99 is found: %v", rows.Value(0), rows.Found[99])
			}
		})
	}
}
