package e2e

import "testing"

// Two salvages of one lost history are imported one after the other, and the folders of the first are gone by the second.
func TestSalvagesOfOneHistoryAreImportedInAnyOrder(t *testing.T) {
	c := start(t, smallest())
	trainer, ids, relays := newTrainer(c.publisher("trainer")), hundredUsers(0), c.Relays["europe"]
	c.publishUsers(trainer, 1, ids, nil)
	backups := c.backUpOrigin()
	salvage := func() string {
		c.awaitEqual(trainer)
		c.stopAll(relays...)
		snapshot := t.TempDir()
		if output, err := c.salvage(snapshot, relays[0].Data, relays[1].Data); err != nil {
			t.Fatalf("%v: %s", err, output)
		}
		c.startAll(relays...)
		return snapshot
	}
	c.publishUsers(trainer, 2, ids[:80], ids[80:])
	older := salvage()
	c.publishUsers(trainer, 3, ids[40:90], ids[:20])
	newer := salvage()
	c.restartOn(backups, c.Origins...)
	c.awaitStatus(`holds publishes that the origin has lost, in groups 0, 1, 2`)
	c.overrideOnceRegionsAreSafe()

	for _, snapshot := range []string{older, newer, older} {
		c.mustCommand("import", snapshot, "--doubtful", "take")
		c.mustCommand("redelete", snapshot, "--doubtful", "take")
	}
	c.must(c.originHas(c.origin(), trainer, "users", ids))
}
