package e2e

import (
	"testing"
	"time"
)

// The lost rows need over a bound and a half of the link, and the region is serving again by the time that they are imported.
func TestASalvageIntoAServingClusterFailsNoLookup(t *testing.T) {
	const rows = 8_000
	plan := smallest()
	plan.Binary, plan.Settings = plainBinary, settings+"\nstaleness: {target: 7s, bound: 10s}"
	c := start(t, plan)
	trainer, host, rescued := newTrainer(c.publisher("trainer")), c.Hosts[0], t.TempDir()
	c.publishUsers(trainer, 1, hundredUsers(0), nil)
	backups := c.backUpOrigin()
	_, err := c.publisher("loader").Publish(c.ctx, randomItems(rows))
	c.must(err)
	c.awaitRegionRows(rows + 100)
	c.stopAll(host)
	if output, err := c.salvage(rescued, host.Data); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	c.resumeOnBackupsAndEmptyRelays(backups)
	c.must(c.SetBudget(c.ctx, "europe", 1e6))
	c.awaitBudget(c.Origins, "europe", 1e6)
	c.awaitRegionRows(100)
	for _, relay := range c.Relays["europe"] {
		c.awaitUsers(relay, hundredUsers(0))
	}

	reader := c.reader("europe")
	go func() { _, _ = c.command("import", rescued) }() // the loop below waits for its rows
	for c.status().Regions[0].Rows < rows+100 {
		if _, err := reader.Lookup(c.ctx, "users", hundredUsers(0)); err != nil {
			t.Fatalf("a lookup of another table failed: %v", err)
		}
		time.Sleep(200 * time.Millisecond)
	}
}
