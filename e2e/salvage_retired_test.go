package e2e

import (
	"regexp"
	"strings"
	"testing"
)

func TestARetiredTableDoesNotStopTheImportOfASalvage(t *testing.T) {
	c := start(t, smallest())
	trainer, ids := newTrainer(c.publisher("trainer")), hundredUsers(0)
	c.must(trainer.step(c.ctx))
	c.publishUsers(trainer, 1, ids, nil)
	backups := c.backUpOrigin()
	c.publishUsers(trainer, 2, ids[:50], ids[50:])
	c.awaitEqual(trainer)
	c.restartOn(backups, c.Origins...)
	c.awaitStatus(`(?s)europe-relay-1: holds publishes that the origin has lost, in groups 0, 1, 2.*europe-relay-2: holds publishes that the origin has lost, in groups 0, 1, 2`)
	host, rescued := c.Hosts[0], t.TempDir()
	c.stopAll(host)
	if output, err := c.salvage(rescued, host.Data); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	c.overrideOnceRegionsAreSafe()

	// The lost rows of a retired table stay out, and both steps say so.
	c.retire("users", true)
	for _, step := range []string{"import", "redelete"} {
		if output, err := c.command(step, rescued); err == nil || !strings.Contains(output, "table users is retired, so 50 of its rows") {
			t.Errorf("%s says (%v): %s", step, err, output)
		}
	}
	// One that has lost nothing is no obstacle.
	c.retire("users", false)
	c.retire("items", true)
	if output := c.mustCommand("import", rescued); !regexp.MustCompile(`users +\d+ +50 `).MatchString(output) {
		t.Errorf("import says: %s", output)
	}
	c.mustCommand("redelete", rescued)
	c.must(c.originHas(c.origin(), trainer, "users", ids))
}

func TestADropThatTheOriginHasLostIsNotPassedOver(t *testing.T) {
	c := start(t, smallest())
	trainer := newTrainer(c.publisher("trainer"))
	c.publishUsers(trainer, 1, hundredUsers(0), nil)
	c.awaitEqual(trainer)
	backups := c.backUpOrigin()
	c.retire("users", true)
	c.must(c.origin().Drop(c.ctx, "users"))
	c.expectNothingToRepair() // by its end, the host has had the drop
	c.restartOn(backups, c.Origins...)
	c.awaitStatus(`(?s)europe-relay-1: holds publishes that the origin has lost, in groups 0, 1, 2.*europe-relay-2: holds publishes that the origin has lost, in groups 0, 1, 2`)
	host, rescued := c.Hosts[0], t.TempDir()
	c.stopAll(host)
	if output, err := c.salvage(rescued, host.Data); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	c.overrideOnceRegionsAreSafe()
	if output, err := c.command("redelete", rescued); err == nil || !strings.Contains(output, "table users is retired, so 100 of its rows") {
		t.Errorf("redelete says (%v): %s", err, output)
	}
}

// The backup has rows of both releases, which the regions have deleted since. It is `freshet reopen` that deletes those again.
func TestARetiredReleaseStopsNoStepOfARescue(t *testing.T) {
	c := startForRankers(t)
	c.mustCommand("import", c.checkpointOf(1, 100, 4))
	c.fillRelease("v2", 2)
	c.fillRelease("v3", 3)
	backups := c.backUpOrigin()
	c.switchTo("v2", 2)
	c.mustCommand("release", "retire", "base", "--force")
	c.mustCommand("release", "abort", "v3")
	c.expectNothingToRepair() // by its end, the relays have had the drops
	c.restoreAndOverride(backups)

	rescued := c.salvageQuarantined(c.Relays["europe"]...)
	c.mustCommand("import", rescued)
	c.mustCommand("redelete", rescued)
	c.mustCommand("reopen")
	c.expectOriginRows("items", 0)
	c.expectOriginRows("items@v2", 100)
}
