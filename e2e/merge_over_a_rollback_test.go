package e2e

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

// After an override the operator rolls the model back. Then an absent member returns with older publishes.
func TestARollbackOutlivesAMemberThatComesBack(t *testing.T) {
	c := start(t, smallest())
	trainer, ids := newTrainer(c.publisher("trainer")), hundredUsers(0)
	c.publishUsers(trainer, 1, ids, nil)
	monday := t.TempDir()
	c.mustCommand("export", monday)
	survivor, emptied, absent := c.Origins[0], c.Origins[1], c.Origins[2]
	c.awaitLogsLevel()
	survivor.Kill()
	c.publishUsers(newTrainer(trainer.publisher), 6, append(hundredUsers(100), ids[:50]...), ids[50:])
	emptied.Kill()
	absent.Kill()
	c.restartOn(nil, emptied)
	c.must(survivor.Start())
	c.awaitNotReady(survivor, "freshet override")
	time.Sleep(3 * time.Second)
	c.overrideOnceRegionsAreSafe()
	t.Log(c.mustCommand("import", monday, "--writer", "trainer"))
	all := append(hundredUsers(100), ids...)
	c.must(c.originHas(c.origin(), trainer, "users", all))

	c.must(absent.Start())
	time.Sleep(15 * time.Second)
	if err := c.originHas(c.origin(), trainer, "users", all); err != nil {
		t.Fatalf("the rollback was undone: %v", err)
	}
	c.awaitStatus(`aside-group-\d-\S+ .*To load them`)
}

// fenceAfterALossOfPower has all origin nodes lose power while the first, which leads, has a publish that no other node has.
// It starts that node without its volume, and fences the trainer.
func fenceAfterALossOfPower(t *testing.T) (_ cluster, _ *trainer, volume string) {
	plan := smallest()
	plan.Settings = "cluster: e2e\npartitions: 2\ngroups: 1\ntables:\n  - {name: users, format: fp32, dimension: 4}"
	c := start(t, plan)
	leader, others := c.Origins[0], c.Origins[1:]
	var cables []*tcpCable
	for _, node := range c.Origins {
		cables = append(cables, c.cableTo(node.Address))
	}
	c.restartEdited(c.Origins[:1], others[0].Address, cables[1].address, others[1].Address, cables[2].address)
	c.restartEdited(others, leader.Address, cables[0].address)
	c.awaitWhole()
	c.awaitLeading(leader, 1)
	time.Sleep(3 * time.Second)
	trainer, _ := c.strandAPublish(cables, func() {})
	for _, node := range c.Origins {
		node.Kill()
	}
	c.startAll(others...)
	for _, cable := range cables {
		cable.setCut(false)
	}
	volume = leader.Data + ".unmounted"
	c.must(os.Rename(leader.Data, volume))
	c.must(leader.Start())
	c.awaitWhole()
	c.awaitReadyz(leader)
	c.publisher("trainer") // the fence
	c.must(c.originHas(c.origin(), trainer, "users", hundredUsers(0)))
	return c, trainer, volume
}

func TestAFencedTrainersLastPublishDoesNotComeBackAfterALossOfPower(t *testing.T) {
	c, trainer, volume := fenceAfterALossOfPower(t)
	leader, ids := c.Origins[0], hundredUsers(0)
	c.must(leader.Stop())
	c.must(errors.Join(os.RemoveAll(leader.Data), os.Rename(volume, leader.Data)))
	c.must(leader.Start())
	time.Sleep(15 * time.Second)
	if err := c.originHas(c.origin(), trainer, "users", ids); err != nil {
		t.Errorf("the fenced publish came back: %v", err)
	}
	if rows := c.awaitUsers(c.Hosts[0], ids); !rows.Found[99] {
		t.Errorf("a host serves the fenced trainer's publish: row 0 is %x, and row 99 is gone", rows.Value(0))
	}
}

// The same, but there is an override before the volume returns, and the operator then salvages what the node has quarantined.
func TestAFencedTrainersLastPublishComesBackNeitherByAnOverrideNorByASalvage(t *testing.T) {
	c, trainer, volume := fenceAfterALossOfPower(t)
	leader, emptied, ids := c.Origins[0], c.Origins[1], hundredUsers(0)
	c.awaitLogsLevel() // so that the survivor has the fence
	leader.Kill()
	c.restartOn(nil, emptied)
	c.awaitNotReady(c.Origins[2], "freshet override")
	c.overrideOnceRegionsAreSafe()
	c.must(errors.Join(os.RemoveAll(leader.Data), os.Rename(volume, leader.Data)))
	c.must(leader.Start())
	c.awaitStatus(`aside-group-0-\S+ .*To load them`)
	origin, rescued := c.origin(), t.TempDir()
	c.must(c.originHas(origin, trainer, "users", ids))

	kept, err := filepath.Glob(filepath.Join(leader.Data, "aside-*"))
	c.must(err)
	if output, err := c.salvage(rescued, kept...); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	for _, command := range []string{"import", "redelete"} {
		if output, err := c.command(command, rescued); err == nil || !strings.Contains(output, "--doubtful take") {
			t.Errorf("%s did not ask: %v: %s", command, err, output)
		}
	}
	c.must(c.originHas(origin, trainer, "users", ids))
	c.mustCommand("redelete", rescued, "--doubtful", "take")
	if left := len(c.model()); left != 50 {
		t.Errorf("the operator chose the deletes, and %d rows are left", left)
	}
}
