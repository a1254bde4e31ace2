# What a host spends on a row

## The problem

A shard has 19 plain hosts, and each applies every row. After [bit planes](a-row-in-one-pass.md) a host still took about 1 µs a row in `bench/shard wide`.
At 960,000 rows a second that is 19 cores, so the shard did not fit on a machine of 32. The target is 0.35 of the 1.68 µs that `b66370e3` takes, and the floor was put at 0.32.
Bit planes had been built from a benchmark of one package. Nobody had profiled a real host in the real shape.

## The profile

Each column is 8 s of `perf record -e cpu-clock -g` on one of the 19 hosts of `wide`, kernel included, scaled to the benchmark's figure for the whole run.
The machine is a virtual one of 32 AMD EPYC cores with AVX-512, and was busy with other work too. One run each, in µs a row.

| | `dbe9fe4c`, at 700,000 rows a second | `9813fc9d`, at 700,000 | with all below and the relay's beats, at 960,000 |
|---|---|---|---|
| finding and fetching rows | 0.175 | 0.115 | 0.107 |
| planes | 0.095 | 0.035 | 0.033 |
| sealing rows and checking their sums | 0.088 | 0.054 | 0.048 |
| the rest of decoding | 0.047 | 0.024 | 0.022 |
| storing, with its checks, under the write lock | 0.174 | 0.076 | 0.110 |
| reading and decrypting | 0.065 | 0.055 | 0.053 |
| protobuf | 0.046 | 0.021 | 0.011 |
| the collector | 0.086 | 0.005 | 0.003 |
| other work for each message | 0.052 | 0.042 | 0.033 |
| the scheduler and its monitor | 0.083 | 0.066 | 0.032 |
| sending | 0.031 | 0.028 | 0.019 |
| lookups, ticks and all else | 0.019 | 0.013 | 0.010 |
| **total** | **0.96** | **0.53** | **0.48** |

The last is 0.29 of the 1.68 that `b66370e3` took on another machine. The two were not run in turns.
Storing rose again for two reasons. The middle column does not check the rows that it replaces. And blocks have grown to 1,000 rows, which leave the nearest caches before they are stored.
Prefetching them again gained about 10 ns in the package, and came after this profile.

The package's benchmark took 0.29 µs on an idle machine for what took 0.60 here. With the machine full, it took 0.43 to 0.50 as well, and all its parts had slowed alike.
The likely cause is that two of these cores share one real one. So the number of instructions counts, and not only the waits for memory.

## What was changed

The figures for one package are of blocks of 400 rows in bit planes, applied to 4 million rows. Old and new ran side by side, three times.
They are the tenth percentile of the blocks' times, which moves least with the machine's other work.

| change | gain |
|---|---|
| **One routine turns a packed base into a packed value** (`planes/decode_amd64.s`). There were three, with an array of float32s between them. With AVX-512 one instruction transposes the planes, so no branch depends on their number. | In the package, 281 → 255 ns. On a host, planes fell from 0.095 to 0.035 µs. |
| **Rows are written field by field, and each is checked one row late.** Go copies a struct with wide loads. Just after narrow stores, such a load waits until all earlier stores are done, cache misses included. Half the samples in the decoder's loop were on those copies. | With a search of the index that has no branch, 255 → 200 ns. |
| **All of a block's rows are found in one batch, and stored in runs** (`store.Table.Overwrite`). A run ends at any row that is not the usual one, which then takes the general path. Every check is still made. | 200 → 180 ns.  |
| **Blocks alias their frame** (`mux/borrow.go`). Protobuf copied each to the heap, and a host collects after 8 MB of garbage, so it did that seven times a second. | On a host, protobuf and the collector fell from 0.12 to 0.03 µs. |
| **Only the first long frame of a burst wakes a thread to watch the network.** A burst has about four. Calls over gRPC no longer wake Go's monitor thread. | In the lab, 0.82 → 0.78 µs. That is from different machines, and within their noise. The profile had 4% in those wake-ups and 5% in the monitor. |
| **A fill takes huge pages from its start,** since its sender has said how many rows will come. A slab used to fill small pages and then copy them, up to its first 32 MB. | `BenchmarkFill` at 210,000 rows, which is a partition of `wide`: 824 → 539 ns. |

