package e2e

import (
	"fmt"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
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
