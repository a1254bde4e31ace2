# Rows live in slabs, behind an index in key order

**The problem.** A host may take 1.15 times the bytes of its rows. For a row of 256 bytes that leaves 38, and its key and version take 16.
Feeds also compare ranges of keys, and the coding names a row by a prefix of its key, so a small range must be cheap to list.

## Against Pebble and a Go map

Commit 8016e01 has the program (`internal/store/versus`). It fills 4 million rows of 256 bytes, applies 8 million changes to rows drawn evenly,
merging by version, and looks up 4 million rows with the reference workload's skew. One run each, on a machine that was busy with other work:
trust the factors, not the digits. CPU includes all background work.

| engine | fill (µs a row) | apply (µs a row) | lookup (µs a row) | bytes written for each applied | resident ÷ rows |
|---|---|---|---|---|---|
| **Slabs**, with a checkpoint whenever half has changed | 1.3 | 1.9 | 0.32 | 2.1 | 1.17 |
| Go map, never saved, no order | 1.8 | 1.0 | 0.35 | none | 1.62 |
| Pebble 2.1.7 | 31 | 50 | 10 | 7.2 | 2.07 |
| Pebble, writing without a look at the version | 8.3 | 11 | 10 | 4.9 | 1.47 |

Pebble had no log, no compression, Bloom filters, a 32 MiB memtable and a cache of 1.15 times the rows. It was not tuned further.
Its resident size leaves out the page cache, and would fall with a smaller cache of its own.
The last line would be wrong on a host, which hears each row from two relays in any order. It shows that the read before each write is not the only cost.

We chose slabs. Pebble could hold more rows than fit in memory, but a host that serves from disk is not what rankers need.

## The index

An entry is 8 bytes: the key's leading 32 bits and a slot. Keys are uniform, so the key is its own hash, and linear probing that keeps
each run sorted gives key order for nothing.

One flat table would have been simpler, and we did not build it. A checkpoint arrives in key order, so each stage of a load would crowd
one corner of a table sized for the keys so far; and growing it would stall lookups for a time in proportion to the partition.
So the leading bits pick a segment of at most 2,048 keys ([now 8,192](a-hosts-memory.md#the-heap-around-the-index)), which grows and splits alone. A million rows fill in 0.16 µs each
in key order, and 0.34 µs in random order (`BenchmarkFill`).

| segments | index bytes a row, from 10,000 to 2 million rows |
|---|---|
| Up to 4,096 keys, 70-85% full | 10.1 to 13.5 |
| **Up to 2,048 keys, at most 88% full, using all that the allocator rounds up to** | 9.4 to 10.7 |

We had expected 9.4 to 11.4 of the first. Go rounds an allocation over 32 KiB up to whole 8 KiB pages.

A lookup mostly waits for memory, so a batch asks for its entries first, then its records, and only then reads them.
Over 4 million rows drawn evenly (`BenchmarkLookup`), a row took 640 ns without that, 230 ns with it, and 475 ns when only a record's first cache line was asked for.
On a table that fits in the cache it costs about 50 ns a row. A scan looks eight entries ahead in the same way, which took it from 520 to 300 ns a row.

## The whole process

With the index on the Go heap, the collector kept as much again in headroom, and a host missed its target with no lookup running.
The index has no pointers, so collecting often is cheap, and a host now allows 8 MiB or 10%. That made the garbage of each answer
costly, so values are now written to pooled buffers, which gRPC sends without another copy.

One host process with 4 million rows (1 GB) and two cores, and 16 callers over loopback with the reference skew. The servers took turns of 0.3 s, so that they met the same noise.

| server | resident ÷ rows: idle | after batches of 100 | of 5,000 | million rows for each CPU second: batches of 100 | of 5,000 |
|---|---|---|---|---|---|
| Redis 7.0.15, `MGET` | 1.56 | 1.57 | 1.58 | 0.23 | 0.26 |
| The first host | 1.19 | 1.23 | 1.28 | 0.31 | 0.48 |
| Smaller index and headroom | 1.14 | 1.16 | 1.18 | 0.27 | 0.39 |
| Also gRPC's workers, buffer and fixed windows | 1.14 | 1.16 | 1.19 | 0.27 | 0.38 |
| **Also pooled values** | 1.14 | 1.16 | 1.20 | 0.31 | 0.53 |

Tuning gRPC made no difference that we could see; it stays because the first profile spent 4% on growing stacks. Minutes earlier, taken one after the other, Redis gave 0.42 and 0.61, the first host 1.16 and 1.42, and the last 1.05 and 1.16.
So the lead over Redis lay between 1.35 and 2.5 times for batches of 100, and only a quiet machine can say where.

The store itself takes 1.10 times the rows. The other 40 to 100 MB are the program, the runtime and answers in flight. So a shard of 1 GB
meets 1.15 only while idle, and a smaller one does not meet it; by arithmetic, one of 2 GB does under these loads.

**What it costs.** A slab reuses the slots of dropped rows, but returns memory only when its table is closed or the node restarts.
A tombstone takes a whole record until it is dropped.
