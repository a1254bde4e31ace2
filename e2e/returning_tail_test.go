package e2e

import (
	"bytes"
	"context"
	"errors"
	"os"
	"testing"
	"time"

	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/network/trust"
	"github.com/larkfeed/freshet/internal/tool/local"
)

// A leader dies with a publish in its log that no other node has. The operator then fences that trainer and rolls the
// model back. There is no override. The dead node's folder comes back after its seat has gone to another member.
func TestAFencedTrainersLastPublishDoesNotComeBackWithAnOldLeadersFolder(t *testing.T) {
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
			publisher, err := client.NewPublisher(c.ctx, []string{leader.Address}, "trainer", c.As(trust.Trainer))
			c.must(err)
			trainer, ids := newTrainer(publisher), hundredUsers(0)
			c.publishUsers(trainer, 1, ids, nil)
			monday := t.TempDir()
			c.mustCommand("export", monday)

			// The leader's machine drops off the network, and then dies.
			for _, cable := range cables {
				cable.setCut(true)
			}
			ctx, cancel := context.WithTimeout(c.ctx, 500*time.Millisecond)
			defer cancel()
			bad := client.Batch{Table: "users", IDs: ids[:50], Deletes: ids[50:]}
			for range 50 {
				bad.Values = client.Encode(bad.Values, client.FP32, []float32{6, 6, 6, 6})
			}
			if _, err := trainer.publisher.Publish(ctx, bad); err == nil {
				t.Fatal("one node acknowledged a publish")
			}
			trainer.publisher.Close()
			leader.Kill()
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
			if !rows.Found[99] || bytes.Equal(rows.Value(0), bad.Values[:16]) {
				t.Errorf("a host serves the fenced trainer's publish: row 0 is %x, and row 99 is found: %v", rows.Value(0), rows.Found[99])
			}
		})
	}
}
