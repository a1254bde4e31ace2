# An older copy brought back rows whose tombstones a newer one had dropped

**How it showed.** After the backup, a trainer added rows. A region was cut off, or an origin disk died, and the trainer deleted those rows or dropped their table. The other region dropped the tombstones.
The origin was restored, and that region's salvage imported. When the older copy returned, all 200 rows came back, counted as `ADDED`, with none in doubt.
For regions, the [fix for a second salvage](second-salvage.md) caused this: until then the guide had all folders salvaged together.

**Found by.** A tester of that fix.

**Cause.** The newer copy knew of the deletes only by lacking the rows. The origin had never had them, so it had nothing to delete, and recorded nothing. To the older copy they looked untouched since the fork.

**Fix.** Once an import or a merge has offered all its rows, the group logs, for each table and partition, the copy's history and the version up to which it had dropped tombstones (`ledger/forgotten.go`).
A row of that history which is no later, and which the origin lacks, would have come back with that copy if it had still existed. It is `NEWER AT THE ORIGIN`.
It is in doubt instead if that copy left rows of the table in doubt, if its drop may not have been committed, or if over eight histories have been offered since.

**Tests.** `TestAnOlderCopyAddsNoRowWhoseTombstoneANewerOneHadDropped`, and with real processes `TestAnOlderSalvageBringsBackNoRowOfATableThatANewerCopyHadDropped`.

**Cost.** An import makes up to one more request, and one more log entry, for each table in each partition. The group's image keeps up to eight small records for each.
`RescueRequest` has a new field. An earlier release ignores it, and skips the entry.

**An unfinished import.** Nothing is recorded by an import that was interrupted, or whose tool or origin is of an earlier release. It loses nothing, though: the origin is as if that copy had not been offered yet.
An older salvage then adds those rows as if it had come first, and the newer one's import and `redelete` take them out again: `TestANewerCopyDeletesTheRowsThatAnOlderOneAddedBeforeItWasOffered`. That was run on real processes too.
So run an interrupted import again, as it says. To record before the rows are offered would keep out the newer copy's own.

**Since then.** That record is gone. A salvage now [asks whenever the origin has been used](../no-guess-between-histories.md).
