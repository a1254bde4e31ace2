# Status said that lookups fail when only reports had stopped

**Fixed.**

**Found by** a model that tried the demo in a browser.

**How it showed.** With both of a shard's relays dead the page said "refusing lookups", while 200 of 200 succeeded.

**Cause.** A partition of which no relay reported counted as unserved.

**Fix.** Such partitions get the warning `shard_silent`, which says that their state is not known.

**Tests.** `TestLookupsAreNotSaidToFailWhenOnlyAShardsReportsHaveStopped`.
