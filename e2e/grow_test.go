package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/network/trust"
)

func TestTheOriginGrowsAndShrinksWhileItIsUsed(t *testing.T) {
	c := start(t, smallest())
	trainer := newTrainer(c.publisher("trainer"))
	c.train(trainer)
	stopTraining := c.inBackground(func() error { return trainer.step(c.ctx) })
	added, err := c.AddOrigin()
	c.must(err)
	c.awaitWarning("origin_empty", added.Name)

	// Both the command and the new node die as soon as a move has begun.
	interrupted := c.launch("rebalance")
	c.await(func() error {
		if !strings.Contains(added.Log(1000), "joining the group as a learner") {
			return fmt.Errorf("%s has joined no group", added.Name)
		}
		return nil
	})
	added.Kill()
	_ = interrupted.Process.Kill() // it fails only if the command has ended
	_ = interrupted.Wait()
	c.must(added.Start())

	output := c.mustCommand("rebalance")
	t.Log(output)
	if even := regexp.MustCompile(`(?m)^origin-\d +[23] +[01]$`); len(even.FindAllString(output, -1)) != 4 {
		t.Errorf("three groups are not spread over four nodes")
	}

	drained := c.Origins[0]
	t.Log(c.mustCommand("drain", drained.Name))
	c.await(func() error {
		left, err := filepath.Glob(filepath.Join(drained.Data, "*group-*"))
		if len(left) > 0 {
			return fmt.Errorf("%s still has %v", drained.Name, left)
		}
		return err
	})
	drained.Kill()
	c.Origins[1].Kill() // so that every quorum needs the new node
	stopTraining()
	c.train(trainer)
	c.checkOrigin(trainer)
	c.awaitEqual(trainer)
}

// Nothing shows whether that relay's file still has the new node.
func TestNoSeatMovesToANewNodeWhileARelayIsAway(t *testing.T) {
	c := start(t, smallest())
	c.expectNothingToRepair() // by its end, the groups have registered the relays
	away := c.Relays["europe"][0]
	added, err := c.AddOrigin()
	c.must(err)
	c.await(func() error {
		if !strings.Contains(added.Log(1000), "msg=connected peer="+away.Name) {
			return fmt.Errorf("%s has not called %s", away.Name, added.Name)
		}
		return nil
	})
	time.Sleep(3 * time.Second) // for the node to take note
	away.Kill()
	time.Sleep(3 * time.Second)
	c.await(func() error {
		output, err := c.command("rebalance", "--timeout", "10s")
		if err == nil {
			t.Fatalf("the seats have moved: %s", output)
		}
		if !strings.Contains(output, "such as "+away.Name) {
			return err
		}
		return nil
	})
	c.startAll(away)
	c.mustCommand("rebalance")
}

func TestRegionsAndLinksComeAndGoWithoutARestart(t *testing.T) {
	c := start(t, smallest())
	trainer := newTrainer(c.publisher("trainer"))
	c.train(trainer)
	awaitAsia := func() {
		c.must(trainer.step(c.ctx))
		c.await(func() error { return trainer.checkHost(c.ctx, c.Relays["asia"][0].Address, c.As(trust.Reader)) })
	}
	c.must(c.AddRegion("asia"))
	awaitAsia()

	direct, err := os.ReadFile(c.ConfigPath)
	c.must(err)
	mesh := strings.Replace(string(direct), "\nlinks:", "\nlinks:\n  - {from: europe, to: asia, budget: 10Gbps}", 1)
	mesh = strings.Replace(mesh, "to: europe, budget: 1Gbps", "to: europe, budget: 10Gbps", 1)
	for _, step := range []struct{ file, route string }{{mesh, "to=europe"}, {string(direct), "from=europe"}} {
		c.must(os.WriteFile(c.ConfigPath, []byte(step.file), 0o600))
		c.await(func() error {
			if log := c.Relays["asia"][0].Log(1000); !strings.Contains(log, step.route) {
				return fmt.Errorf("no route has changed %s:\n%s", step.route, log)
			}
			return nil
		})
		awaitAsia()
	}

	c.must(c.RemoveRegion("asia"))
	for _, node := range c.Origins {
		c.await(func() error {
			metrics, err := c.fetch(node, "/metrics")
			if strings.Contains(metrics, `freshet_backlog_rows{to="asia"}`) {
				return fmt.Errorf("%s still keeps a backlog for asia", node.Name)
			}
			return err
		})
	}
	c.train(trainer)
	c.awaitEqual(trainer)
	c.awaitStatus("All is well")
}
