# A host applies a row in one pass, from bit planes

## The problem

At the target 84 relays and hosts apply every row, so they take most of the fleet's CPU. In `bench/shard wide` a host of `b66370e3` took 1.68 µs a row, and a relay 5.04.
Each of them decoded the link's code, which is made to save bytes between sites, and hashed each row four times. The floor for a host was put at 0.32 µs: 0.26 to find, fetch and write a row, and 0.06 to read and decrypt it.
The aims were 0.35 of the reference's CPU on a host, and 0.85 on a relay.

## What was built

- **Rows are decoded into the records that the store will hold** (`store.Staged`). Each gets the store's checksum there, before the block's is checked, and storing it is one copy.
  There is no fast path beside a slow one: changes, inserts, deletes and repairs all go through `feed/apply.go`.
- **The importer gives each block of rounded rows a second form** (`coding/local.go`, `coding/planes`). Its sibling and the hosts decode that one.
  A step counts from the multiple that is nearest to the base, so a base from before the rounding, or on another grid, costs nothing more. It has AVX2 and plain Go, for fp16, bf16 and fp32.
- **The form is marked by its last byte,** so no message, log entry or negotiation knows of it.
- **A block gets it only if it takes at most 104 bytes for a row of 256.** That is 15.2 Gbit/s from a relay that stands in at 960,000 rows a second, and 16.1 with Ethernet's headers.
  The benchmark's rows take 81 bytes against the link's 49, both read off a host's socket: 11.8 Gbit/s, or 12.6. Exact rows, int8 rows and most rows of under 64 weights keep the link's code.
- **Each row has its own checksum of 64 bits,** so a receiver that is ahead in a row skips it and takes the rest. That costs 8 of the 81 bytes. A further checksum covers the keys and versions, since a flipped version could have a needed row skipped.
- **A connection rests for a beat of 10 ms** once it has sent all its rows, between sites too. **Frames** of planes are four times as long. **A host of three cores has two workers.**

## What each change gains

A small shard of 2 relays and 2 hosts took 150,000 rows a second, with each design beside its control on the same four busy cores, with AVX-512. One run each, in µs a row. At that rate a fifth or so of a host's figure is what it takes when idle.

| change | host | relay | median lag, ms |
|---|---|---|---|
| one pass and planes, against the code before | 1.25 → 1.06 | 1.97 → 2.23 | 18 → 18 |
| planes, against the link's code in one pass | 1.32 → 1.17 | 2.15 → 2.45 | 18 → 19 |
| a beat of 20 ms between sites | 1.18 → 1.17 | 2.65 → 2.35 | 20 → 33 |
| a rest of 20 ms inside the region, for 4 | 1.21 → 1.16 | 2.51 → 2.29 | 19 → 27 |
| frames of 128 KB and writes of 256 KB | 1.26 → 1.14 | 2.48 → 2.39 | 19 → 19 |

A beat of 10 ms has three quarters of the saving in writes that 20 has. Its blocks hold the write lock for about as long as the old ones did.

**On the whole shard both aims were missed, and the comparison is incomplete.** `wide` ran at 600,000 rows a second for 10 s, with 2 million rows and seed 8317, on `bda49b35`, which is from before the relays' kept log.
The machine had 32 cores, which waited 66 to 288 s for their host in each pair of runs. No run reported a wrong row. The figures of a shard that has fallen behind say little.

| | | host, µs a row | relay | median lag, ms | lookups' p99, ms |
|---|---|---|---|---|---|
| everything | held | 1.11 | 5.36 | 37 | 6.9 |
| everything, again | **did not end in 55 s** | | | | |
| the link's code in one pass | **fell behind** | 1.80 | 4.26 | 1,184 | 25 |
| no beat between sites | **fell behind** | 0.93 | 8.56 | 2,170 | 13 |
| a rest of 4 ms inside the region | **fell behind** | 0.94 | 7.46 | 573 | 11 |

The reference's program would not start behind this commit's stand-in origin, so it has no run here. On [other machines](the-shard-benchmark.md) it held that rate in one run of two, at 1.74 and 5.38.
Against that, a host takes 0.64 of its CPU and a relay 1.0. The planes' bytes seem to cost a relay what the beat saves. They were kept because a shard has 19 hosts for its 2 relays.
Larger frames by themselves, the second worker, and the reference's p99 were not measured on the whole shard.

In one package, `BenchmarkReceive` with 4 million rows whose link code is very short (29 bytes), in ns a row. The four ran side by side on a busy machine with AVX-512, twice. Each figure is the best of 12 rounds.

| `b66370e3` | the link's code in one pass | planes | the importer, which also makes the planes |
|---|---|---|---|
| 423; 434 | 411; 435 | 305; 305 to 457 | 524; 601 |

The host's 457 is of the version that only prefetched row by row; see below.

## What it costs

- **Bytes inside a region:** 1.65 times as many to a host, and 2.65 to the sibling, which gets both forms. A relay's log of blocks holds both too.
- **A relay's disk.** The sibling logs the form that it has decoded, so with rounded rows a relay writes about a third more (worked out). It cannot log the link's: planes can decode against a base on which that code would fail, and the failure would show only in a replay.
- **Staleness:** see the table.

## What failed, and wrong guesses

- **One pass by itself gains nearly nothing.** Hashing was thought to be a fifth of the work. But records were already under a fast CRC, and a row's time is mostly waiting for memory. It is kept because the planes need it, and it is no more code.
- **Inserts are no faster:** 1.18 µs in order of key and 1.21 to 1.24 in no order, before and after. Over a third is the kernel's first touch of a page, and most of the rest is the index. The second search of an insert is too small a part to remove.
- **Planes alone broke two simulations,** whose hosts have a fifth or a third more room than the link's blocks take. So relays keep both forms, and a connection that has had a backlog without ever carrying 14 MB in a second gets the link's (`mux/narrow.go`).
  The first rule went by the rate during the backlog, and so took a host that had only paused for a narrow one. A network between 110 Mbit/s and 1.65 times the link's rate is still not told from a host that is short of CPU. The receiver would have to say which.
- **Prefetching whole rows eight ahead, with no batch, was slower** (356 and 457 ns, against 305). A prefetch that misses the TLB seems to hold the processor up, and only a batch overlaps those waits. So the first line of each row is asked for in a batch, and the rest ahead. Batches of 16 whole rows were within the noise of that.
- **Writes of 256 KB** gained a tenth on a host together with frames of 128 KB, in one small run. They were left out, since every connection would hold 512 KB of buffers.

`9d6a8e39` and `bda49b35` have a switch for each design, and the benchmark's figures for lookups and lag. With `FRESHET_TRY=link` they are the design that lost: the link's code in one pass.

## Next

The work goes on in [what a host spends](what-a-host-spends.md), which meets the host's aim. The importer spends 0.12 µs on the planes, partly since it widens both rows to float32 in passes of their own.
