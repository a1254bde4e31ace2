# Tries against narrow tombstones and full nodes

A model that had not written them tested the fixes of bugs 1282 to 1284, 1287, 1542 and 1602, which [A delete frees memory](a-delete-frees-memory.md) describes. It looked for a deleted row that comes back, a live row that goes missing, and a damaged checkpoint.

It found no wrong answer. It found two bugs, which are fixed: [a checkpoint whose layer was taken back removed the relay's log](bugs/1970-taken-back-checkpoint-removes-the-log.md), and [a full node freed nothing while it was being sent deletes](bugs/1971-deletes-hold-up-their-own-compaction.md).

## Churn under limits that the kernel enforces

`TestChurnAtTheLimitsKillsNoNodeAndLosesNoRow` runs three origin nodes, two serving relays and two hosts. Each has its own memory cgroup, its own ext4 disk and 256 descriptors. The bound is 10 s.

Memory and disk are what the manual's factors ask for, divided by 0.9, with its margins on top. Descriptors are not near their limit, so for them only flatness is tested.

A trainer deletes, adds, revives and rewrites rows, deletes ids that never had one, and rewrites four layers. In each round the model grows by half, which fills every relay and host. A mass delete then has to bring them back. Each bound has a fault. Every answer is checked against all writes. At the end so is every id, before and after a clean restart of every node.

| run | result |
|---|---|
| 64 MB on one busy core, with the manual's factors alone | Failed, by the test's fault. A working relay has about 32 MB of garbage and buffers beyond an idle one, so the model never fitted. Relays now get that much more, and hosts 8 MB. |
| 64 MB on one busy core, 4 rounds | Passed. After one round, all nodes were ready only 26 s later. |
| 100 MB on one busy core, three tries | One was still refusing a minute after its first round. The other two took 42 and 22 s, and were then stopped. That led to bug 1971. |
| 100 MB on three cores, 8 rounds, with both fixes | Passed. All nodes were ready within 0.5 s of each round's end. |

The last run had more cores as well as the fix, so it does not show what the fix gains. It had 20 kills, 9 restarts and 3 cuts of three bounds. The trainer used 1.2 million ids, and 17 million answered rows were all right. The kernel killed nobody, no file was damaged, and an audit mended nothing.

These are one node of each kind that was not restarted in the second half, by its peak in each quarter of the run:

| node | memory, MB | disk, MB | descriptors |
|---|---|---|---|
| origin | 386, 350, 384, 382 of 477 | 636, 528, 529, 502 of 690 | 44, 46, 47, 44 |
| relay | 242, 243, 243, 243 of 280 | 227, 205, 214, 199 of 297 | 30, 30, 31, 30 |
| host | 204, 202, 206, 202 of 240 | 163, 159, 156, 157 of 193 | 19, 19, 19, 19 |

The test was seen to fail on a planted bug: a comparison that leaves the receiver its deleted rows gave stale answers after the first cut. A second planted bug, that rows never stop growing, got no node killed in two rounds. A layer that lacks room probably stopped its partition instead. So the check for kills by the kernel has not been seen to fail.

## Full nodes under random faults

`TestFaultsWhileNodesAreFull` is a new simulation. Single nodes and most of a region run short of memory, beside the usual faults, with logs, meshes, drops and overrides. It passed on 240 seeds, and has not been seen to fail. The simulation's tables are too small to be compacted, so those seeds ran on a build that compacts at any waste, 16 slots at a time.

## What the fixes cost a row

These are nanoseconds a row, from `c18d1f92` and the fixes in turns on one core. The machine's load was still over 150, but at most 50 ms were stolen from that core in any run of three turns.

| benchmark | before | after |
|---|---|---|
| `BenchmarkLookup`, 10,000 rows, prefetched | 128, 112, 145 | 126, 142, 148 |
| `BenchmarkLookup`, 4 million rows, prefetched | 154, 201, 184 | 142, 193, 184 |
| `BenchmarkReceive/rounded-local` | 335, 319, 228 | 288, 292, 313 |
| `BenchmarkDelete` | 360, 321, 342 | 347, 321, 351 |
| `BenchmarkFill/random` | 304, 499, 422 | 426, 550, 622 |
| the same in nine more turns: best, median, worst | 292, 329, 451 | 250, 323, 949 |
| `BenchmarkScanStamped` | 42, 51, 22 | 39, 29, 57 |
| the same in nine more turns: best, median, worst | 10, 28, 55 | 16, 31, 54 |
| `BenchmarkChurn`, with ample memory | 1,648, 1,446, 1,952 | 3,404, 2,877, 2,858 |
| `BenchmarkChurn`, near the memory limit | as above | 6,419, 6,169, 5,984 |

Only churn shows a cost that is larger than the noise. That benchmark is new. It times a row's insert, delete and sweep in a table of a million rows, with tombstones for a fifth as many.

A row that comes and goes costs the store about 1.2 µs more, or 4.5 µs near the limit, because compaction now moves it where its slot used to be reused. In return, the table takes 313 or 294 bytes for each live row, where it took 344. A row that is only rewritten pays neither. The feeds' share of a move was not timed.

## The tests that the author changed

| change | judgement |
|---|---|
| Five marks of known bugs are gone. | Stricter: the same checks must now pass. |
| The test of bug 1542 calls `pinned.TakeBack` itself. | It also opens the torn log now. But no kept test shows that a node makes that call. The real relay of bug 1970 did. |
| A loaded table's tombstones are expected in the narrow slab. | As strict: every slot is still named. |
| The store's map and compaction tests insert narrow tombstones. | As strict, since a deleted row still gives them wide ones. The first now checks each checksum too. |
| Renamed fields, and a new argument | The same checks. `Ample` is the old threshold of an eighth. |

The author had not seen seven new tests fail. Each failed here with a part of the change taken away:

| test | what was taken away |
|---|---|
| `TestATombstoneHoldsNoRoomForAValue` | narrow slots for new tombstones |
| `TestRowsAreDeletedAndRevivedWhileBothSlabsAreCompacted` | moving deleted rows |
| `TestNoFlippedBitOfANarrowSlotPassesUnnoticed` | comparing a revived row's two records |
| `TestARevivedRowThatLosesItsValueIsNoTombstone` | the checksum that is wrong on purpose |
| `TestOnlyBytesThatLingerAndThatNobodyElseHasAreLost` | letting go, and then waiting for a second call |
| `TestEachLimitCountsAllThatItsGroupHoldsButItsPageCache` | counting the group's other processes |
| `TestANodeThatHasStoppedCanLoadWhatItHeld` | the dip for loads |

## Leads that were not tried

- A relay does not compact while any receiver compares with it. With 19 hosts that fill up and resume in turn, that may be most of the time.
- Compaction ends the sharing of coded blocks at the origin, and steady deletes now cause it more often.
- A change of relays goes ahead once both old ones report that they have stopped, even if that lasts only a second.
- The origin never got full in the test of churn. Version 2 of cgroups, a hundred full hosts, and bug 1602 on the real programs were not run.
