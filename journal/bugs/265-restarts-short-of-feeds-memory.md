# Short of `feeds.memory`, restarting both relays makes hosts refuse

**Open.**

**Found by** a model that read the journal for known faults.

**How it showed.** In the simulation, with under 76 bytes a row.

**Cause.** An overflowed row has no hash, so a verification sends it whole.

**What was tried, and what is left.** Nothing since [the earlier tries](../entries-that-give-way.md).

**Test.** `TestAHostGoesOnServingWhileItsRelaysAreVerifiedBesideOverflowedRows` is expected to fail.