Longer beats and fewer receipts came at the same time, [from the relay's side](what-a-relay-spends.md).

A block's bytes are now valid only while its message is handled. The log copies the blocks that it keeps, and a frame's buffer is counted out to the workers that have its messages.
The simulation wipes each frame after it has been received, so any other reference would show as a failed checksum.

## In the lab

`cost --regions 1 --precision auto --real-read-rate 1000 --size 1GB --speed 30 --warm-up '20s real' --measure '45s real'` ran on 16 cores of a quiet machine, in turns with the reference, with seeds 9311 to 9313.
Eight other cores ran `serve --parts latency --size 512MB --writes 100000` meanwhile, which has exact rows and a host of two cores. The reference's first run was on a machine that was short of CPU.

| | `b66370e3` | `d79b8822` |
|---|---|---|
| a host, µs a row | 2.27; 1.86; 1.86 | **0.81; 0.78; 0.77** |
| mean staleness, real ms | 7.1; 4.8; 5.3 | 12.1; 10.6; 9.8 |
| total error, in millionths | 3.5; 3.4; 3.3 | 4.3; 4.0; 3.9 |
| lookups' p99 in ms, quiet | 3.9; 1.2; 1.0 | 0.9; 0.8; 0.8 |
| while rows are applied | 11.1; 3.9; 4.0 | 4.3; 4.1; 4.4 |
| while the host catches up | 8.0; 4.2; 2.7 | **113; 74; 106** |

So a host takes 0.42 of the reference's CPU there, for a target of 0.45. At that rate only two fifths of its time is rows. The rest is wake-ups, frames and the lab's own calls.
While rows are applied the p99 is a tenth higher, but the reference's origin took only 78,000 to 90,000 of the 100,000 rows a second.

The last line is a fault, which is older than these changes and was [fixed later](bugs/930-slow-lookups-during-a-replay.md).

## Inserts and deletes

Both go through the same decoder, staged records and batched search as changes do. They leave a run, since they change the index or the count of tombstones.

| ns a row, on a busy machine | | of which the kernel |
|---|---|---|
| a delete | 340 | 0 |
| a fill, of 210,000 rows into pages that the machine has used before | 540 | 55 |
| a fill, of 4 million rows into pages that it has not | 700 to 1,000 | about 450 |
| inserts in no order, likewise | 750 to 1,700 | up to 700 |

The kernel's part is the first touch of a huge page. It varies tenfold with whether the virtual machine's host has to supply the memory, and no change of ours removes it.
The rest of an insert in no order is mostly the index: 200 ns to search and move a run of entries that leaves the two cache lines which were prefetched, and 100 to rebuild segments as they grow by 6%.
Both are the price of an index of ten bytes a row, and were left.

## What failed, and wrong guesses

- **The first guess was that memory is the limit.** It was a seventh. Copies, calls and the collector were more.
- **Not checking the row that is replaced** saves 15 ns, and is safe whenever the new version is above the copy's ceiling. It was built in `9813fc9d` and removed.
  The guarantees say that a row is checked when it is replaced, and that is how a machine with failing memory comes to be named.
- **Blocks were first borrowed only on plain hosts,** which "feed nobody". But a host does feed a relay that has lost its rows, and logs blocks meanwhile.
  No test failed, since none used a frame's memory twice. That is why the rule is now the same on every node, and why the simulation wipes frames.
- **Asking for each row's memory between the work on other rows** hides nothing. In a C program that reads 1 GB of huge pages at random, with 120 ns of work for each read,
  single requests added 125 ns, batches of 4 added 50, and batches of 16 or 128 added 30. Batches stay.
- **Huge pages for a host's heap,** which holds the index, showed no gain with 40 MB of index, there or in `wide`. In `wide` none was in fact made, and we did not find out why.
  Over 1 GB that program's batches took 19 ns a read in small pages and 9 in huge ones, so a host of full size might gain 10 to 30 ns. Each move also holds up page faults. It was removed.
- **Rebuilding a segment without `append`, and moving entries without a branch on their parity,** gained less than the noise. Not committed.

## Next

- A row is hashed four times: its new record, its sum from the relay, the record that it replaces, and its new record again under the write lock. That is 0.07 µs.
  The last could go for the value, since the stored checksum would show such a flip at the next read. One carry-less CRC of 64 bits could replace the first two, but changes the form that relays keep.
- Finding rows is 0.1 µs, most of it two misses of the TLB. Only naming rows by slot would remove one.
- Exact rows keep the link's code, so they gain only from the frames and the runs.
- A nearly idle host spends more on waking than on rows. It writes 175 times a second, for receipts and samples of lookups, which could share writes.
