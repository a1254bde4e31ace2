# Where a replay spends its time

## The problem

In `bench/shard faults`, 12 paused hosts [took 10.7, 14.2 and 89.7 s](a-shard-and-a-crowd-at-full-size.md) to catch up, against a target of 10. `ca335b67` had taken 6.5 s on another machine.
**The target is still missed, and nothing here made a replay faster.**

## It is no regression

Both programs ran in turns on one virtual machine of 32 AMD EPYC cores, with a copy of the case that ends after the pause. The newer program's first two runs had `perf record` beside them for 3 s.

| seeds 99100 to 99102 | `ca335b67` | `4cdef8e7`, with the fix of bug 1040 |
|---|---|---|
| seconds after the pause | 16.1, 10.3, 12.5 | 9.6, 11.2, 11.9 |
| idle cores before it | 8.4, 10.1, 9.3 | 11.8, 11.7, 11.7 |

## The machine is full

| cores, in the newer program's second run | before the pause | in the replay |
|---|---|---|
| the 12 paused hosts | 6.8 | 14.1 |
| the other 7 | 3.9 | 4.7 |
| both relays | 5.9 | 8.1 |
| the benchmark and its origin | 3.4 | 3.8 |
| idle | 11.7 | 1.1 |

All 228 sessions rejoin the log, and the replay begins within a second. A row costs a host 0.6 to 0.7 µs, live or replayed. So 115 million rows have about 7 cores, and no order of sending would end the last host sooner.
The time is work divided by what is spare, and so a small change of speed moves it far. A full machine also slows everything by a fifth, probably since two cores share one real one.

On 24 cores the hosts had 2 to spare, and had not caught up after 30 s. No other node lagged by more than 0.83 s, so there a replay did not starve them.
The steady load takes 20 cores. A machine that loses a third of its speed cannot carry it with or without a fault, which is the likely cause of the 89.7 s. That was not shown.

| a replaying host's profile | | a relay's | |
|---|---|---|---|
| finding rows and waiting for memory | 38% | copies in the process | 15% |
| checksums and hashes | 15% | encryption | 9% |
| planes, with AVX2 on this machine | 10% | the copy into the kernel | 5% |
| decryption and copies | 9% | | |

## What was tried

| | result |
|---|---|
| Keys that lie over eight entries from their home are searched for in a second pass, after a prefetch (`964ee505`, removed) | In turns in one process, with 4 million rows: 104 ns a row before and after. |
| Huge pages for the index, in that test | No gain. Both results suggest that the limit is the hypervisor's page tables. |
| Encrypting straight into a socket's outbox | Not built. That copy is 4% of a relay, or 0.3 cores. |

## The whole case, in turns

[The fix of bug 930](bugs/930-slow-lookups-during-a-replay.md) has a replaying host leave one of its three cores to lookups. These runs were to show what that costs. They are in order, on one machine, with a limit of 225 s each.

| program | seed | seconds that the cores waited for their host | pause; death; return; crash, s |
|---|---|---|---|
| `e69f32de`, before | 99201 | 350 | **not finished** |
| `f5a6651f`, with the fix | 99201 | 64 | **failed:** 28.6; 6.1; 28.3; 57.5. Twenty nodes fell behind without a fault, by up to 70 s. No row was wrong |
| before | 99202 | 124 | passed: 9.5; 1.5; 19.2; 19.9 |
| with the fix | 99202 | 885 | **not finished** |
| before | 99203 | 715 | **not finished** |
| with the fix | 99203 | 17 | passed: 10.5; 1.4; 18.1; 12.8 |

The host was busy, and both programs suffered. So these runs show neither a cost nor its absence. The failed run's cause is not known: its cores waited little, its logs were not kept, and it followed a run that the limit had ended.

## What stands in the way

- For 5 s on the slower machine, a host's row must cost about a quarter less. Three CRCs and one hash of each row are the largest part that is not memory.
- Repeat the runs in turns on a quiet machine, and keep the logs of any in which nodes fall behind without a fault.
