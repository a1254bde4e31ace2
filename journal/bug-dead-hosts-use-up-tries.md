# A reader spends its tries on dead hosts

**Open.** It returns errors, and nothing wrong.

**How it shows.** No host of a shard is wholly ready, as when one origin group has been down past the bound, but two serve the other partitions. Six more are dead.
About one lookup in five then gets no rows at all. With two dead hosts none did.

**Found by** the audit, in `replace-all` with seed 1175008, where three relays were dead. `dead-hosts` repeated it in two of two runs.

**Cause.** A lookup asks at most four hosts for a row. It prefers those that are ready, and among the rest does not tell one that has just answered from one that refuses connections.
The Python reader was not tried.

**Test.** `TestDeadHostsDoNotUseUpTheTriesForOneThatIsPartlyReady` is expected to fail.

**What is left to try.** Count no try whose connection was down, or prefer hosts whose last call had any reply. No fix has been tried.
