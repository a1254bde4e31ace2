# After a wrong clock, a rollback or `export --at` takes the wrong minute, and succeeds

**Fixed in part.**

**Found by** models that read the design, the documents and the journal.

**How it showed.** A leader is 5 minutes slow from 12:00 to 12:15. A rollback to 12:08 kept the writes up to 12:12.

**Cause.** A restore point is a version, and each leader dated versions by its own wall clock.

**Fix.** All leaders go by [an agreed time](../agreed-time.md), which follows most origin nodes' clocks. If that is stepped, the times that it misdated are refused.

**Tests.** `TestARollbackToWhenALeadersClockWasWrongIsExact` and `TestAfterAllClocksWereWrongOnlyTheTimesBeforeAreRestored` on real processes, and those of `agreedtime`.
They replace `TestARollbackToWhenAClockWasSlowIsExactOrRefused`, an expected failure in the ledger's rig, which asked of the log what no log can show.

**Cost.** Each origin node calls each other twice a second, and once more before its first Raft message. A publish reads the boot clock where it read the wall clock.

**Limits.** Clocks that are mostly wrong together, and are set right while the origin is down, leave no trace unless versions stall: that looks like a longer outage.
A batch that crosses the minute is still undone in part, since at that moment the origin did have only a part of it.

`TestATimeOfWrongClocksIsUnfitThoughTheyWereSetWhileAllWereDown` is expected to fail for what is left.
