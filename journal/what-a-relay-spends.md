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

The four were measured only together. By the account, the beats and writes gained about 0.4 µs in sending and 0.2 in importing, the receipts 0.1, and all of them 0.25 in the scheduler.

## What was serial on a small machine

In [the runs on many machines](three-million-rows.md) a relay fell behind with a quarter of its cores idle. Pinning the relays of `wide` to three or four cores showed the same, and these causes beside the workers.

- **A relay kept a core for lookups, whatever happened.** Senders and imports queue for all cores but one. Now a relay takes the last one for a second, whenever its intake is saturated,
  or a connection has waited 10 ms for a core and still has live rows after a whole turn. Fills still leave that core alone. Lookups on such a relay wait longer meanwhile, which was not measured apart.
- **Only the end of a tick woke an idle connection for its ping,** and a tick takes every copy's lock up to three times. In a first load on three cores a tick took over 4 s, and hosts, sibling and origin all dropped the relay as silent.
  Sessions are now woken twice a second for as long as the tick gets from one lock to the next. A tick that hangs still brings silence.
- **That was not enough:** 22 connections still fell silent, for 36 before. We think that a frame's 19 turns each waited for a lock. A turn that has had to wait now ends its frame.
  No run since has had a silence. But those had four cores, and fills that keep no backlog, which had been two thirds of the relay's work. So this rule's own gain is not shown.
- **The partitions' logs were synced one after another.** A small copy gathers 4 MB for its log, which is 1.5 s at 40,000 rows a second. So 24 syncs of over 60 ms would end every log, and a loss of power would then cost all since the last checkpoint.
  That is arithmetic, and was not seen. What was seen, at 1.6 million rows a second, is logs ending because 200 ms of plain rows were over 4 MB. Syncs now run side by side, and a busy round is followed by another after 50 ms.

One run each, beside other work at a lower priority, with 19 hosts. The lag is that of the stalest of 64 rows.

| relays' cores | rows a second | | cores used | mean lag, ms | worst, s |
|---|---|---|---|---|---|
| 3 | 900,000 | a core is kept for lookups | 2.5 and 2.2 | 826 | 2.4: **failed** |
| 3 | 900,000 | the intake may take it | 2.1 | 80 | 0.6 |
| 3 | 1,000,000 | the same | 2.5 and 2.2 | 1,471 | 7.1: **failed** |
| 4 | 1,300,000 | the same, on later code | 2.6 to 3.6 | 406 | 3.0: **failed** on 19 hosts |
| 4 | 1,300,000 | senders may take it too | 2.8 to 3.2 | 157 | 2.3: **failed** on 2 hosts |

In the last two the machine was 90% busy, so the hosts may have been the limit. The second row's run was also a tenth cheaper on every node, so the machine was quieter.

## The rate that a shard holds

With a host at half its former cost, `wide --rate 1300000 --seed 7731` **held for its 60 s,** which is twice the rate that the reference has held on other machines. A relay took 2.38 µs a row, a host 0.45 and the stand-in 2.52.
The mean lag was 70 ms and the worst 0.44 s, and a fifth of the machine was idle. That is one run, beside other work.
An earlier run at 1.6 million **failed:** it used the machine up, fell behind, and stayed behind until the writes stopped.

Then `a67a029e` and the reference ran on one quiet machine of 32 cores, on which the stand-in's row costs a third more. One run each. The reference's benchmark was given the two new figures, and its cores waited 22 s for their host.

| | rows a second | | relay, µs a row | host | mean lag, ms | lookups' p99, ms |
|---|---|---|---|---|---|---|
| `b66370e3` | 650,000 | held | 5.02 | 1.68 | 89 | 21 |
| now | 650,000 | held | 3.12 | 0.65 | 62 | 6.7 |
| now | 1,450,000 | **fell behind** | 3.07 | 0.55 | 8,783 | 26 |
| now | 1,600,000 | **fell behind** | 3.10 | 0.44 | 15,759 | 28 |

So on one machine a relay takes **0.62 of the reference's CPU: within 0.85, and not half.** The beats cost no staleness against the reference, which has little room at its rate.
At 1.45 million the processes need about 29 of the 32 cores. No rate between 650,000 and that was run there, so twice the reference's rate is shown only on the faster machine.

The stand-in was not changed. Three quarters of its CPU is the product's own exporter and coder, and making the rows takes 0.26 µs.

## What is left

A row is 810 bytes of sending for a relay: 81 to each of 20 receivers, for half of the rows. The cipher, the kernel and the copies take 0.8 µs for those, and only fewer bytes would lower that much.
Go's TLS copies each record before it seals it, and again to hand it over. Records of our own, or VAES, would save about 0.3 µs, which does not justify a cipher of our own.
