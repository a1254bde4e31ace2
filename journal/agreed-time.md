# Origin nodes agree on the time

## The problem

A restore point is a version that reads as a time, and each leader read its own wall clock. So [one slow clock kept bad training in a rollback](bugs/164-rollback-after-a-wrong-clock.md),
and one that was ahead [blocked every rollback](bugs/169-good-rollback-is-refused.md) until its time had come.

## Options

Only the last was built. The others were judged by reading.

1. **A rule on the log alone.** The step that ends an error looks like idle minutes. Taking the first such gap is unsound, and taking all voids the history after every pause.
2. **Each leader logs the steps of its own clock.** That turns wrong answers into refusals, but misses a clock that is wrong from its start, or that differs by 15 seconds for good.
3. **Group 0 numbers the restore points, and every group logs each.** Only this would make the times after a majority's error usable. But an idle log would then grow, so that a backup of it is behind.
   The undo log's files, pins and queries all go by versions, and would need a new format. And the numbers would still need an agreed time.
4. **Agree on the time itself.** Nothing that is stored changes.

## The rule

A node keeps an offset from its boot clock. Twice a second it reads all origin nodes' wall clocks, each as an interval as wide as the round trip.
It moves the offset only if a majority all lie on one side of it. With three clocks that is the median. With one down, a node stays where it is unless both others have moved.

Four cases needed more.

- **A start.** A node takes a running node's time. It does so before it handles a Raft message, since one version from a clock that is ahead would raise all later ones.
- **A step of most clocks.** Nodes follow it, record it in a file, and pass the record on. A time is refused if it lies in a period with which the present clock disagrees. So an error that is set right leaves the times before it usable.
- **A step while all nodes are down.** Each saves its offset, which holds until its machine reboots. If no wall clock agrees with any saved one, that is a step too. If no node has one, [the earlier times are unchecked](bugs/164-rollback-after-a-wrong-clock.md#a-reboot-of-all-machines).
- **A frozen machine** sees all wall clocks jump. It records no step if another node has had that time all along.

Clock readings on Raft's heartbeats would have needed no new call. But a paused node reads those late, and would take all the other clocks to have gone back.
