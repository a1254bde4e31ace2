# After a wrong clock, a rollback or `export --at` takes the wrong minute, and succeeds

**Fixed.**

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

**Limits.** A batch that crosses the minute is still undone in part, since at that moment the origin did have only a part of it.

## A reboot of all machines

**Cause.** Clocks that are mostly wrong together, and are set right by a reboot while the origin is down, leave no trace unless versions stall. That looks like a longer outage.

**Fix.** If the agreed time begins with no node that remembers the last, the origin records that moment, and passes it on with the steps. A rollback or `export --at` to an earlier time is refused without `--trust-clocks`.
So is one to a time that versions had already reached by then, as after clocks that were ahead. A rollback that has begun goes on.

`--force` was not used for it, since that also lets a rollback delete a release's rows. The relays' boot clocks could spare the operator the flag, but a relay may lie, and would then choose the minute for all regions.

**Tests.** `TestATimeBeforeARebootOfAllOriginMachinesIsRestoredOnlyOnTheOperatorsWord` runs real processes, and removes the saved offsets in place of a reboot. Before the fix its rollback succeeded.
`TestATimeOfWrongClocksIsUnfitThoughARebootOfAllSetThem` now asks whether a time is checked, and no longer whether it is fit: an unfit time is refused for good, and that would follow every loss of power.

**Cost.** A rollback across a loss of power needs the flag. So does one across a start at which the only machine that kept its boot clock came up last.
