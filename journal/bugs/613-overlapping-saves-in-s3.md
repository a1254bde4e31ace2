# Two overlapping saves in S3 pass for one

**Fixed as far as the store shows it.** Found by a model that read the code against its outside assumptions, and then shown with a mock store. Nothing was run against Amazon's S3.

- **Cause.** An import refuses a shard that is newer than the index. S3 is reported to date an object that was uploaded in parts from the start of its upload. So a shard of a second save, begun before the first save's index and finished after it, looked older than that index.
- **Fix.** If any shard was uploaded in parts, the import lists the open uploads, and refuses if one is of a file that it reads. A save that is running or was killed has those. It also refuses if it may not list them.
- **Tests.** `TestASaveThatOverlapsAnotherInS3IsRefused`, with the mock, and `TestS3RefusesACheckpointThatAnotherSaveIsReplacing`, with SeaweedFS.
- **Cost.** One more permission. An upload that an earlier save left open refuses a good checkpoint until it is aborted.

**What is left cannot be seen.** Take two worlds. In one, save A begins shard 1 at 12:00:00 and shard 2 at 12:00:30, finishes both, and writes its index at 12:01.
In the other, A uploads both shards earlier, and save B begins shard 2 at 12:00:30, finishes it after A's index, and stops with no other upload open. Let B's shard have the same bytes as A's has in the first world, and A's shard 1 the same date.
Every object, date and listing is then the same, and only the first is one save. A local disk has the same gap, for a shard of B that ends before A's index.

Refusing every checkpoint with such shards would cover it, but that is nearly every large one. Their users would all add `--ignore-times`, and lose the check for a later save that has stopped, which is the common accident.

A later try to refute this failed. A bucket's older versions show an overwritten shard in both worlds, if the folder was used before. `TestTwoSavesThatOverlappedAreRefused` is the expected failure, on a local disk.
