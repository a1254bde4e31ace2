# A cheaper lookup: what was built, and what was left out

**The problem.** A request of 26 × 512 ids over 24 shards cost a Go ranker 6 to 8 ms of CPU, where a bare TLS echo needs 2.1 to 2.8. A host took about 600 ns a row, against a floor of about 260:
65 for the index and the row, 22 for both checksums, 62 for AES-GCM and 110 for the kernel. That roofline is 3.9 million rows for each CPU second.
The goals were 0.7 of the client's CPU, and 2, 1.45 and 0.85 times Redis at 554, 100 and 10 rows a call. At first neither was met. [A second look](#a-second-look-at-the-host) has the present figures.

## The client

`go test ./bench -run '^$' -bench FanOut -benchtime 1x`, with the client and 53 nodes on three cores of a busy machine. Cells are CPU and median, in ms. Compare within a row, whose contenders took turns.

| | `LookupMany` | with `Recycle` | `LookupInto` | that, inline |
|---|---|---|---|---|
| `b66370e3` | 9.1, 11.1 | 7.1, 10.1 | | |
| now | 8.8, 14.2 | 6.9, 13.1 | 6.4, 13.3 | |
| again | 9.2, 11.9 | 7.3, 11.7 | 7.0, 11.8 | |
| again | 8.8, 9.7 | 6.8, 8.9 | 6.8, 9.2 | 6.1, 11.2 |

- `LookupInto` takes 0.73 to 0.78 of `LookupMany`'s CPU, and hardly less than with `Recycle`. It is the same lookup with the caller's columns, so a failure costs only the rows concerned. A spike had a second path, which began again after any failure.
  Its columns hold no pointers, and only the calling goroutine writes to them, so a C library can wrap it with start, wait and cancel.
- Keeping a lookup's bookkeeping for the next removes half a megabyte of garbage. Its gain is lost in the noise above.
- Reading all answers on the calling goroutine (`50872af6`, removed) saves a tenth of the CPU, and makes the median a fifth worse.
- Leaving rows in the order of their arrival, with an index, saved a further fifth in the spike. It is not built, since a hedged call would write into the caller's memory after the lookup had returned. It is the next thing to try.

## The host

A lookup reads the boot clock four times less, and wakes a second thread only from 2,048 rows on, where it did from 512. The spike of the latter gained 1.14 to 1.28 for one caller on two cores. That was not measured again.
With 16 callers, `freshet-lab serve --parts cost` on three shared cores shows no gain, since the turns and the timeouts are new costs:

| million rows for each CPU second | Redis | before | now |
|---|---|---|---|
| 100 rows a call | 1.01, 1.03 | 1.26, 1.29 | 1.26, 1.24 |
| 5,000, lending the oldest idle buffer | 0.95, 1.01 | 1.61, 1.87 | 1.52, 1.68 |
| 5,000, lending the newest | 1.32, 1.41 | not run | 2.20, 2.59 |

The second row is a loss of 6 to 10%. The third is from a quieter run, and its 1.67 and 1.84 times Redis are back at the earlier 1.70 and 1.85.

## A second look at the host

At 554 rows a call, on one core, a host spent 15% on AES, 14% in the kernel's writes, 17% on finding rows, and 25% on the four calls through which each row went to be copied, hashed and checked.
The machine's speed drifted by more than any change gained. AES takes the same time for every row, so each figure is a lookup's work before its answer is written, as a multiple of that. One profile each.

| | times AES |
|---|---|
| before | 3.79 |
| copy 128 rows, hash the copy in one piece, compare it with the stored rows, and check those | 3.54 |
| the same for 16 at a time, to stay in the nearest cache (`26988985`, removed) | 3.61 |
| **each row where it is stored, as before, but passed by reference** | **3.50** |

A spike of gathering had gained 1.13 to 1.17, with a checksum in assembly and a gap for a flipped bit. Closing that gap portably takes a comparison and a second reading of each row, which cost what the larger hashes save.
We now think that the spike's gain was mostly elsewhere: a `Row` is five words, so Go copies it through memory at each call.

Three smaller changes followed, and were not measured apart on a host. Rows' heads are hashed 16 at a time, at both ends. A lookup reads 256 rows between two lockings, for 128.
And the Go client asks for the places of an answer's rows before it copies them, which took `LookupInto` from 8.0 to 7.7 ms in turns. Growing each call's stack at once gained 1%, and was left out.

`freshet-lab serve --parts cost --size 256MB --cores 4 --host-cores 1 --length 2s`, on four cores of a busy machine. The two commits ran one after the other, each in turns with Redis 8 and with its own lab. Three rounds each, in times Redis:

| rows a call | `b66370e3` | now | goal |
|---|---|---|---|
| 10 | 0.94, 0.93, 0.91 | 0.92, 0.94, 0.92 | 0.85 |
| 100 | 1.71, 1.64, 1.68 | 1.76, 1.67, 1.90 | 1.45 |
| 554 | 2.08, 2.06, 2.22 | 2.52, 2.37, 2.33 | 2 |

**The goals are met in this run, but the reference met them too.** What the changes gained is about 1.13 at 554 rows, less at 100, and nothing at 10. The ratio moves with the machine: an hour earlier, on busier cores, builds from before and after were both between 1.6 and 2.4 at 554.

`BenchmarkFanOut` ran twice for each commit, in turns, on the same four cores as its 53 nodes. `LookupInto` took 6.2 and 7.5 ms of CPU, and the reference's `LookupMany` 9.4 and 9.7. That is **0.66 and 0.77, so the goal of 0.7 is met in one pair of two.**
The second of those had a full-size run beside it. Against a reference that recycles its rows, which took 6.9 and 8.0, it is 0.89 and 0.94.

## Dense layers

An idle `Ranker` with 10 million weights pulled 146 Mbit/s to learn that nothing had changed. A request can now name a version, up to which layers come without their values.
The answer's checksum does not cover that version, so clients check that no newer layer is empty. The host still checks the stored layer, since its checksum also guards the version.

## Left out

These rest on spikes and arithmetic from `cce6a6c3`.

| idea | why not |
|---|---|
| A clock with no system call | It gains 1.10 to 1.15 at ten rows. But it stops while a machine is suspended, so a host could serve past the bound |
| Pooling on hosts | On 24 shards, bags of 10 to 20 ids shrink by 2 to 7%, and those of MLPerf's DLRMv2 by 27%, since each shard returns an fp32 sum. Hosts still read every row, and rankers lose exact scores. Think again for bags of 100 or more |
| A cache in clients | A gigabyte would hit 10 to 26% of the reference workload's reads, and its hottest rows also change most. Entries would have to end by `good_for`, go by release, and be reported to hosts as reads. Build it once a user's trace shows 50% |
| Shared memory | A machine has a 24th of the rows, so it saves at most 4%, and 23 calls remain |
| The Redis protocol | A spike answered `MGET` at 0.8 of the usual rate. But Redis Cluster allows one slot for each command, so 13,312 keys become about 9,100 commands. Callers would also lose `good_for`, versions, checksums and hedging |
| Python on a Go library | It halves Python's CPU. But a child that was forked after the library had been loaded hung, 20 times of 20 |

A C library for other languages is still to be built.
