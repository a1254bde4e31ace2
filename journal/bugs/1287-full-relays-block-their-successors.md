# 1287: Full relays blocked the new shards that would save them

Found by a model that followed the runbook on real processes.

**How it showed.** Both relays of a region filled their memory, and status said to add shards. Four new relays were not ready after 140 s, and the region refused from the bound on. Larger replacements failed alike.

**Cause.** A new relay imports only once it is fresh, and until then it copies from the old ones. Those had stopped taking rows. The origin skipped that wait only if the old relays were silent.

**Fix.** A relay reports the partitions of which it takes no more rows, for lack of memory. For such a partition it counts as gone, so the import passes over as soon as the new relays run.
The tester proposed to go by whether any old relay imports. That is also false during a cut, when the new relays would then be sent the whole shard across the link.

**Test.** `TestFullRelaysAreReplacedWithoutWaitingForTheNewToCatchUp` was seen to fail without the fix. In the tester's script all new relays were ready, with new shards and with replacements, and none of 36 lookups failed in either run.
