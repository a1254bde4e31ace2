# After a wrong clock, a rollback or `export --at` takes the wrong minute, and succeeds

**Fixed in part.**

**Found by** models that read the design, the documents and the journal.

**How it showed.** A leader is 5 minutes slow from 12:00 to 12:15. A rollback to 12:08 kept the writes up to 12:12.

**Cause.** A restore point is a version, and each leader dated versions by its own wall clock.

**Fix.** All leaders go by [an agreed time](../agreed-time.md), which follows most origin nodes' clocks. If that is stepped, the times that it misdated are refused.
A node also saves that time's offset from its boot clock, with the boot's id. At a cold start, a step is recorded if some nodes remember a time, and no wall clock that answers shows any of those.
Starting each node on its remembered time was rejected by reading: one machine that had been frozen would pass its time on to the rest.

**Tests.** `TestARollbackToWhenALeadersClockWasWrongIsExact`, `TestClocksThatAreSetWhileTheOriginIsDownStopARollbackUntilTheyAreSetBack` and `TestAfterAllClocksWereWrongOnlyTheTimesBeforeAreRestored` on real processes, and those of `agreedtime`.
They replace `TestARollbackToWhenAClockWasSlowIsExactOrRefused`, an expected failure in the ledger's rig, which asked of the log what no log can show.

**Cost.** Each origin node calls each other twice a second, and once more before its first Raft message. A publish reads the boot clock where it read the wall clock.
Every origin folder now has the file `clock-steps`, with two more fields that earlier versions ignore, as they do the new one in `ReadTimeResponse`. If all origin machines are frozen with their clocks while the nodes are stopped, the earlier restore points are refused.

**Limits.** Clocks that are mostly wrong together, and are set right by a reboot while the origin is down, leave no trace unless versions stall: that looks like a longer outage.
A batch that crosses the minute is still undone in part, since at that moment the origin did have only a part of it.

`TestATimeOfWrongClocksIsUnfitThoughARebootOfAllSetThem` is expected to fail for what is left. The relays' boot clocks could show it. That was not built, since a relay may lie.
