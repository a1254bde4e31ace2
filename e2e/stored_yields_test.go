package e2e

import "testing"

// The logs in this archive have publishes that left a row to another writer, by the rule from before tickets.
func TestStoredLogsWithYieldedRowsReplayToTheSameRows(t *testing.T) {
	stored := unpackStored(t, "4783cbfe-yields")
	c := stored.startOnFolders(t)
	for _, node := range c.Serving("europe") {
		stored.checkServed(c, node)
	}
	c.must(stored.checkListed(c.ctx, c.origin(), true))
	c.expectNothingToRepair()
}
