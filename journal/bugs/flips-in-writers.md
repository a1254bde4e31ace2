# One flipped bit had a member skip acknowledged publishes

**How it showed.** A bit of a writer's epoch was flipped in one follower. It refused every later publish of that writer, and nobody noticed. After a failover the origin read the older rows, and restarted hosts went backward.
Once in 1,300 random flips, a leader skipped an entry that its followers applied. It gave later publishes the wrong versions, was outvoted, and its group then halted for a loss that the relays' seals seemed to prove.

**Found by** a tester, by aimed and by random flips in running nodes.

**Cause.** A member takes its own refusal of an entry for one that all members made. But the record of writers, which decides that, had no checksum.
And an entry's seal shows only that it is whole. An entry whose type or pointer had flipped was skipped, or taken for one without a seal, and refused. Which word the random flip hit is not known.

**Fix.** [Each writer](../../internal/publishing/ledger/writers.go) has a checksum, and the list of names is held twice. Both are checked before and after each use, and when an image is saved.
[Each entry](../../internal/publishing/group/apply.go) is held to the log's own record of its index, term, type and checksum as it is applied. A member that finds a difference loads the group from its disk again, or stops.

**Tests.** `TestAFlipInTheRecordOfWritersHasALedgerReload` and `TestAFollowerSkipsNoEntryWhosePointerFlipped`. The tester's aimed flip was run again.

**Cost.** Four hashes of up to 1.6 KB for each stamped publish, and a second copy of each writer's name. No format has changed.
