# An overtaken row never lands

[Tickets](tickets.md) have replaced this rule. `4783cbfe` is the last version with it.

**Problem.** A trainer is killed while its request lies in a buffer. A successor with another name publishes the same row, and then the old request arrives ([127](bugs/127-killed-trainer-lands-late.md), [425](bugs/425-killed-trainer-lands-over-an-import.md)). Refusing every overtaken request starves a far trainer that shares a hot row with a near one. So the first fix excused a writer that was *racing*, and a trainer that was killed in a race still landed.

That check had two further faults. It compared ids under the lock of the whole node. And beyond 8,192 rows it took any two writers of one table to share a row, so a pause of one second caused about 3,000 refusals among trainers with no row in common. It was the suspect in the origin's collapse under 432 trainers.

**Decision.** No request lands over a row that another writer has published since it was sent. An overtaken request is refused once. Its second copy lands, and yields the rows that others have written since the refusal. [Package `overtaking`](../internal/publishing/overtaking/judge.go) has the rule, and [`yield.go`](../internal/publishing/ledger/yield.go) the ledger's part. `races.go` and its four tuned constants are gone.

## Designs that lost

These were lost on paper, each to a history that breaks it. None was built.

| design | what breaks it |
|---|---|
| Drop the overtaken rows of the first copy | The time of sending is only a lower bound. The other write may have been acknowledged before this one began, and a confirmed write would be lost |
| The leader drops the second copy's rows, by its own index | The index has requests that are still in flight. One of those may be fenced, or be a retry, and write nothing. The dropped row would then be lost |
| The leader first waits for those requests' outcomes | Under a hot row another is always in flight. Stopping the group meanwhile costs a commit for each second copy |
| No index: the ledger refuses a request if a row's version is too new | A member that replays over an image which ran ahead sees newer rows, and would refuse what the others applied. Only a decision for each row is the same on every member |
| The second copy also yields to tombstones | Members drop tombstones at different times. One that was cut off between the delete and the copy would write the row, and the others would not. Expiry's tombstones would also beat training. So a delete causes another refusal |
| A yielded row is answered with the copy's own version, or the other writer's | The first is never reached, so a program that waits for it hangs. The second names other bytes. The refusal therefore takes a version of its own in the log, and that is the answer |

Yielding by version has one blind spot: in a rounded table, a write of the same bytes keeps the old version. So once another writer names a row of a second copy that is expected, such writes take new versions. At first the refusal alone was enough, which was [bug 1140](bugs/1140-slow-request-renews-unchanged-rows.md).

## What went wrong in building it

- **Plain `Publish` starved.** The node that passes it on must turn the caller's time into the leader's, which loses 2 or 3 ms. A commit took less, so each copy seemed to be from before the last refusal, and renewed it. A copy from before a live refusal now renews nothing.
- **The clients paused for 25 to 200 ms after each refusal.** A refusal for overtaking has waited for the log already, so it cannot spin. Both clients now send again at once.
- **The index first took its buckets from a key's low bits,** which pick the partition, and so are alike within a group. That was seen by reading.

Three more faults were found by [testing it](tries-against-late-writes-and-switches.md): [700](bugs/700-yielded-row-before-its-writers-earlier-batch.md), [701](bugs/701-deletes-starve-a-far-writer.md) and [703](bugs/703-yielded-row-was-not-found.md).

## Costs

Go clients published one row in a loop for 4 s, to three origin nodes in their own process, on three busy cores. The figures are acknowledged publishes, in three runs of each side, taken in turns.

| | before | now |
|---|---|---|
| A far writer, 50 ms away, beside a near one on the same row | 75; 75; 75 | 39; 39; 39 |
| Eight near writers on one row | 12,291; 16,101; 15,007 | 8,423; 8,841; 9,171 |
| Eight writers on a row each | 7,813; 11,037; 9,037 | 8,701; 11,709; 11,339 |

So writers that truly share rows lose about 40%, and the far one half, since it sends twice. The two earlier designs that excused nobody gave the far writer nothing, or took 99% from all.

`BenchmarkAdmit` has 432 trainers in a group of 21,000 rows a second. The check costs 26 ns a row when requests take 50 ms, 68 ns at 0.9 s and 680 ns at 9 s, under a lock of that group alone. The record takes 16 bytes a row for 10 s, and at most 16 MiB for a group's writes.

**In `crowd`** the rule costs nothing that shows, and is not shown to end the collapse. These runs took turns on a new virtual machine of 32 AMD EPYC cores, with new seeds. `448496cd` has all the fixes of wrong answers, and not only this one. None had a violation.

| | the reference, `b66370e3` | `448496cd` |
|---|---|---|
| origin CPU for a row, µs | 30.45; 16.35; 16.70 | 16.53; 17.27; 16.95 |
| publish p99, ms | 22,951; 123; 191 | 100; 149; 108 |
| passed | two of three | three of three |

The reference's collapse was the machine's first run, in which it lost 64 s of CPU to its host. No run of the new code met such a loss.

## What is left

- A plain `Publish` without `lifetime_ms` can land until its expiry. The same bytes arrive whether it was sent long ago or just now.
- A read counts for its whole table. A writer that is opened and reads only a few rows makes the others' requests in flight go twice, once.

## Tests

`TestATrainerThatIsKilledInARaceLandsOverNoLaterRow` and `TestAPlainPublishThatSaysWhenItWasSentLandsOverNoLaterRow` run real origin nodes, and both failed on `cce6a6c3`. The first replaces the expected failure of that name, which asked the leader to refuse the second copy. It now asks what users need: that the later row stays.

| was | is now |
|---|---|
| `TestASlowTrainerThatSharesAHotRowIsNotStarvedAndItsStallsAreRefused`, which allowed two refusals in 1,000 requests, and let the rest land over the hot row | `TestASlowTrainerThatSharesAHotRowIsNotStarvedAndNeverLandsOverIt`: every request gets through with its second copy, and none lands over the row |
| `TestAStallThatNobodyOvertookDoesNotExcuseTheNext` | Nothing excuses a request any more. `TestASecondCopyThatStalledIsRefusedAndItsPathIsLearnt` has a stall |
| The last part of `TestAnOpeningShutsOutEarlierRequestsAndStarvesNobody` | `TestARequestThatAnEarlierTermMayHaveOvertakenIsRefused`. Its first part is `TestARaceForRowsExcusesNoRequestFromBeforeAnOpening` |
