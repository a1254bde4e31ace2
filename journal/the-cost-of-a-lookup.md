# A lookup reads all its partitions together

**The problem.** A host should serve twice Redis's rows for each CPU second, in batches of 100. On a quiet machine
(`freshet-lab serve`, 1 GB, two cores) it served 1.6 to 1.8 times.

**The wrong guess** was gRPC, and we were ready to add a leaner protocol beside it. But a row cost 0.58 µs in batches of 100,
and still 0.37 in batches of 5,000, where a call costs next to nothing. The profile agreed: its top lines were the store waiting for memory.

The cause was in how a batch was split. It was sorted by partition, so that each copy was locked once. With 24 partitions that left four rows
at a time to prefetch, and 24 turns each of locking, sampling, waiting for the index, waiting for the rows, and reading the clock, which is a system call.

| change | times Redis, each round |
|---|---|
| Partition by partition (71ad8a8) | 1.83, 1.62, 1.64 |
| Lock all the partitions that 128 rows touch, prefetch across them, and read the clock once. Sample without a lock. Put rows in huge pages. Do not clear a buffer that is about to be filled (f677f1d) | 1.88, 2.11, 2.05 |
| Use the slot that the prefetch found, and so search once. Give the client a fixed window, and the host more workers (d03e338) | 2.41, 2.57, 2.19; later 2.35, 1.98, 2.06 |

Each line changed several things at once, so we cannot say what each was worth. We had hoped for more from the second.

Holding several locks is safe because only lookups do it, and always in order of partition. The proof of freshness is still made after the reading,
for every partition touched.

## Asking for less at a time

The profile's top line was then the prefetch instruction itself, at 23%. A row is five or six cache lines, so our guess was that a few rows filled the processor's queue.
These builds took turns in one cluster (`--rivals`). The figures are million rows for each CPU second, in three rounds.

| | batches of 100 | of 5,000 |
|---|---|---|
| Whole rows, 32 at a time | 1.50, 1.20, 1.31 | 2.11, 2.22, 2.09 |
| The start of each of the 32, and then the whole of each | 1.51, 1.19, 1.25 | 2.17, 2.26, 2.09 |
| The same for 128 | 1.43, 1.27, 1.32 | 2.28, 2.27, 2.24 |
| **The start of all 128, and the whole of each just before it is read** (5492d7f) | 1.53, 1.31, 1.37 | 2.50, 2.22, 2.38 |
| That, with eight times the collector's headroom | 1.52, 1.28, 1.44 | 2.55, 2.35, 2.32 |

So it is worth 5 to 10%, and the collector next to nothing. With TLS, sending a write's records in one system call gave 1.40, 1.48 and 1.44 against 1.33, 1.41 and 1.36.

**What is left,** in the profile before that change: 45% reading rows, of which more than half is waiting for memory; 22% the kernel; and the rest gRPC and Go.
A protocol of our own might save a quarter. It would cost every user in another language their client, so we did not build it.

## What TLS costs

A profile with TLS, on one busy core: reading rows 40%, the kernel's writes 16%, and AES 9%. An answer is copied four times before the kernel has it,
and all copying is 2.5%. It takes about one write, a fifth of a read and three readings of the clock, and there is one switch of threads for some twenty answers.
So TLS is its cipher, and there is no copy worth removing. That core served 2.15 to 2.79 times Redis's rows.

On two cores that the client could not keep busy, the same code gave 1.27 to 1.40. We put that down to waking threads, as a call passes through three goroutines, but did not profile it.
Yielding after each write, so that more answers would share the next, gave 1.45, 1.34 and 1.09 in the same rounds. We left it out.
