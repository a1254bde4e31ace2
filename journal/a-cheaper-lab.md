# A cheaper lab

**The problem.** The lab's process took 7 to 8 µs for each row that it published. On one machine those are cores that the cluster lacks, and on many machines they decide how many the lab needs.
The goal was 4 µs, and 1,024 trainers at 1.3 million rows a second, with every check kept.

## Whose time it is

[`lab/shares.sh`](../lab/shares.sh) divides a profile by stack. A row's time is the lab's own unless a frame of Freshet's client, gRPC or TLS is on the stack.

Each column is one run, in µs for each row offered. The small `cost` has 1 GB at speed 14 and one region, on six cores of a busy machine. The others had 32 cores to themselves.

| | `cost` at speed 24, before | small `cost`, before | after | `crowd`, after | 1,024 trainers at speed 170, after |
|---|---|---|---|---|---|
| training | 1.16 | 0.73 | 0.37 | 0.51 | 0.73 |
| batches and their record | 0.67 | 0.71 | 0.52 | 0.80 | 0.85 |
| lookups, probes, scans and status | 0.81 | 0.67 | 0.68 | 0.05 | 0.03 |
| **the lab's own** | **2.6** | **2.1** | **1.6** | **1.4** | **1.6** |
| clients: publishes, gRPC and TLS | 1.59 | 1.33 | 1.66 | 2.13 | 2.96 |
| clients: lookups | 1.44 | 1.12 | 1.24 | 0.09 | 0.08 |
| Go's collector and scheduler, for both | 0.77 | 0.62 | 0.67 | 0.81 | 0.84 |
| the whole process | 6.5 | 5.2 | 5.1 | 4.4 | 5.5 |

**The lab's own work is well under 4 µs, and the whole process is not.** Most of the 7 µs were never the lab's: Freshet's clients take 2.2 to 3 µs, and the runtime works mostly for them.
In the small `cost` the gain vanished in the machine's drift, which raised the unchanged clients by as much. The full `cost` was not run after the changes.
In the crowd's shape the whole process took 4.8 µs, against 7.1 and 7.4 for the experiments' lab on the same machine.
With 1,024 trainers the lab offered 1.25 million rows a second, and was at most 0.42 s late. No origin has taken that rate yet, so that run lacks the cost of most acknowledgements.

## What each change gains

`go test ./lab/traffic -run - -bench Schedule -benchtime 1x` plays two scenarios' traffic in real time, against a stand-in that costs 0.1 to 0.2 µs a row.
`cost` is 431,000 rows a second from one trainer, with 400,000 looked up. `crowd` is 1,024 trainers at speed 170.
Each line is one commit, and differs from the line above only by that change. The figures are µs of CPU a row, from three runs in turns, on six cores of a busy virtual machine (AMD EPYC with AVX-512).

| commit | change | `cost` | `crowd` | gain of the medians |
|---|---|---|---|---|
| `a157a59e` | none | 2.44, 1.74, 2.23 | 1.59, 1.44, 1.62 | |
| `a48f7455` | huge pages for the urns, the flags and the last states, and not only the weights | 2.13, 1.83, 2.08 | 1.58, 1.67, 1.50 | 0.15; 0.01 |
| `48a79474` | a lock for each row, beside its flags, in place of 1,024 shared locks | 2.46, 2.42, 2.09 | 1.51, 1.88, 1.47 | **−0.34**; 0.07 |
| `0d903585` | a row's step size is worked out once, and kept beside that lock | 2.07, 2.14, 1.99 | 1.62, 1.39, 1.27 | 0.35; 0.12 |
| `79c01bef` | training prefetches six rows ahead, where it read 16 rows at once | 1.75, 1.91, 1.77 | 1.69, 1.51, 1.33 | 0.30; **−0.12** |
| `47141b2a` | a step moves four weights at a time, with SSE | 1.80, 1.68, 1.83 | 1.29, 1.38, 1.15 | −0.03; 0.22 |
| `16ecf49b` | a batch prefetches the rows that it copies | 1.57, 1.64, 1.46 | 1.21, 1.16, 1.11 | 0.23; 0.13 |
| `053e38fa` | judged rows come first in a batch, and the others are hashed as soon as they are rounded | 1.75, 1.52, 1.51 | 1.13, 1.14, 1.12 | 0.05; 0.03 |
| `37d5cb2f` | a radix sort of a step's writes | 1.49, 1.45, 1.28 | 1.05, 1.07, 1.17 | 0.07; 0.05 |

Runs of one commit differ by up to 0.3, and once by 0.7, so most single gains are within the noise. Only the sum is certain: 2.2 to 1.4, and 1.6 to 1.1.
The lock for each row is one more miss until it is prefetched. It was kept because the step size and the flags share that miss, and it costs 16 bytes a row where the flags took 2.
In none of these runs was the lab more than 72 ms late.

The workload is the same. A seed writes the same rows as before, and the noise has the same bits. Only the step size is now rounded to fp32 before it is used.

## What the lab holds while the origin is slow

The first crowd kept a batch's fp32 weights and a copy of its values until the publish ended, which is 800 bytes a row.
When the origin collapsed, the lab grew by a gigabyte a second, spent a fifth of its time in the collector, and fell 4 s behind with 432 trainers and 11 s with 1,024. So those runs were void.
Since `053e38fa` a waiting row costs the lab about 50 bytes, and Freshet's client its 256. In later collapses the lab was 0.1 to 0.7 s late with 432 trainers, and 0.4 to 0.9 s with 1,024.

Between those runs the collector's allowance was also made four times as large for runs with many clients, since 1,024 publishers have over 100,000 goroutines to scan.
The two changes together took the collector from 1.6 to 2.1 µs for each row offered to 0.2 to 0.5. They were not measured apart.

## Not tried

- Each lookup wakes two goroutines: the one that keeps the schedule, and a worker. Workers that sleep until their own lookups are due would save perhaps 0.15 µs a row in `cost`.
  But they would draw lookups ahead of time, and so blur the edges of a burst.
- Training straight into a batch would save one copy. A judged row must be read under the outbox's lock, so that would be a second path for the other rows.
- `Receipt.Values` copies every row, and the lab needs only their hashes. That is for the client to offer.
