# A thousand tables, and a relay's restart

**The problem.** With the same million rows in 96 partitions, 1,000 tables cost the origin 2.3 times the CPU of one, and a relay restarted 11 times slower. The targets were 1.3 and 2.
A relay of 3 million rows took 14 s to restart on a shared machine, against a target of 3.

## Results

`go test ./bench -benchtime 1x -bench 'Tables|RelayRestart'`, old and new in turn on a quiet machine, with folders in memory. To save time each run had one restart, and trained for 8 s.
The three benchmarks ran side by side: one table on 6 cores, 1,000 on 14, and the restart on 12. The new commit also has shared blocks, the new backlog and the new coder.

| | 1b272446 | dc562cb0 |
|---|---|---|
| **3 million rows:** seconds to the first answer | 5.6, 4.0, 3.9 | **2.4, 2.5, 2.8** |
| the relay's CPU seconds until then | 9.2, 6.9, 7.0 | 4.2, 4.3, 4.9 |
| origin cores at 10,000 rows a second: one table | 0.61, 0.65, 0.65 | 0.42, 0.37, 0.44 |
| 1,000 tables | 1.48, 1.20, 1.13 | 0.58, 0.55, 0.58 |
| **the ratio** | 2.4, 1.9, 1.7 | **1.38, 1.49, 1.31** |
| idle origin cores: one table; 1,000 | 0.25 to 0.27; 0.78 to 0.92 | 0.17 to 0.19; 0.21 to 0.31 |
| a relay's restart, s: one table | 1.48, 1.29, 1.31 | 1.16, 1.16, 1.27 |
| 1,000 tables | 3.5, 3.5, 3.2 | 1.60, 1.55, 1.62 |
| **the ratio** | 2.4 to 2.8 | **1.38, 1.34, 1.27** |
| the ratio of the restarts' CPU | 3.8 to 4.3 | 2.4 to 2.6 |
| a member's MB: one table; 1,000 | 356; 990 | 354; 875 |

The larger case had more cores, which flatters its restart. With the same four cores for both, on a busy machine, one run gave ratios of 1.33 for the origin and 1.15 for the restart.

**The restarts meet their targets, and the origin's CPU misses narrowly.** At the same pace a shard of 500 million rows would take 7 to 8 minutes, if its disk reads 140 GB within about one. That was not run.
Most of the first 14 s was the shared machine: the old code needs 4 to 6 s on a quiet one.

## Many tables

| cause, and its share of the profile | change |
|---|---|
| `Set.Size` went through every table, 20 times a second for each partition: 17% of the origin. | Tables keep a running total (c46293ca). |
| Catalogs were encoded, sent and compared each second, and the tables held were listed: 5% to answer alone, and garbage. | A poll carries hashes, and the rest only if a change is due (e10bba93). The poll on which a change rests still fetches every file, or one node's cached copy would count as three votes. |
| `auto` surveyed every table in each period: 3%. | From 64 tables on they take turns, in up to eight periods. |
| A comparison sent a message for each table of each partition. | Questions about small tables ride in one message (831fc2d7). With the three above and the quicker load, a restart on four cores fell from 12.2 s to 5.2. The first of those had a longer log to replay. |
| The collector ran at each tenth of a growing heap: about 40% of a relay's start. | A heap may grow by as much again as it has in the last half second (4d203b4e). Not timed alone. |

We weighed a packed list of tables and sums, with a second round for those that differ. It is cheaper when few differ, but under training most do. Riders are asked and answered by the code that was there.

**What is left** is memory. Each table takes about 5 KB in each partition, in a dozen objects, and marking those was 15% of the origin's CPU.

## The restart

A restart has two parts. Loading was already parallel. Then the sibling goes through its rows three times, to fill, to compare and to verify, all in its connection's one goroutine. With 1.5 million rows those took 0.6 and 1.5 s.

- **An image's index is made last** (c46293ca). Its keys come in ascending order, which crowded one end of each segment and rebuilt it again and again. Large slabs also take huge pages before they are written, in place of faults and a copy.
  `BenchmarkImage`: 1,180 and 1,230 ns a row to 210 and 280. Origin nodes and hosts load by the same code.
- **Scans prefetch in batches** (5b817197): about 210 ns a row to 145. A third of the sibling's time had been spent waiting for rows.

We had expected to need parallel comparisons. They would be the next step, and after them one pass that both compares and verifies.

The simulation's count of digests now includes riders, so its limits mean what they did.
