# A shard that lost both relays failed lookups, though its plain hosts were ready

**How it showed.** With both relays of one of two shards killed, a new reader found no host for that shard at once, and a running one after a minute. The plain host was ready throughout.

**Cause.** Only a shard's own relays listed its hosts. While any other relay answered, a reader forgot a host that nobody listed.

**Fix.** A host that has had none of its relays for a second also connects to two relays of other shards, and chooses others every 5 s until one answers. It takes no rows from them.
They list it, and it leaves them when one of its own is back. Neither client had to change.

**Tests.** `TestAShardThatLosesBothRelaysIsStillReadFromItsPlainHosts`, `TestAReaderKeepsAReadyHostWhoseRelaysAreDown`.

**Cost.** Two idle connections for each such host. A reader that starts in the first seconds after the loss fails that shard's rows until its next refresh.

**Found by** the review that made the list of known bugs.
