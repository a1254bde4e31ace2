# A bit that flipped in an answer reached the ranker

This is what the fixes of [bug 63](63-flips-on-the-way.md) and [bug 66](66-flipped-frontier.md) left.

## Answers

**How it showed.** A bit that flipped in an answer, after the host had checked the row and outside TLS, reached the ranker as a published value.
An export would have saved such a row under good checksums.

**Found by** the author of those fixes.

**The cause.** The chain of checksums ended at the store.

**The fix.** Every lookup, scan, read and listing has a [checksum](../../internal/network/answer/answer.go), which `lookup.proto` defines. The node sums each row from the store's own memory, and
`Set.Lend` checks the row only afterwards. The sum covers the request too, so a flipped id or page token cannot yield another row's value, or skip rows.
Both clients verify it. A reader, a read and a listing then ask again, and `Host` returns the error. An export checks its pages once more after it has summed its file.
Old clients ignore the field, and an answer without it is taken as before. The Python client of each release was run against the nodes of the other.

**Tests.** `TestABitThatFlipsInAnAnswerIsNoticed` first showed it. New are `TestNoBitOfARequestOrAnAnswerCanFlipAndChangeTheRowsThatAReadReturns`, `TestARowIsCheckedAfterItWasLent`,
`TestAReadOrAListingThatArrivesDamagedIsAskedForAgain`, `TestAnExportWritesNoPageThatWasDamagedWhileItWaited`, `test_a_lookup_asks_again_for_an_answer_that_is_damaged`
and `test_a_read_asks_again_for_an_answer_that_is_damaged`.

**Cost.** 9 bytes for an answer, and one more hash of its rows at each end. In `BenchmarkLookup`, with rows of 256 bytes, old and new took turns four times on a very busy machine, whose noise hid the cost:

| ms for a lookup of | before | after |
|---|---|---|
| 1 row | 0.39, 0.77, 0.54, 0.54 | 0.41, 0.49, 0.59, 0.45 |
| 1,000 rows | 5.8, 5.8, 6.1, 7.0 | 6.1, 5.7, 6.5, 6.3 |

By itself, `BenchmarkSum` takes 69 ns for each such row, at each end.

## The other places

None of these had been seen to happen.

| place | what a flip did | the check now | test |
|---|---|---|---|
| a rounded batch, before it is split | It was published. | Go sums each row as it is rounded. A Python `Batch` keeps a parity for each row. | `TestABitThatFlipsInARoundedBatchBeforeItIsSplitIsNoticed`, `test_a_batch_that_was_damaged_while_it_waited_is_not_published` |
| a publish's stamp | A fenced trainer took its successor's epoch, or a writer's later publishes were all refused. | `Stamp.checksum`, which holds until the entry is sealed | `TestNoRequestThatWasDamagedOnItsWayPublishesARow`, `test_a_flipped_epoch_does_not_let_a_fenced_trainer_publish` |
| a rescue's rows | They were published. | `RescueRequest.checksum`, likewise | the same, and `TestARescueIsChecksummedOnlyIfItsRowsAreThoseOfTheRequest` |
| which rows a feed has waiting or spilled | The frontier stood still for good, or the node crashed, or a row was never sent. | a parity for each entry and each spilled batch, and each search is held to the entry that it finds | `TestAFlippedBeliefLetsNoFrontierPassARowAndIsRepaired` |
| a version at which the receiver is ahead | The frontier passed a row that was not sent. | kept twice | the same |
| the last ping, and its arrival | Marks looked newer than they were. | kept twice | `TestAFlippedPingMakesNoMarkLookNewer` |

A feed whose belief is damaged promises nothing, and its copy is repaired as for a damaged row. The feed then starts afresh, and its next comparison finds what the receiver lacks.
A frontier that stood still is what [the random flips](../random-flips.md) once showed, but nothing proves that this was the cause.
The version that an entry says the receiver holds needs no check: it only goes into comparisons, where a wrong one is a difference.

**Cost.** 9 bytes for each publish, which old nodes ignore, and one more hash of a rounded batch. A sender searches its backlog once more for each row. 8 bytes of memory for each 256 spilled slots.
A repaired feed loses its bases, whose memory comes back only when the copy is closed. These times were not measured.
A Python `Batch` whose arrays are edited after it was made is now refused.

## Pings on their way, and an import's files

A ping that flipped in a buffer, there or back, made marks look newer by up to as long as it was under way. Each ping now has a parity bit, and an echo without it ends the connection.
Peers only echo the number, so this works with an earlier release. It costs one bit: `TestAPingThatFlipsOnItsWayDatesNothing`. Rounding pings down to an odd parity cost nothing, but moved the times in the scenarios.

An import checked its files, and later read them again unchecked. Each chunk is now held to a hash of its first read, which costs one hash for each read: `TestAnImportTakesNoRowThatFlippedInItsFileAfterTheCheck`.

Acknowledgements, and what an import holds in memory, [came later](flips-in-a-client.md).

## What is still under no checksum

- A version while the leader applies its entry, before it is summed for the acknowledgement. And an import's own counts, options and list of tensors.
- A row before a publisher has summed it, and an answer after a client has checked it. No check can cover those: a flip before the first sum leaves the very state that a caller who gave the other value would, and one after the last check is in the caller's own result.
- A publish's importances. They only order rows whose deadlines are not near, so no value and no proof of freshness depends on them.
- A version between the check of a file and the store, during a start. No row from a disk is served or fed until another node has compared it, so that can cost a refusal, and no wrong answer: see [bug 67](67-flipped-version-and-election.md).
