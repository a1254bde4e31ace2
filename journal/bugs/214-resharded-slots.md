# Managed collisions that were resumed on fewer ranks get the wrong shared rows

**Fixed.**

**Found by.** A model that tested imports of files as other programs leave them.

**How it showed.** 169 of 400 ids read another row than in the trainer.

**Cause.** TorchRec keeps the earlier run's bounds in `_output_segments_tensor`.

**Fix.** The bounds come from the shards of the sorted ids, and from that tensor only if the ids were gathered. Either must fit the ids. If both fit a plain file and differ, the import refuses.

**Test.** `TestRanksAreToldFromTheIDsAfterAResumeOnFewer`.
