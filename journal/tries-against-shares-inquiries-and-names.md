# Tries against the groups' shares, inquiries and callers' names

A model that had not written them tested [each group's room](a-room-for-each-group.md), [joined repeats](bugs/1344-stalled-group-logs-its-rows-twice.md), [inquiries](bugs/1610-load-lands-over-a-batch-in-doubt.md) and [callers' uptimes](callers-uptime.md). It had three crowded cores.

## Found

All three came with the fix of 1264, and refused or delayed lookups. None gave a wrong answer.

- [A new host in a mesh waited for another model's backlog](bugs/1740-new-host-waits-for-another-model.md).
- [A paused host refused its callers](bugs/1741-a-paused-host-doubts-its-callers.md).
- [Copies of one snapshot shared a name](bugs/1742-copies-of-a-snapshot-share-a-name.md).

## What held

- **Loads beside batches that time out,** in Python, while origin nodes were paused and killed. In 24 loads, the batches of 27,300 rows failed, and 16,658 of those rows had landed. No row that was acknowledged or served was replaced by the load.
- **A random run of a whole cluster** (seed 174005), with 16 killed trainers, 8 losses of power, crash loops, and old, empty and hung disks. It had no breach in 15 million rows looked up, and the checker caught every breach that was planted.
- **A host that starts just after the origin has restarted,** with no mesh, served after 1.3 s, and one whose own relays had restarted after 0.6 s. Those were run only with the fix of 1740.

## Alarms that were probably false

- **The first form of the load's script** lost 19 to 37 rows in three loads of four, and more in a run that also read before the hosts had caught up. It gave the load's thread 0.7 s to begin, on starved cores, and a batch that begins first is rightly replaced. Once it waited for the load's place, nothing was lost. But the failed runs did not record which batch had lost, so that cause is inferred.
- **The checker of whole records** was a copy from before [put-backs](tickets.md), and reported over a thousand rows of `bbf1eae2` too. It was taught them in two steps. Three runs (174001, 174003 and 174004) had only the first step, and still reported 74 to 131 rows each. The seven that were read were put-backs of a delete, or of a killed trainer's copy, and the rest were not read. With both steps, 174001 and 174003 were played again for 90 s, and had no breach. Nobody else has checked the new rule.

## The tests that changed

| what | verdict |
|---|---|
| `TestCallersThatTimeOutLeaveTheOthersMostOfThePath` | Stricter of the client: 60 at 18 timings, where it was 50 at one. It fails with the old round trip, and without passing over. It no longer has a real origin |
| The two tests that replaced `TestIntakeFirstHoldsBackAndThenRefuses` | As strict. They fail with twice the limit, with no wait, and with room that is not given back |
| `TestAStreamThatIsFullTakesNoRoomFromOthersWhileItWaits` | As strict, by reading |
| The simulation's `clockForProof`, and `test_caller_clock.py` | No check is weaker, by reading |

These had not been seen to fail, and each failed once its rule was taken out: `TestARefusalForRoomFollowsTheAnswersOfItsCallAndEndsIt`, `TestOnlyTheSameRowsUnderTheSameStampWaitForACopyThatIsInTheLog` (in three ways), `TestALoadSendsARowInDoubtOnlyIfTheOriginSaysThatItNeverLanded`, and the three guards in `callers_test.go`.

## Leads

- In the run 174004, a region of a mesh was not serving again 90 s into a rescue, and did so 4 s later. Its links were narrow, and its relays timed out for lack of CPU. The cause was not looked for.
- No run filled a group's share, so refusals for room beside tickets were only read. So were the excuse for leaders, and Go's inquiries under faults.
- No test shows that a host is spared the *older* marks when a hold ends early.
- `TestALoadLeavesOutALaterBatchWhoseAnswerWasLost`, the cases of a lost request and the two ported mutants were not played against broken code.
