# A busy layer's log took 175 times its size of a relay's disk

**Fixed.** Found by a model that tested [the fix of 1212](1212-log-stops-beside-a-large-tower.md), which caused it for layers of over 4 MB.

**How it showed.** A trainer published a tower of 8 MB three times a second, with the default target. A relay's folder reached 1,401 MB. It had reached 96 MB before that fix. The manual sizes a relay's disk at one and a half times its rows.

**Cause.** A layer is logged whole in each version, and a partition rested for a tenth of the target between checkpoints, however long its log grew.

**Fix.** A log of twice the partition's rows, and at least 16 MB, cuts the rest short. The same run now reaches 48 MB.

**Cost.** Such a partition writes up to half as much again, in checkpoints. Its log still grows while another partition's checkpoint is written.

**Tests.** Before the fix, `TestABusyLayersLogStaysWithinAFewTimesItsSize` saw a log of four versions, and `TestOnlyALogThatIsLargeAndFarBeyondItsRowsCutsTheRestShort` saw no checkpoint due.
