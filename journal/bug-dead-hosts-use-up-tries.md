# A reader spends its tries on dead hosts

**Open.** It returns errors, and nothing wrong.

**How it shows.** No host of a shard is wholly ready, as when one origin group has been down past the bound, but two serve the other partitions. Six more are dead.
About one lookup in five then gets no rows at all. With two dead hosts none did.
Live hosts that refuse the partition use up the tries too: in `replace-all` with seed 1175176, four did so while a fifth served it. No test shows that case yet.

**Found by** the audit, in `replace-all` with seed 1175008, where three relays were dead. `dead-hosts` repeated it in two of two runs.

**Cause.** A lookup asks at most four hosts for a row. It prefers those that are ready, and among the rest does not tell one that has just answered from one that refuses connections.
The Python reader was not tried.

**Test.** `TestDeadHostsDoNotUseUpTheTriesForOneThatIsPartlyReady` is expected to fail.

**What is left to try.** For each partition, prefer the hosts that last served it or named it as ready. No fix has been tried.
