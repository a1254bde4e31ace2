package catalog

import "time"

// StageTimer measures, on one node's clock, how long each region's change of relays has been at its stage.
// It counts from when the node first saw the stage, so it errs only toward too short a time.
type StageTimer struct{ seen map[string]sighting }

type sighting struct {
	since uint64
	at    time.Duration
}

// Observe returns a [Poll]'s StageLasted, for the catalog that is about to be amended.
func (t *StageTimer) Observe(now time.Duration, c *Catalog) map[string]time.Duration {
	if c == nil {
		return nil
	}
	if t.seen == nil {
		t.seen = map[string]sighting{}
	}
	lasted := map[string]time.Duration{}
	for region, change := range c.Changes {
		if t.seen[region].since != change.Since {
			t.seen[region] = sighting{since: change.Since, at: now}
		}
		lasted[region] = now - t.seen[region].at
	}
	return lasted
}
