# A drop during a checkpoint stopped a relay's log for up to three targets

**Fixed.** Found by a model that checked a record of requests. The salvage of a relay that was killed 40 s after a publish had none of its rows.

**Cause.** A drop could not be logged, so it ended the log. A log that ended before its checkpoint did not hurry the next one.

**Fix.** A drop is a step of the log.

**Test.** `TestADropIsLogged`.

**Cost.** A relay's log has a new kind of step. A dropped table leaves a relay's disk with the next regular checkpoint, within three targets, where it was a tenth of one.

## The rest: repairs, refills and overrides

Those still ended the log until the next checkpoint, because only blocks, layers and drops had a kind of step. Now every change of a row has one.

| change | how it is logged | why not otherwise |
|---|---|---|
| A refilled row, or one that a comparison sent | The row, with the checksum that it came with. | |
| An audit's repair | The same, with the version that it replaced. | A repair may lower a version, so a replay by highest version would keep the wrong row. A checkpoint may be ahead of the log, so a replay that always overwrote would lose a newer one. |
| An override's new version | The key and half a checksum, 12 bytes. | Whole rows are vouched for far faster than a link brings them. They would have passed the limit of what may wait for the disk, and so ended the log again. |
| Discarding damage | Not at all. The log goes on with plain rows, and the next checkpoint is hurried. | The disk has the sound row, so it is the better copy. But it may then have another base than memory has, and a coded block would stop the replay. |

While a copy is damaged its frontier cannot be trusted, so it keeps its steps until it has started over. We first thought of dropping those steps and logging again all rows above the last logged frontier.
Behind a full link that is most of the partition.

Writing the test showed one more hole. A checkpoint reads every row, so it is the likeliest finder of damage, and it had ended the old log before it began.
Now the old log gets the same batches until the new checkpoint is on disk. That also covers a kill during any checkpoint. It costs a second write of the changes that arrive meanwhile.

**Tests.** `TestARelaysLogGoesOnThroughARepair`, `...AnAudit`, `...AnOverride`, `...ARefill` and `TestALogOutlastsACheckpointThatFindsDamage` all failed before.
The first replaces the expected failure of that name, which only asked whether the log ran. The new one also replays it, and compares every row with the origin's.
The mutant `redo-log-skips-a-change` removed a guard that no change reaches any more, and now logs a repair as an ordinary row.

**What still ends a log:** a disk that fails or falls behind. A relay with no rows has no log until its first checkpoint.
