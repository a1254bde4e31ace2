# Slow followers give way

**The problem.** A follower that could not keep up divided itself equally among its groups, though only a few needed it for a quorum ([bug 1342](bugs/1342-slow-followers-starve-groups.md)). Those fell behind without end, and every batch waits for every group.

All figures are single runs on six cores of a machine whose other cores were busy. *Lag* counts from when a row was due, and the figure is the worst of the run.

## Two earlier trials

Both were patches for measuring, with nine nodes and 27 groups, and two disks that took 55% of their need.

| | groups of 2 MB | groups of 19 MB | the needed follower is killed |
|---|---|---|---|
| unchanged | 39 to 42 s | 49 s | 60 s |
| The follower holds the appends that are marked as spare | 1.1; 1.7 | 12 | 34 |
| The leader shrinks them until they return within 0.2 s | 1.7; 1.9 | 15; 17 | 2.6 |

Both failed with larger groups, because the spare members fell off their leaders' logs, and their snapshots then took the disk. The second also cannot tell a busy follower from a distant one, and a leader knows nothing of the follower's other work.

## The design

**The leader knows who is needed, and the follower knows what else it has to do.** So each heartbeat carries the need and the time that appends are taking, and its response carries one rate. The follower halves that rate while needed appends take over 0.3 s, and raises it otherwise. The same rate paces its snapshots and checkpoints. It goes by time alone, so a disk, a quota and a card are all alike to it.

- **The leader holds the appends back,** in a stream between Raft and the network. Raft cannot be told to send less to one member, and a follower that holds them has already paid for them on its card. The stream also reads the log on a lane ([bug 1343](bugs/1343-log-is-read-under-the-lock.md)).
- **There are three needs, and not two.** A follower is spare only if the other two members are doing well. Otherwise it is *wanted*, and is sent a quarter more than the log grows by. So a group with two slow followers can lose either, and a cluster that is evenly overloaded gives up no copy.
- **A delay counts only as far as most leaders see it.** Otherwise one slow leader would have its sound followers give up the third copies of other groups. In the simulation one then had 51 of 136 entries.
- **A checkpoint keeps a third of the log's rate,** and more if the disk's room or the log's length calls for it. That bounds the log.
- **A fetch is paced only while a leader keeps saying that it is not needed.** A member that fetches does not vote, so the loss of the other follower also silences the leader.

## What each part gains

These are from the simulation, with one part taken out at a time.

| without | worst lag, against the test's limit |
|---|---|
| the rate for appends | 5.3 s after 17 s, and growing; the limit is 1.5 |
| the rate for checkpoints and snapshots | 3.9 s with groups of 4 MB; the limit is 2 |
| *wanted* | the second follower had 213 of 336 entries |

## What went wrong on the way

1. **The first form passed with 200 MB, and then stalled for 6.3 s.** The slow node wrote almost nothing to its log meanwhile. We inferred that a checkpoint had synced all the history that had gathered since the last one. History is now synced every 4 MiB, and not at all for a snapshot that is sent. The next run of that kind had 1.7 s, but with a faster disk, so this gain is not measured by itself.
2. **Giving way hid a slow node from the verdicts.** With nine nodes, the two slow ones kept the six groups that they led, and each was needed by more groups than it could carry. The lag was 8.6 s and growing, and 27 s after a kill. We had counted on the existing shedding. Now a node that has lowered its rate six times hands its groups to members that have none. The same run then had 1.5 s, and 1.3 s after the kill.
3. **A slow leader makes its heir look cold,** since it holds back the heir's confirmations. That seems to have put a handover off for 7 s. It now goes by what the heir would be once it is current.
4. **A slow node that nobody needed for a moment filled its queue with 45 MB.** The next group to need it would wait for all that. It now raises its rate only while its spare appends are prompt too.
5. **A rate that nothing uses rises without limit,** and the next checkpoint began with a piece of 8 MiB. A file's pieces now begin small.
6. **Pieces of a fixed 512 KiB seemed to slow the snapshots of a node that had recovered.** They now grow with the rate.
7. **Two appends that left at one moment overtook each other in the simulation,** and each refusal cost a round trip. A limited stream now keeps to Raft's two in flight.
8. **The scenario first hardly showed the bug.** It kept 24 s of history, which the old code deleted before the kernel wrote it. At 20 MB a second `bbf1eae2` had 3.4 s, and the new code 3.0 and 12.8 s, since it wrote twice as much. The stall of 12.8 s had an election in it and was not explained. At 12 MB a second it had 17.6 s. These were before items 2 to 5. The scenario now keeps no history.

## Results

| case | `bbf1eae2` | now |
|---|---|---|
| `slow-followers`: 200 MB, slow disks for 110 s, which then move twice | 119 s | **3.3 s**; 6.9 s before item 3 |
| the same run, by its stalest row, before the disks move | 92 s | 2.0 s at the start, and then at most 1.2 |
| 200 MB, and the slow disks move every 20 s | not run | 1.7 s |
| 200 MB, 30% of the CPU, and then a kill | not run | 1.5 s; 0.5 s |
| 200 MB, a card of 55%, and then a kill | not run | 0.6 s; 1.6 s |
| 19 MB, nine nodes, slow disks, and then a kill | 49 s, at `4783cbfe` | 1.5 s; 1.3 s |

The runs with a quota and a card were before items 2, 3 and 5, and small packets passed that card's limit. Only the scenario checked rows: 14 million, with no violation.

**A healthy cluster** of three nodes took 76,000 rows a second, on disks and with its history, twice each in turns. A row cost the origin 21.6 and 19.9 µs on `bbf1eae2`, and 19.9 and 19.7 now. The p99 was 46 and 24 ms, and then 24 and 22. The first run had 54 s of stolen time, and the others at most 2. No node gave way. The new program also has other changes to the intake, and an overloaded cluster was not measured.

## What it costs, and what stands in the way

- **More groups have only two current copies** while a node is slow. If a sound member of one stops, the group waits for the slow one, perhaps for a snapshot of gigabytes. Status says so, as `member_behind`.
- **The scenario misses its limit when the slowness moves.** The recovered nodes need 4 s for their snapshots, and the newly slow ones are needed by all three groups meanwhile. Their handovers begin after 2.4 s. Nothing was tried with groups of 8 GB, where only keeping the spare members on the log would help.
- **A history of under half a minute now reaches the disk,** where the kernel might never have written it.
- A disk that is slow for each write, however small, has its spare groups fall behind for no gain while some group needs it.
- The Raft protocol is now 9.
