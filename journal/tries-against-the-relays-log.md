# Tries against the relays' log

A model that wrote none of it tried to make a host serve a missing, old, unpublished or backward row, or refuse needlessly. It found no wrong row that the feed caused, and [one outage](bugs/890-slow-host-lags-in-the-log.md). One run of the audit failed at the origin.
All runs were on three to seven busy cores, so they say little of how fast hosts catch up.

## What held

| run | what it had | result |
|---|---|---|
| The audit's `audits`, `tangle`, `falling-behind`, `both-relays` and `crash-loops`, on seed 89001 | 335 faults, with meshes, three relays and joint audits | 50 million rows checked, and no breach |
| `tables` and `upgrade-in-chaos` from `cce6a6c3`, on seed 89002, with the fix | drops, old folders, and losses of power | 26 million rows checked, and no breach |
| Two recorded runs of 400,000 rows, at 40,000 rounded and 25,000 exact rows a second, on full links, with an audit every 6 s | Relays died in turn, during fills and while a host was paused or ahead. Some came back on old or empty folders | 17 million answers, and no breach. Four of 11 phases were not back to normal within 40 s, with every core busy. Lookups were refused only in the two that emptied all hosts and harmed both relays |
| About 70 new seeds of three simulations of faults | The log was cut to 4 KB, an image's blocks to 3 rows, and ranges to 8 rows. Otherwise few of their sessions could fall off the log or be surveyed | No failure |

A block of which a row was skipped also replays from a relay's folder, as plain rows or as planes.

## What did not hold

**`together` failed on seed 89003,** and was not run again. Its record shows no lost row and no wrong answer. But a rollback could not finish, and that was a defect, which is [now fixed](bugs/911-history-of-a-group-that-was-left.md).
Three origin nodes lost power within 10 s, around the start of a rollback to 00:02:00. It restored five groups, and then [failed and said so](../docs/rollback.md#how-far-back-you-can-go), since only one node had kept group 1's changes from 00:02:08 on.
Each later try asked for `--trust-one-copy`, which the audit does not give. So the writers stayed stopped, and both `hang` breaches are real.

*The other breaches are the audit's mistake.* It records a rollback only once that has succeeded, so it knew of no publish that could have given the restored rows.
The record has an export of the same moment, which `past` had held to the clients' writes. Each breach was compared with that.

| checker | breaches | what they are |
|---|---|---|
| `published` | 1,082,941, of 7,346 rows | Each has the export's value. Each row has one such version, from 00:02:42 to 00:02:45, while the rollback was restoring |
| `absent` | 149,663, of 145 rows | Each came after the rollback began, for a row that the export lacks |
| `scan` | 5 | Each is for a row that the export lacks |
| `fencing` | 36, all in rounded tables | Each has the export's value, which an acknowledged write had given it before 00:02:00. Each has the very version under which its group restored other rows |

A rounded row is often sent the same bytes twice. For those 36 a replaced or stopped trainer had sent them too, with no acknowledgement, and the audit blamed the only such write that it knew.
With the rollback added to the record, as an unanswered publish of the export's rows, the same checkers report only `hang`.
At the end all 9,998 rows of the five groups were the export's. In group 1, 1,703 of 2,006 differed from it, and each of those was as a trainer or the earlier rollback had left it.

*The defect is that a node never syncs the history of a group that it has left.* Only the saving of that group's image, or a clean stop, calls `undo.Log.Sync`. A member replays the rest from its Raft log, and a node that has left cannot.
A rollback's pin does not sync the records either. Group 1's seats had moved four times, so much of its history was on such nodes:

| node | had group 1 | its history from 00:02:08 to 00:02:17 |
|---|---|---|
| `origin-2` | throughout | Kept |
| `origin-5` | 00:01:55 to 00:02:09, and from 00:02:17 | It had left. The second copy ends about when it did |
| `origin-4` | 00:02:07 to 00:02:19, and from 00:02:25 | Lost with its power at 00:02:30. Its checkpoint of the group was still the snapshot of 00:02:25 |
| `origin-1` | until 00:02:26 | Lost with its power at 00:02:39. It had checkpointed its other groups since it left this one |

The export at 00:02:37 and the rollback's count, which need two copies, both passed between those two losses of power. That they took the files' contents is inferred from this and the code: the disks were not kept, and no test reproduces it yet.
This breaks P94, whose limit is only the loss of the last copy. Whether `--trust-one-copy` would have finished was not tried.

No commit since `ef9f990e` caused it. Package `undo`, and what calls its `Sync`, are the same there and in `cce6a6c3`.
Rarer checkpoints need over 64 MiB of rows on a node, and these had a few. On a large node they do leave more history unsynced when it leaves a group.
The one-pass commit changes how a row is recorded and not when that is synced, and every restored value was right. No node logged that it was slow, and group 1 had one leader throughout, so shedding had no part.

Three changes would mend it, and all have since been made:

- Sync a group's undo log when a node gives up its member, and before a snapshot replaces its rows. That must be durable before the Raft log is let go. Test it by moving a seat, cutting the old node's power, and reading its history.
- Sync a log when a rollback first pins it, so that the copies which it has counted outlast a loss of power.
- Have the audit record a rollback that fails, with the export's values, so that it reports `hang` alone. That alone would not make this run pass.

**`bench/shard faults` at 50,000 rows a second was cut off** in its last check, on seven overloaded cores, and gave no verdict. Hosts had caught up 4.3 s after the pause, 0.45 s after a relay's death and 7.2 s after its return.
After the crash of all hosts they had not within the 60 s allowed.

## Changed tests

- `cpu_test.go` now counts the rows of a block in planes, which it had taken for none. That is stricter.
- The simulated network tells a relay exactly when its intake is behind. A real relay has to infer that in `link/session.go`, so the simulation does not show that rationing begins when it should.
- Six scenarios' transcripts lost a comparison, or have a message later. No lookup's answer changed.
- The other changes to the tests of `feed`, and to four mutants, only follow new names.

## Not tried

The lab's `relay-failover` and `tangle`, flipped bits in real processes, and a real override or change of relays.
