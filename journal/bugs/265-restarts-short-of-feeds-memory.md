# Short of `feeds.memory`, restarting both relays makes hosts refuse

**Open.**

**Found by** a model that read the journal for known faults.

**How it showed.** In the simulation, with under 76 bytes a row.

**Cause.** An overflowed row has no hash, so a verification sends it whole.

**What was tried, and what is left.** Nothing since [the earlier tries](../entries-that-give-way.md). The relays' log does not help: its positions are not saved, so a host holds none of a relay that has restarted.
The hosts that are serving have the old values which the origin has forgotten. One of them could confirm a value from a relay's disk, with no byte on the link. That would need a rule for hosts that lie, and was not built.

**Test.** `TestAHostGoesOnServingWhileItsRelaysAreVerifiedBesideOverflowedRows` is expected to fail.
