package e2e

import (
	"testing"
	"time"
)

// Each salvage has the origin publish over 2,000 bytes.
func TestTheImportOfASalvageKeepsToItsRate(t *testing.T) {
	t.Parallel()
	var added []uint64
	for i := range uint64(500) {
		added = append(added, 1000+i)
	}
	for name, change := range map[string]func(cluster, *trainer){
		"added": func(c cluster, trainer *trainer) {
			c.publishUsers(trainer, 2, added, nil)
		},
		"changed": func(c cluster, trainer *trainer) {
			c.publishUsers(trainer, 2, hundredUsers(0), nil)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := start(t, smallest())
			trainer, host, rescued := newTrainer(c.publisher("trainer")), c.Hosts[0], t.TempDir()
			c.publishUsers(trainer, 1, hundredUsers(0), nil)
			backups := c.backUpOrigin()
			change(c, trainer)
			c.awaitEqual(trainer)
			c.stopAll(host)
			if output, err := c.salvage(rescued, host.Data); err != nil {
				t.Fatalf("%v: %s", err, output)
			}
			c.resumeOnBackupsAndEmptyRelays(backups)
			c.mustCommand("import", rescued, "--dry-run") // waits for the leaders

			began := time.Now()
			output := c.mustCommand("import", rescued, "--rate", "8kbps")
			if took := time.Since(began); took < time.Second {
				t.Errorf("at 1,000 bytes a second, the import took only %v: %s", took, output)
			}
		})
	}
}
