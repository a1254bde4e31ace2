# A killed trainer's request landed over its successor's rows

**Fixed,** by [a later rule](../late-writes.md) that replaced the races which this entry describes, and ended what it calls open. Found by a model that tested what the documents admit. The trainer's path stalled for a second, and its successor had another writer name.

**Cause.** Only the request's expiry ordered two writers.

**Fix.** A request says when it was sent (`lifetime_ms`). The leader refuses it as expired if a writer that was opened since has published one of its rows. A trainer that is alive sends it again. The leader keeps that in memory, so no entry changes.

**Test.** `TestAStalledRequestDoesNotLandOverASuccessorWithAnotherName`. It also showed that the Go client's shared stream dropped the new field.

That rule has since been [widened](425-killed-trainer-lands-over-an-import.md).

## A writer that was open already

**Fix.** The leader also refuses a request that any other writer has overtaken on one of its rows (`overtaking.go`). That alone starves a slow trainer which shares a hot row with a fast one. So a writer that sends again after a refusal is racing, and is excused while its requests take their usual time. A stall is refused even then. Only the second refusal of one sequence teaches the leader that a path is slow, so a stall that a trainer survives does not widen its allowance.

**Tests.** `TestAStalledRequestDoesNotLandOverAWriterThatWasOpenAlready`, and those of `overtaking_test.go`.

**Cost.** A writer that begins to race sends one request twice to each group, or three times on a slow path, and again after each stall. In a busy group, writers of one table count as racing even if they share no row. The leader keeps the ids of up to 262,144 rows, or 2 MiB, for each group, and compares only if another writer came between. A late request no longer takes the others of its entry with it.

**Considered.** An index of every row's last write costs a cache miss a row, under the node's lock. A check against the rows' versions as the entry is applied is exact, but costs every member a lookup a row, and starves alike.

**Open.** A racing trainer that is killed can land within its allowance: `TestATrainerThatIsKilledInARaceLandsOverNoLaterRow`. Its request looks just like a live one's, which must land in the end. Closing that needs either the fast writer to wait a round trip of the slow one for each shared row, or an overtaken row to be acknowledged and never published. Plain `Publish` does not say when it was sent, so only its expiry holds it.

## Tried: excusing no request

Two rules were built that let no overtaken request land. One only refuses. In the other, refused writers queue by table, and only the first may publish, until it has or its time is up. [The patch](127-turns.patch) has that one and the trial.

Go clients published one row in a loop for 5 s, to three origin nodes in their own process, on three busy cores. The figures are acknowledged publishes, in each of two runs.

| rule | a near writer beside a far one | the far one, 50 ms away | eight near writers together |
|---|---|---|---|
| racing, as now | 2,668; 1,683 | 89; 86 | 9,343; 5,328 |
| only refuse | 3,644; 1,954 | 0; 0 | 2,821; 1,714 |
| take turns | 96; 57 | 20; 19 | 68; 57 |

Both failed, and neither was kept. The first never lets the far writer publish. The second takes 99% of the rate from trainers that share a row, with no fault at all. A leader that told each client when its turn had come would do better, but could not pass one request for each round trip.

**Untried, for lack of time.** Acknowledging an overtaken row without publishing it, which changes what a returned version means. And a `lifetime_ms` in plain `Publish`, which would help only the callers that set it.
