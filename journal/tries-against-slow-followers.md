# Tries against slow followers' giving way

A model that had not written it tested [the change](slow-followers-give-way.md), on six cores of a busy machine. Every figure is of a single run.

## Found

Both are worse than `bbf1eae2`, and neither lost a row or gave a wrong answer.

- [A node with slow writes never caught up, though no group needed it](bugs/1800-slow-writes-never-catch-up.md). That is fixed.
- [Such a node gives up copies for no gain while a group needs it](bugs/1801-slow-writes-cost-copies.md). That is open.

## The scenario with a history

| `slow-followers` | worst wait | p99 | rows checked |
|---|---|---|---|
| as it is, with no history, after the fix of 1800 | 2.99 s | 0.9 s | 15 million |
| with the default history, before that fix | **24.8 s** | 8.8 s | 14 million |

Neither had a violation. The first is within noise of its author's 3.3 s, so it does not show that the limit is now met.

In the second, rows were 22 s stale before the slowness had moved. The history does not give way, and can write as much as the log. So the one group that needs the slow disk was probably more than it could carry, but that was inferred. This run also reached its memory's limit, which counted the page cache. `bbf1eae2` was not run so.

## What held

- **Three random runs with a checked record** (seeds 180001 to 180003). Origin disks were throttled 34 times, beside 15 losses of power, and kills, stops, pauses and emptied disks. Nodes gave way 17 times. No row broke a promise in 17 million looked up and 19 rollbacks. The first run reported its Python reader, which had been given a wrong path to the C library.
  Four other rollbacks were refused: one to before the cluster began, one while a node was down, and two that waited until the faults were over, after two disks had been emptied.
- **A heavy load on three nodes,** with one disk at 3 to 5 MB a second, and logs that were evicted from the page cache and read at 8. The slow node was stopped and killed, and a sound one killed and paused. No node exited by itself, no batch failed, and all members caught up. That run did not check rows.
  With a sound member gone, publishes waited until it or the slow disk was back, as the manual says. The stop took 26 s, and 23 on `bbf1eae2`.
- **Three equal disks of 100 MB a second, and 120 MiB of layers every 6 s.** All nodes gave way. A publish of one row took at most 1.28 s, against 1.11 on `bbf1eae2`.
- **The scripts of 1342 and 1343** passed. With groups of 19 MB, the first could not carry its load beside other runs. Run again, it had a worst lag of 1.9 s.
- `TestALaggingMemberCatchesUpFromALargeSnapshotUnderLoad` passed.
- **By reading:** a stream changes nothing of when an entry is acknowledged. A cut of the log waits for both lanes of reads. A checkpoint still syncs the history before it replaces the last, and so does the receiver of a snapshot.

## The tests that changed

| what | verdict |
|---|---|
| `slow-followers` lost its history and changed its disks' rate after it had failed | It is a fair test of the log's work, but easier than a default cluster. The known issue now has both figures |
| The lag of 3 s in `TestANodeThatKeepsGivingWayLeadsNoGroupUntilItHasRecovered` | It was 2 before it landed, and so was fitted to the result. Its main check, of who leads, is unchanged |
| `TestAGroupWithOnlyTwoCurrentCopiesIsShown` | It fails once the merge drops the leader's list |
| The [checker's rules for put-backs](tries-against-shares-inquiries-and-names.md) | The checks of lost, stale and backward versions are untouched, and all planted breaches were caught. Where two writes overlapped, it now accepts either's bytes after a rollback or in an export. It does not check that no host serves the loser's |

## Leads

- Two followers that are level each count as the other's stand-in. If both are in debt, a publish could wait 0.7 s. Neither the layers above nor a simulation showed it.
- In the run with a history, a node that was called sick led its group for 25 s more.
- A node whose members are minutes behind passes `/readyz`, by reading, so a rolling restart does not wait for it.
- Paced snapshots that share the least rate could outlast their sender's timeout of 10 s. No run had one that failed.
- An overloaded cluster and groups of gigabytes were not tried.
