# Receiving a row was mostly waiting for the index

**The problem.** Now that relays forward coded blocks, both relays and every host decode each row. The two relays together may spend 3 µs on it, TLS and
sockets included, and a host 2. That leaves about 1.2 µs to decode, check and apply it. `BenchmarkReceive` in package feed measures just that,
for rows of 128 fp16 weights in a table of four million. It took 1.5 µs.

**The wrong guess** was the decoder. It is 0.5 to 0.6 µs, and had been tuned before. The profile had nearly as much in waiting for the index and the rows,
although all of them were prefetched in batches of 32. Then the row was searched for twice more: once to prefetch it, and once to merge it.

**The second wrong guess** was the page tables, since the index is on the Go heap, in small pages. We were ready to write an allocator for it.
But a loop of ten lines in C fetched a random line of 40 MB in 14 ns from small pages and 12 from huge ones, where we paid 250.
The difference was what lay between two requests. Ours followed the directory to the segment and then called a function, for each key in turn.
A processor looks only so far ahead, so few requests were ever under way together.

**What we did** (2c0e9f5). `store.Locate` takes one step for all the keys of a block before the next, collects the addresses, and asks for them in one loop of assembly.
The decoder asks for a base's value two rows before it needs it. The slot in which a base was found is the one that is written.
A prefix now names the first live row in its range, where it had to be the only one. The block's checksum covers the key, so a wrong choice still fails.

A virtual machine of eight cores whose neighbours were busy, old and new in turn, in ns for each row:

| | before | after (77e5030) |
|---|---|---|
| exact, 134 bytes a row | 1,754, 1,534, 1,267 | 1,326, 1,124, 1,329 |
| rounded, 29 bytes a row | 1,894, 1,823, 1,618 | 978, 1,092, 1,213 |
| raw, over a row that is there | 630, 596, 586 | 484, 406, 503 |
| raw, into an empty table | 1,031, 976, 1,037 | 749, 852, 789 |

On a calmer machine, one run each: exact 1,455 and then 986, rounded 1,658 and then 1,175. No byte on the wire changed.

Filling is far from the speed of a copy. Over half of it is the first touch of each page, which is slow in a virtual machine. A slab of more than 128 MB
now takes huge pages from the start, which spares it the small faults and the copy into a huge page. A smaller one still cannot afford [the waste](a-hosts-memory.md).

## Lookups

Batches of 100 had [lost 15%](flipped-bits.md#what-it-cost), and we had blamed the port's limits. A profile gave those 2.5% and the rows' checksums 2%, and the collector 12%.
We found no one cause, and left all three. Lookups waited for the index in the same way as blocks, and use `Locate` too.
Million rows for each CPU second, with TLS and 512 MB, three builds taking turns in one cluster:

| | 5d53c00 | e511099 | with `Locate` |
|---|---|---|---|
| batches of 100 | 0.83, 0.76, 0.69 | 0.78, 0.74, 0.55 | 0.86, 0.82, 0.71 |
| batches of 5,000 | 1.36, 1.46, 1.43 | 1.23, 1.26, 1.26 | 1.61, 1.65, 1.57 |

## What did not help

Decoding the ANS symbols is 42% of the decoder. Three versions of its loop took turns in one process, 12,000 times each. The figures are the best times of four runs, for 128 weights.

| | ns | |
|---|---|---|
| as it was | 175 to 184 | kept |
| two steps fewer between one state and the next (77e5030, removed in 08204ef) | 180 to 186 | It has more instructions, and a core that is shared is short of those. |
| nine instructions a weight in place of twelve, and a second pass to unpack | 165 to 175 | 1% of a row, for a loop that is harder to read. Not committed. |
| CRC-32C for a row's checksum | 27, against 21 | As [before](flipped-bits.md). |

More ANS states would need a new format. A forwarded block must be readable by every host of a region, and each state costs 10 bits in blocks that may hold only a few rows. We did not build it.

A row is still hashed three times: the old record, the decoded value and the new record. Together that is 80 ns. The first cannot go, although the block's
checksum vouches for the base: if a bit of the old version had flipped downward, an older row could replace a newer one.

## One connection, several cores

At 3 TB with `auto`, a host is sent a million rows a second, and all on one connection while a relay is down. One goroutine cannot keep up with that.
A connection whose reader is more than half busy therefore hands each partition's messages to one of up to four workers ([`workers.go`](../internal/network/link/workers.go)).
That is arithmetic and not a measurement: no origin that we could run publishes so fast.
