# What a relay spends on a row

## The problem

In `bench/shard wide` a relay of `b66370e3` took 5.04 µs a row, and one of `dbe9fe4c` 3.8 to 4.3. With 19 hosts and the stand-in for the origin, two of those filled 32 cores short of 960,000 rows a second.
The aim was half the reference's CPU. No relay that feeds 19 hosts had been profiled.

## The account

Each column is 15 s of `perf record -e cpu-clock -g` on one relay of `wide`, kernel included, in µs for each row that the shard takes. A relay imports half of the rows, and sends those to 20 receivers.
The machine had 32 cores with AVX-512, and other work ran beside the benchmark at a lower priority. One run each.

| | `dbe9fe4c`, at 700,000 | after, at 960,000 |
|---|---|---|
| sending: the kernel | 0.50 | 0.33 |
| sending: AES-GCM | 0.26 | 0.27 |
| sending: copies on the way to the kernel | 0.24 | 0.21 |
| sending: choosing blocks, and making frames | 0.43 | 0.27 |
| importing: reading, decoding the link's code, coding planes, storing | 1.01 | 0.84 |
| the sibling's half: reading, decoding planes, storing | 0.43 | 0.38 |
| hearing hosts, mostly their receipts | 0.25 | 0.13 |
| Go's scheduler: putting threads to sleep, and waking them | 0.40 | 0.14 |
| the collector | 0.17 | 0.12 |
| the log on disk, seals and ticks | 0.14 | 0.12 |
| **all** | **3.83** | **2.81** |

Planes are coded once for the shard, by the importer, for 0.05 µs of each relay's figure. We had suspected the codes and the disk. But over half of a relay's CPU went on sending, and on the wake-ups that go with it.

## What changed

- **Longer beats:** 20 ms between sites and 40 inside a region, for 10 and 10. Blocks have about 1,000 rows, so there are half as many frames, and a sender wakes a quarter as often.
  A connection does not rest while a session on it is opening, since each round trip of a comparison would wait for a beat.
- **Writes of up to 256 KB inside a site,** for 64. They were left out before because every connection would hold their buffers. Now a socket borrows them for a turn, so an idle one holds none.
  A connection whose writes have had to wait goes back to 64 KB. A frame is also made in that buffer, which saves one of its five copies.
- **The sender asks for receipts,** eight in the length of a tail. A receiver used to send one for every 128 KB, which suited the shortest log, and was 4,000 a second for this relay.
- **A busy connection gives a partition's messages to the worker that has least to do.** They went by the partition's number, modulo the number of workers. But a shard's two relays import alternate partitions,
  so all rows on a connection went to one of two workers, or two of four. That made a host of three cores, and a relay of four, serial on each connection.

## What is left

A row is 810 bytes of sending for a relay: 81 to each of 20 receivers, for half of the rows. The cipher, the kernel and the copies take 0.8 µs for those, and only fewer bytes would lower that much.
Go's TLS copies each record before it seals it, and again to hand it over. Records of our own, or VAES, would save about 0.3 µs, which does not justify a cipher of our own.
