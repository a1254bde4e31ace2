# Tries against late writes, switches and restores

A model that wrote neither rule tried [late writes](late-writes.md) and [switches](switches.md) on real processes, on three busy cores.

## Late writes

Eight writers shared 40 rows in each of five tables: exact, `auto`, with a `ttl`, with `max_move`, and dense. They used the Go and Python clients of today and of `cce6a6c3`, and plain `Publish`.
They had up to 100 batches in flight, some with deletes, through proxies with round trips of 0 to 50 ms. Every second or two a path stalled, a trainer was killed with requests in a stalled proxy, or an origin node was paused, killed or stopped.
Another client read the origin throughout. The record was checked against these promises:

| promise | outcome |
|---|---|
| No write is ordered before one that was acknowledged before it began, and no read misses such a write | held |
| A version has one value, and each value that is read was published at its version | held |
| No killed trainer's row lands over a write that began after the kill | held |
| `freshet verify` passes, and the host ends with the origin's rows | held |
| A writer's versions of a row rise | broken: [700](bugs/700-yielded-row-before-its-writers-earlier-batch.md) |
| "Not found" at a version is true as of that version | not checked at first, and broken: [703](bugs/703-yielded-row-was-not-found.md) |
| Nobody starves | broken: [701](bugs/701-deletes-starve-a-far-writer.md) |

The Go client of `cce6a6c3` fails a batch whose delete was yielded, as the changelog warns. The Python client of that version had no error.

With all three fixes, the eight writers had 19,002 rows acknowledged in 12 s with no faults, against 21,731 before. With a tenth of the changes deletes it was 16,855 against 21,662, and the near writers' median wait doubled.
Each figure is from one run. Writers that share no row meet none of the new checks.

## Switches and restores

| try | outcome |
|---|---|
| A host is paused between two completions, every origin node is killed in turn during the wait, and the host wakes after the switch with lookups in its sockets | It refused for want of a recent word, then for want of rows, and then had them all |
| A region is put back after a switch, beside a pending one to a release that is loading | Its readers got all of the live release, and then the next |
| The restore of a canary is killed at three moments, and run again | Each region ended on its own release. Between a late kill and the second run, both served `base`, and status did not warn |
| A reader's only relay is paused for 1 to 4 s at each of three switches | The reader never went back |
| An export of two models, each with a later release live, is restored | Both were served |
| A restore of one table, or of a salvage | [702](bugs/702-restore-leaves-the-wrong-release-live.md) |

## Tests that had been replaced

Two replacements checked less than the tests before them. `TestAReadGoesOnOnlyOnceAStalledRequestHasBeenApplied` covers the intake's part in a read's wait again, and `TestAHostThatHasMissedARollbackOrAnImportServesNoPartAfterTheSwitch` a rollback before a switch.
The Python test of 559 fails if a relay may overrule a host at once, and `TestAFreezeOfTwoMembersIsSeenThoughTheThirdIsOutOfReach` fails if marks are not aged for their receiver.
