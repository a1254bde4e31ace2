# A restarted leader dates rows by its receiver's marks

**The problem.** A row's deadline counts from the first change that the region lacks. A leader that has restarted gets its waiting rows back from
its checkpoint and log, but not its marks, so it knows their versions and not their ages. It drew a straight line from the relay's frontier, whose
age the relay gave, to its own, and read each row's age off that. "The guess only orders rows; it proves nothing", said the comment, which was true and
beside the point: order is what keeps the bound. Versions follow the wall clock. After a step of an hour, all rows published since lie at the young end of
the line. They were sent a whole target after the restart, and every region refused for minutes. No wrong row was served.

| option | trouble |
|---|---|
| Date every such row at the relay's frontier | Safe, but the whole backlog is due at once, and hot rows wait behind it after every restart. |
| Log an elapsed time beside the versions | Monotonic clocks do not compare across nodes or boots, so the time that a group was down is unknown. |
| Keep versions from jumping | They would no longer read as times, and an idle trainer makes jumps too. |
| **The relay sends 32 of its marks when it subscribes** | About 200 bytes for each subscription across sites. A row seems older than it is by up to a thirtieth of the frontier's age. |

Only the last was built. The relay already has the marks, on its own monotonic clock. Where it has none either, as after a cut, a row is dated at the
last mark below it. That is not a loss: no host can prove anything better of such a row, so that is its real deadline.

The marks are kept apart from the leader's timeline, and only in that region's feed. A relay that lies can misorder its own region's rows, and nothing else.

`TestARestartedLeaderKeepsDeadlinesAfterItsClockWasStepped` reads a row's deadline with `explain`. Before the fix, a row that had waited 13.7 s was counted as 0.3 s old.
In the lab's `clock-step`, at 48 MB with two regions and one run each, all 8 hosts dropped out before the fix and 399,000 rows failed. After it none did, and the worst row was 590 s.
