# Entries share appends

**The problem.** A batch becomes one entry in each Raft group, so on 24 machines an entry has 85 rows, and [its fixed cost](separate-machines.md)
was nearly half of a row's. The log already shared an fsync among groups. But Raft sent each entry by itself, and then its commit, and each was answered.

| option | verdict |
|---|---|
| Join queued batches in the client | Not built. An entry holds a row once, and a real trainer has its hot rows in every batch. It would have helped only the flood, whose batches do not overlap. |
| One call for each node, not each group | Not built. A node leads two groups of the 48, so it would halve only gRPC's part, which is under a tenth of a node's time. |
| **Limit the appends on their way to a member** | Chosen. Raft holds back what is proposed meanwhile, and sends it as one message. An idle group waits for nothing, and it works for any client. |
| Also sync a busy log at most every 2 ms (72a4ef3) | Removed. It saved no CPU, and cost latency. |
| Batches that grow with the cluster | Less CPU, no more rows, and far longer waits. |

On 24 machines, with batches of 4,096 rows unless stated:

| | million rows a second | CPU for a row, µs | at two thirds: median, ms | p99 |
|---|---|---|---|---|
| up to 256 appends | 3.94, 3.40 | 9.7, 10.8 | 41, 45 | 107, 113 |
| one append (17669c7) | 4.31, 3.52 | 8.3, 8.9 | 37, 43 | 79, 480 |
| and the pause of 2 ms | 4.42 | 8.5 | 55 | 119 |
| one append, batches of 32,768 | 3.52 | 7.5 | 2,960 | 3,700 |

The last row made us suspect that a single append leaves the network idle while the member syncs. So three machines were given the same
queues, from eight floods. Their host was busy, and they slowed as the runs went on; these are in order of time.

| appends | thousand rows a second, in entries of 85 rows | in entries of 683 |
|---|---|---|
| up to 256 of 1 MB | 658, 490 | 965 |
| one of 8 MB | 633, 565, 608 | 879, 569 |
| **two of 2 MB** (bfcfc59) | 788, 736, 599 | 1,088, 781 |

Two were ahead of one in each of the four pairs that ran back to back, by 6 to 37%. Their p99, at two thirds of that higher rate, was worse in all four:
199 against 161 ms, 186 against 130, 824 against 369, and 1,306 against 311. No setting was under 100 ms in every run. Two have not been tried on 24 machines.

**A wrong guess.** We took the fixed cost for the whole of the miss, because the two matched: 60% by CPU, 61% by rate. Running all sizes on the same machines showed that
clusters of three differ by a factor of 1.6, and that 24 machines follow the slowest. With those machines no code that spreads rows evenly could reach more than 74 to 85% of linear.
Moving leadership away from a slow machine would help a little, since it would still apply every row of its groups. That was not built.
