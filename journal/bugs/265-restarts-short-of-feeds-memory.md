# Short of `feeds.memory`, restarting both relays makes hosts refuse

**Open.**

**Found by** a model that read the journal for known faults.

**How it showed.** In the simulation, with under 76 bytes a row.

**Cause.** An overflowed row has no hash, so a verification sends it whole.

**What was tried, and what is left.** Nothing since [the earlier tries](../entries-that-give-way.md). The relays' log does not help: its positions are not saved, so a host holds none of a relay that has restarted.
The hosts that are serving have the old values which the origin has forgotten. One of them could confirm a value from a relay's disk, with no byte on the link. That would need a rule for hosts that lie, and was not built.

Two more ideas were thought through, and not built. A sum of the overflowed rows' hashes for each range would take almost no memory, but a row that leaves the set has no hash to take out of it.
A relay could feed its hosts all but the rows that it could not verify, but a host that lacks one of those would stand still until it crosses, so that too needs a message that asks for a row.

**Test.** `TestAHostGoesOnServingWhileItsRelaysAreVerifiedBesideOverflowedRows` is expected to fail.
