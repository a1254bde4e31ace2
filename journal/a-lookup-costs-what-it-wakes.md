# A small lookup costs what it wakes

**The problem.** After [direct connections](one-round-trip.md), ten ids still took 4 to 8 times as long as in Redis, and every target for rankers was missed.
**They all still are.** Small requests now take about half the time, and the first target turns out to lie beyond the roofline of these machines.

## The roofline

`BenchmarkRanking` now also times a bare echo: a process for each shard, which reads ids and writes as many rows of zeros, with Go's TLS.

| median, ms, in quiet runs | echo, one process | echo, four | Redis 8.8, one process, no TLS |
|---|---|---|---|
| 10 ids | 0.033 to 0.051 | 0.21 to 0.25 | 0.047 to 0.074 |
| 26 × 512 | 2.8 to 3.6 | 1.4 to 1.6 | 11.5 to 15.1 |
| 100 × 1,000 | 26 to 27 | 7.7 to 8.7 | 87 to 114 |

Ten ids on four shards wake nearly four processes. So **an echo that does no work is four times slower than one Redis.** We think that one server shares
its client's core, whereas four must wake idle virtual cores. We did not check that. A fair comparison has one shard: `-ranking-shards 1`.

In batches of 100, a host's profile has the kernel at 27%, the cipher at 9%, and the reading of rows at 39%. Prefetching and searching the index, where the cache misses are, is under half of that.
Twice Redis needs a third of today's CPU, which the kernel and the cipher take by themselves. We left that target alone.

## What we built

