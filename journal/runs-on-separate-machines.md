# Runs on separate machines, up to 8be687e0

## 20 GB

[`twenty-gigabytes.yaml`](../lab/machine/twenty-gigabytes.yaml) takes 108 minutes, besides loading and the last checks.
The links had 66.7 Mbit/s and an 80 ms round trip. After 48 minutes an origin leader and one of Asia's relays lost power for a minute.
From minute 53 Europe was cut off for 30.

**At `23d917c`, on 73 virtual machines and under TLS, the run passed and met every target.** An earlier one, on 88 machines and without TLS,
failed because [the lab's own slices stalled](a-slice-that-keeps-time.md).

| | target | `23d917c` | `0869b7d`, which failed |
|---|---|---|---|
| mean staleness, minutes 30 to 48 | 40 s | **23.9** | 24.4 |
| worst row; late share, in those minutes | 600 s; 0.001 | 583; 0 | 589; 0.00001 |
| the three other regions' means, over all 78 minutes | | 23.9 each | 24.3 to 24.4 |
| budget used; fullest window | 96%; 1 | 98.2%; 0.992 | 98.2%; 0.992 |
| that window, if clocks were 50 ms off | | at most 1.005 | at most 1.006 |
| Europe ready after the cut | 22 min | 16.4 | 16.3 |
| the others' rise | 10% | -0.1% | -0.5% |
| longest wait for a publish | | 3.8 s | 6.2 s |
| rows checked; wrong, backward, too stale or lost | none | 15.0 billion; none | 14.2 billion; none |
| hosts outside Europe that missed a probe | 0 | 0 | **8** |
| the lab's lateness | 2 s | 0.84 s | **2.9 s** |

Europe refused from about five minutes into the cut until it had caught up, which was 53% of its lookups in the 78 minutes. In the other regions the stalest row of all was 604 s old.
Oldest-first was not run at this size, so the ratios to it are not shown.

| | nodes | machines, and their cores | cores that a node used | most memory, over its rows |
|---|---|---|---|---|
| origin | 32 | 15 of 3, with two nodes each, and 2 of 2 | 0.45 | 2.4, after the cut |
| relay | 32 | 32 of 2 | 0.27 | 1.13 to 1.19 |
| host | 16 | 16 of 3 | 0.73 | 1.12 |
| slice | 8 | 8 of 4 | | about 11 GB |

Each machine had 4 GiB for a core, and loading took six minutes. At 155,000 rows a second over 32 nodes, a row cost the origin 94 µs, much of it fixed.

## Origin scale-out

`flood` publishes as fast as the origin takes it, with 32 batches in flight. Then it publishes on a schedule at two thirds of that rate,
and counts each wait from when the batch was due. At the end it reads every row back, and requires the last acknowledged version and bytes.
Give each flood its own `--number`, and all the same `--start`. Add their rates.

    freshet-lab flood --origins 10.0.0.1:7400 --certs certs --number 0 --start $(date -Iseconds -d '+30 seconds')

Origin nodes had four cores, two groups and 512 MB of rows each. One flood for every three nodes wrote batches of 4,096 rows of 256 bytes.
**No region was being fed:** four were configured and down, so the origin kept their backlogs but coded and sent nothing.
The machines were virtual, of uneven speed, and spent a third of a core on their network's tunnels.

The same 24 machines ran as eight clusters of 3 (twice), four of 6, two of 12 and one of 24 (twice), for 12 s at each rate, without TLS. Every row read back was right.

| nodes | million rows a second, each run | of linear (target 80%) | p99 at two thirds, in the worst flood (target 100 ms) | origin CPU for a row |
|---|---|---|---|---|
| 3 | 0.52 to 0.88, in 16 runs | 100% is their mean, 0.72 | 47 to 77 ms | 5.7 to 8.3 µs; mean 6.9 |
| 6 | 1.31, 1.31, 1.24, 0.97 | 91%, 91%, 87%, **68%** | 59 to 80 ms | 6.9 to 8.2 |
| 12 | 2.34, 2.00 | 81%, **70%** | 78, **133** ms | 7.9, 8.8 |
| 24 | 4.31, 3.52 | **75%, 61%** | 79, **480** ms | 8.3, 8.9 |
| 24, before entries shared appends | 3.94, 3.40 | 69%, 59% | 107, 113 ms | 9.7, 10.8 |
| 24, batches of 32,768 | 3.52 | 61% | 3,700 ms | 7.5 |

**The target is missed at 24 nodes, and met in one run of two at 12.** Every batch waits for every group, so a cluster goes at the pace of its slowest machine.
One machine lost 12 to 19% of its time to its host's other tenants in the later runs, and is in the worst run of every size. Against eight times the *slowest* cluster of 3
in the same round, 24 nodes reach 86% and 85%. The rest is the fixed cost of an entry, now about 165 µs, since a batch is split over all groups.

So give the origin machines of equal speed. Larger batches save CPU, but did not raise the rate, and their queue had not drained when the run ended.

These runs had one append at a time on its way to a member (17669c7). There are now two, which was faster on three machines and has not been run on more.
An earlier series, on other machines, gave 0.91, 1.53, 2.77 and 4.41 million. [More](sharing-appends.md).
