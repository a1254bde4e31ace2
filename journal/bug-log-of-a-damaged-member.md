# An override loses the rows that only a damaged member's log has

**Open.** One member is down, a second loses its disk, and the checkpoint of the third is damaged. Its log is intact, and is the last copy of the newest acknowledged rows. The group waits.
After an override nothing reads those entries, and the log is cut as usual. If it is the log that is damaged, its files are kept as `damaged-log-*`, but no tool reads what is left of them either.
It takes faults of two disks at once, and `--accept-data-loss`.

**Found by.** A tester of the rescues.

**Cause.** Rows are set aside by applying a member's log to its checkpoint. Whether an entry takes effect, and under which version, depends on all the entries before it. So the log alone does not say what was published.

**What was done.** The converse, [an intact checkpoint beside a damaged log](bug-checkpoint-of-a-damaged-log.md), is mended. Where the survivor's log reaches the first of those entries, the override could append the rest to it. That has not been tried.
Until then, copy the damaged node's folder before overriding.

**Test.** `TestAnOverrideKeepsTheLogOfAMemberWhoseCheckpointIsDamaged`, which is expected to fail.
