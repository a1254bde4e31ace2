package e2e

import (
	"fmt"
	"testing"
	"time"
)

// awaitBound waits until every node of the region goes by a bound.
func (c cluster) awaitBound(want time.Duration) {
	c.t.Helper()
	for _, node := range c.Serving("europe") {
		c.await(func() error {
			if got := c.describe(node).Bound.AsDuration(); got != want {
				return fmt.Errorf("%s goes by a bound of %v, want %v", node.Name, got, want)
			}
			return nil
		})
	}
}

// Nothing is published after the backup, so the origin is not behind. Only the plain host is left with the lost catalog.
func TestALostEditIsUndoneThoughNoOverrideIsNeeded(t *testing.T) {
	plan := smallest()
	plan.Settings += "\nstaleness: {target: 10s, bound: 40s}"
	c := start(t, plan)
	c.awaitBound(40 * time.Second)
	backups := c.backUpOrigin()
	c.restartEdited(c.Origins, "bound: 40s", "bound: off")
	c.awaitBound(0)

	c.stopAll(c.Origins...)
	c.restartOn(nil, c.Relays["europe"]...) // on empty folders
	for _, node := range c.Origins {
		node.SetFlag("--config", c.ConfigPath)
	}
	c.restartOn(backups, c.Origins...)
	for _, node := range c.Serving("europe") {
		c.awaitReadyz(node)
	}
	c.awaitBound(40 * time.Second)
}