| change | why | what it gave alone |
|---|---|---|
| Go makes a small lookup's calls on the calling goroutine (9e3bc283) | Four goroutines, a ticker and a context each woke a thread. | 10 ids: from 0.41 to 0.49 ms, to 0.35 and 0.38 |
| Both ends read and write [without telling Go's scheduler](../internal/network/rawio/conn.go) (66efc8b3) | The runtime's monitor thread was 20% of a host's CPU in small lookups, and fell to under 4%. | 10 ids: from 0.39 ms to 0.28. On one shard, from 0.20 to 0.11 |
| Python looks up 64 rows or fewer without NumPy (b266158a) | A `Lookup` makes some fifty calls of NumPy for each host. | 10 ids: from 0.89 to 1.06 ms, to 0.53 |
| Both clients touch the pages of the result while the hosts work, and keep their buffers | A fresh page costs more than decrypting it. | not apart from the noise |
| `asyncio` uses direct connections | It still went by gRPC. | level with a thread on large requests. We have no figure from before |
| `Rows.Recycle` in Go | A request allocates 3.4 MB. | 3 to 14% on four shards |
| A call that loses a hedge keeps its connection in Go | On busy cores each loser cost a handshake. | not measured |

Neither short path deals with a failure. A late inline call gets a goroutine, and Python's `Lookup` takes over the calls of a `SmallLookup`.
The shared reader scenarios now run over every path: two in Go, and five in Python.

## Before and after

A virtual machine of 32 AMD EPYC cores. The ranking benchmark had 12, while `freshet-lab serve --size 128MB` ran on others. We made three runs of each commit.
The first two of each lacked cores (they waited 117 to 375 s for the hypervisor), and are void. So this is **one run each**, and Redis itself was faster in the second.

| median and p99, ms | 09d9d624 | the better peer | d27400ed | with `Recycle`, or `asyncio` | the better peer |
|---|---|---|---|---|---|
| Go, 1 × 10 | 0.49, 1.9 | 0.068, 0.73 | 0.28, 1.7 | 0.28, 1.9 | 0.048, 0.57 |
| the same on one shard | | | 0.084, 0.63 | 0.089, 0.66 | 0.045, 0.45 |
| Python, 1 × 10 | 0.89, 2.6 | 0.26, 1.0 | 0.41, 1.2 | 0.65, 1.4 | 0.22, 0.75 |
| the same on one shard | | | 0.30, 1.2 | 0.35, 1.0 | 0.22, 1.3 |
| Go, 26 × 512 | 7.7, 16 | 15.1, 21 | 4.9, 15 | 4.7, 12 | 11.6, 16 |
| the same on one shard | | | 11.1, 16 | 10.5, 16 | 11.5, 18 |
| Python, 26 × 512 | 11.3, 36 | 24.7, 35 | 8.1, 21 | 7.9, 12 | 21.7, 36 |
| Go, 100 × 1,000 | 55, 97 | 109, 131 | 34, 51 | 31, 47 | 97, 121 |
| Python, 100 × 1,000 | 68, 143 | 191, 217 | 55, 125 | 59, 67 | 179, 235 |

On one shard a large request from Go is only level with Redis. So its lead on four comes from having four processes.

## The p99 of a host that applies rows

**Part of it is the measurement.** The lab publishes from the process that times the lookups. Its new part `control` times a Redis that is given no rows, while that process publishes to Freshet.
Redis's p99 went from 0.89 ms to 54 (and from 1.5 to 4.5 in a void run). So the figure is only an upper limit on what a host adds. The lab should publish from another process.

**Part is the host.** A trace shows a feed's goroutine running for 0.4 to 1.3 ms at a time, and lookups seldom waiting for a lock. Go runs that goroutine on the thread that was watching the network,
and wakes no other. And the connections from two relays can take both of a small host's cores. So a frame of 8 KiB or more now leaves lookups a core, and first wakes a thread.

| p99, ms; a quiet host has 0.7 to 1.1, once 1.7 | while applying | while catching up |
|---|---|---|
| neither | 2.1, 2.8, 2.9, 3.1, 3.1, 3.5, 3.7, 3.7, 4.1 | 0.9 to 2.3 |
| leave a core | 3.0, 8.0 | 1.2, 2.4 |
| that, and wake a thread | 2.2, 2.2 | 1.7, 3.7 |

That is weak evidence of a gain, and perhaps of a loss while catching up. So we then left catch-ups as they were, and did not measure again.

A relay at a full link had 1.35 times the p99 of a plain host that took the same rows, and 1.19 times with its sibling down. That is 4.0 and 3.3 times a quiet host's.

## Measured again

Three runs of `0a896ec2`, which also has [faster catch-ups](catching-up-under-load.md). The parts ran one after another on half of a machine of 32 cores, while an old lab ran on the other half.
In the first run the cores waited 150 s for the hypervisor, so it is void. In the others they waited 2 and 3 s. No answer was wrong.

Each cell has the median and p99 in ms of Freshet; of Freshet with `Recycle` or `asyncio`; and the better of the two peers' figures.

| | void | second | third |
|---|---|---|---|
| Go, 1 × 10 | 0.40, 4.2; 0.36, 4.0; 0.065, 0.78 | 0.33, 1.4; 0.34, 1.3; 0.069, 0.72 | 0.31, 1.2; 0.31, 1.4; 0.062, 0.58 |
| on one shard | 0.11, 0.81; 0.10, 0.85; 0.062, 0.64 | 0.11, 0.76; 0.11, 0.90; 0.059, 0.61 | 0.11, 0.88; 0.11, 0.83; 0.058, 0.59 |
| Python, 1 × 10 | 0.54, 1.8; 0.77, 2.6; 0.28, 1.1 | 0.52, 1.4; 0.80, 1.6; 0.27, 0.96 | 0.49, 1.5; 0.67, 1.6; 0.26, 0.91 |
| on one shard | 0.36, 1.7; 0.41, 1.1; 0.25, 0.91 | 0.36, 3.5; 0.40, 1.9; 0.24, 0.86 | 0.36, 1.4; 0.42, 1.3; 0.27, 0.95 |
| Go, 26 × 512 | 6.1, 19; 6.6, 20; 16.0, 26 | 6.0, 25; 5.7, 17; 13.7, 21 | 5.6, 17; 5.4, 17; 13.1, 20 |
| on one shard | 12.9, 20; 13.0, 19; 14.0, 23 | 10.5, 16; 10.9, 16; 12.4, 17 | 13.2, 26; 13.0, 20; 15.5, 20 |
| Python, 26 × 512 | 9.2, 33; 9.9, 13; 27.7, 37 | 8.8, 21; 9.6, 14; 24.7, 32 | 8.6, 22; 9.3, 12; 23.5, 33 |
| on one shard | 12.0, 30; 12.2, 18; 21.1, 30 | 11.9, 32; 11.1, 15; 21.3, 28 | 13.1, 33; 13.0, 17; 23.8, 32 |
| Go, 100 × 1,000 | 50, 83; 44, 157; 126, 233 | 36, 49; 35, 136; 95, 134 | 36, 67; 34, 147; 85, 116 |
| on one shard | 75, 106; 59, 86; 103, 115 | 75, 91; 65, 89; 106, 110 | 74, 116; 65, 89; 103, 107 |
| Python, 100 × 1,000 | 62, 238; 66, 96; 217, 262 | 53, 99; 56, 66; 174, 190 | 54, 107; 53, 67; 165, 197 |
| on one shard | 123, 253; 120, 145; 222, 243 | 106, 253; 100, 112; 169, 189 | 132, 230; 114, 124; 192, 213 |

`serve --size 128MB --length 2s` had three rounds beside Redis, and two of `cost` alone beside Valkey.

| | void | second | third |
|---|---|---|---|
| p99 in ms of each round; of all: quiet | 3.93, 0.72, 1.66; 2.55 | 0.89, 1.53, 2.98; 1.21 | 1.75, 0.73, 0.88; 0.98 |
| applying | 3.20, 1.74, 2.18; 2.37 | 2.65, 2.12, 1.89; 2.24 | 2.49, 2.35, 1.77; 2.15 |
| catching up | 1.37, 2.16, 2.60; 1.91 | 4.70, 4.93, 5.02; 4.84 | 2.94, 2.97, 1.88; 2.52 |
| rows for each CPU second over Redis's: batches of 100 | 0.69, 0.68, 0.70 | 0.71, 0.71, 0.72 | 0.73, 0.72, 0.72 |
| of 5,000 | 1.19, 1.22, 1.25 | 1.12, 1.11, 1.10 | 1.23, 1.08, 1.22 |
| over Valkey's: batches of 100 | 0.90, 0.87 | 1.02, 0.92 | 0.86, 0.90 |
| of 5,000 | 1.75, 1.51 | 1.60, 1.79 | 1.64, 1.77 |

The ratios of the medians are near those of the single run above. The p99 while catching up is not back at the 0.9 to 2.3 ms that it once was.
In batches of 5,000, `8be687e0` had 1.6 to 1.9 times Redis's rows and 2.5 to 3.0 times Valkey's, on another, shared machine. **That may be a loss:** the two have not been run in turn.

## Wrong guesses

- We blamed the client's goroutines for most of a small lookup. They were a quarter, and the runtime's monitor thread as much again.
- We expected the kernel to queue a woken lookup behind a feed's thread, and tried `sched_yield` before each frame. The host's threads waited for a core for only 3 to 9% as long as they ran, so we dropped it.
- We expected the collector to be the p99 of large requests. `Recycle` changed little. That p99 is the second worst of about 200 requests, and its cause is still unknown.

## What to try next

- A host reads all of a large answer before it sends any. Sending as it reads would overlap about 1 ms of 5, but a refusal must then be able to follow rows.
- The Go reader copies all hosts' answers on one goroutine, for about 1 ms.
- Python reads 16 KiB at a time, which is over a quarter of a large request.

## Tests that changed

| test | change |
|---|---|
| `TestAnAbandonedCallClosesItsConnection` | It is now `TestAnAbandonedCallHoldsItsConnectionUntilItIsAnswered`, which checks that the next call gets its own answer. |
| `test_reader_scenarios` | It goes through a `Reader`, in five ways, and checks versions too. It waits for calls that were overtaken, as Go's does. |
| `test_a_reader_makes_new_connections_after_an_interrupted_lookup` | It interrupts `ThreadInbox.get`, where both kinds of lookup wait, in place of `Lookup._wait`. |
| mutants `host-ignores-the-callers-clock` and `layers-served-unproved` | The same bugs, in the new text. |
