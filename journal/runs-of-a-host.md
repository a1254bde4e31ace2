# Runs of a host and its lookups, up to 8be687e0

What a host costs and how it behaves, measured from outside on real processes, with every answer checked.
A [relay that serves](../docs/configuration.md) runs the same code for lookups, with the same limits and metrics.
The baseline is 71ad8a8.

| what | target | baseline | now | |
|---|---|---|---|---|
| rows for each CPU second over Redis's, batches of 100 | 2 | 1.62 to 1.83 | 2.32 to 2.54 | met, on two cores of its own |
| with TLS, which Redis is spared | 2 | had none | 1.80 to 1.92 | **missed** |
| with TLS, on one busy core; on two that are 70% busy | 2 | | 2.15 to 2.79; 1.27 to 1.40 | met only on a busy core |
| without TLS, sharing eight cores with its client | 2 | not run | 1.85 to 1.98 | **missed** |
| batches of 5,000 | | 3.23 to 3.34 | 3.85 to 4.00; with TLS 3.37 to 3.67 | |
| p99 over a quiet host's: applying rows | 1.5 | 1.35 at best | 1.50; on noisier machines 1.45 to 1.93 | **not shown to be met** |
| catching up | 1.5 | 21 at best | 1.55; there 1.08 to 3.18 | **missed** |
| writing a checkpoint, which now only relays do | 1.5 | 7 at best | 1.25; there 0.75 to 1.65 | met in three runs of four |
| memory over rows, overloaded | bounded | 19.7 | 2.95 | see below |
| a host stalls: p99.9, with no lookup failed | 50 ms | 101 to 108 ms | 21 ms | met |
| a host dies and comes back | 50 ms | 131 to 276 ms | 5 to 9 ms | met |
| memory over rows, a shard of 1 GB | 1.15 | 1.21 to 1.23 | 1.135 to 1.141 | met |
| with 16 batches of 5,000 in flight | 1.15 | 1.27 | 1.17 | **missed** |
| a shard of 128 MB | 1.15 | 1.34 idle, 1.42 busy | 1.33, 1.43 | **missed** |
| 2,016 hosts against 32: origin CPU | 10% | not run | -12%, +19%; -2% in the mean | the machine's noise is larger than the target |
| bytes between sites; mean staleness | 10%; 1 s | not run | +1.2%, +1.1%; 0.000, +0.001 s | met |
| 504 of 2,016 hosts restart at once | no extra bytes, no harm | not run | none, none | met in the one run of two that counted |

These figures are from before each row had a [checksum](../docs/guarantees.md). They also predate the [limits on clients](../docs/security.md).
Measured since, a shard of 2 GB takes 1.14 times its rows. One of 1 GB takes 1.16, which **misses** the target.
A host serves [as many rows](receiving-a-row.md#lookups) for each CPU second as it did before them in batches of 100, and a tenth more in batches of 5,000.

## One host

    go run ./cmd/freshet-lab serve [--size 1GB] [--parts cost,latency,failover,overload,feeding,importing] [--no-tls] [--cores 8] [--rivals PATH]

It starts three origin nodes, two relays and two hosts on loopback, with rows of 256 bytes and the reference skew. The host under test has two cores,
the client four, and all else two. The machines were virtual, with eight AMD EPYC cores, and each figure has three rounds.
Cost is from just after d53a3f3. Latency, failure and memory are from 5cb88a8, on a quieter machine, and have not been measured with TLS.

**Cost.** The host and Redis take turns of half a second on the same cores, each with 16 callers. The kernel's time counts. In batches of 100 the host served
1.60, 1.41 and 1.58 million rows for each CPU second, and Redis 0.63, 0.59 and 0.68. With TLS it served 1.40, 1.48 and 1.44, while Redis happened to do 0.73, 0.77 and 0.80.
**The ratio depends on the machine,** and most on how long it waits for memory: nearly the same code gave 1.98 to 2.35 on the baseline's machine, and 2.69 to 2.74 on another.
It also needs cores that are the host's own, and busy. On a crowded machine of 32 cores, with a shard of 128 MB, one short round gave 0.73, and the baseline 0.81.
At `23d917c`, with TLS, on a machine where Redis managed only 0.26 million, the ratios were 1.40 to 1.76, and 3.11 to 3.24 in batches of 5,000.
The line for one and two cores is later, from a client on the other two or three of five, with shards of 512 and 256 MB. The cipher is 9% of a lookup.

**Latency.** 2,000 lookups a second arrive as a Poisson stream, and none waits for another. The p99 of each round, in milliseconds:

| the host is | baseline | now | all rounds now |
|---|---|---|---|
| quiet | 11.9, 0.49, 6.1 | 0.42, 0.53, 0.46 | 0.48 |
| applying 40,000 to 50,000 rows a second, from both relays | 0.77, 0.66, 22.4 | 0.65, 0.86, 0.61 | 0.73 |
| catching up on a quarter of its rows, after a pause | 10.9, 10.4, 27.2 | 0.74, 0.85, 0.60 | 0.75 |
| saving all its rows | 5.5, 41.1, 3.4 | 0.58, 0.61, 0.64 | 0.61 |

The baseline's quiet rounds had long stalls of their own, so the first table sets its best rounds against its best quiet one.
What remains is about a quarter of a millisecond. A lookup can still wait for one time slice of other work, and the relays that are busy then share the machine's caches.
The price is time: while it answers lookups, the host takes 10 s over that catch-up, and the baseline 2.6 s.
Three later runs had a quiet p99 of 1.0 to 1.9 ms, which drifted by more than the chores add. They are [in the journal](chores-beside-lookups.md).
All these are from when a host took each row from both relays, and [rested too much](hosts-that-fell-behind.md).
One try at `23d917c` says little: on a slow and shared machine the quiet p99 was 5 to 12 ms, the chores gave 0.7 to 1.4 times that, and a timeout ended it once the cores were oversubscribed.

**Failure.** A `client.Reader` with its defaults uses both hosts. One is stopped or killed for 4 s, and then brought back. The slowest lookup took 22 ms.
The baseline's figure for a death is partly the fault of [an earlier layout of the cores](when-a-host-stalls.md).

**Memory** is 1.12 times the rows, checksums included, and about 30 MB more, of which half is the program's file. So the target needs a shard of about 2 GB.
Redis took 1.57. It is read after each turn and each round, and not while the host first fills.

## A host that also imports

    go run ./cmd/freshet-lab serve --parts importing --size 256MB --writes 100000 --cores 32 --rounds 1 --length 3s
    go run ./cmd/freshet-lab serve --parts importing --size 2GB --writes 100000 --cores 20 --rounds 1 --shard-hosts 10    # memory

This starts a shard of 21 hosts (`--shard-hosts`), and times lookups on one of its relays and on a plain host, in turn on the same cores.
It does so with no writes, with room on the link, with a full link, and with the other relay down. It needs about 16 quiet cores.
These are three runs each on a virtual machine of 32, with TLS and about 100,000 rows a second. The node under test has two cores, and lookups alone take a quarter of them.

| what | target | measured | |
|---|---|---|---|
| the relay's p99 over the plain host's, with 21 hosts: room on the link | 1.5 | 1.50, 1.33, 2.39 | **missed** in one run of three |
| a full link | 1.5 | 3.56, 2.74, 2.57: 6.0 to 8.6 ms against 2.2 to 3.3 | **missed** |
| a full link, and the other relay down | 1.5 | 1.86, 1.32, 1.76 | **missed** |
| no writes | | 1.33, 1.05, 1.12 | |
| a plain host's memory over its rows, at 2 GB | 1.15 | 1.143 to 1.145; at most 1.148 | met |
| the relay's, with 10 hosts | 1.3 | 1.17 to 1.18 | met |
| the relay's, at 256 MB with 21 hosts | 1.3 | 1.44 to 1.49 | **missed** with so small a shard |

While many hosts are behind, a relay keeps a backlog for each, and can take twice its rows and more. `feeds.memory` bounds that.
The [journal](lookups-on-a-relay.md) has the runs.

## Overload

A host refuses a lookup with `RESOURCE_EXHAUSTED` if it waited for a core behind about 50 ms of other lookups, or if its client holds
more unsent answers than is left free of 256 MB. A `client.Reader` then asks another host. Watch `freshet_lookup_failures_total{code="ResourceExhausted"}`
and `freshet_lookup_unsent_bytes`. **Leave a host room for this:** below, it took 450 MB more than when idle.

A request may have 65,536 ids. One of over 580 KiB is refused on its length alone, also with `RESOURCE_EXHAUSTED`. A connection may have 256 calls open, and more wait in the client.
Calls with no request, idle connections and answers that nobody reads cost only [the client that holds them](../docs/security.md).

Eight clients each kept 256 lookups of 5,000 rows open for 15 s, on a shard of 256 MB. Slow ones read 5 MB a second. It is one round each, without TLS.

| | baseline, fast | slow | 145fa3d, fast | slow |
|---|---|---|---|---|
| memory | 4.8 GB | 5.1 GB | 0.76 GB | 0.70 GB |
| lookups answered | 4,937 | 230 | 5,702 | 309 |
| refused or failed | 2 | 0 | 81,703 | 12,835 |
| until a ninth client saw a publish: median, worst | 0.34, 1.9 s | 0.03, 0.35 s | 0.11, 0.40 s | 0.03, 1.6 s |

## What a host costs its relays

A host takes a partition's rows from the relay that imports it. Once it has caught up, it is forwarded the coded blocks that the relay receives, and decodes them itself.
So a relay sends each host about what it imports: at 3 TB, 8 Gbit/s to 19 hosts while the other relay is down. [The measurements](../docs/results.md).

A host that is behind, or runs an older release, is sent raw rows. Those are twice the size, or five times with `auto`. `freshet_raw_feeds` on a relay counts such sessions, one for each host and partition.
It should return to zero soon after a start or a failover. If it does not, look for an old release, or a host whose network or CPU cannot keep up.

A host that gets next to no rows (`fleet`) takes 0.0006 cores of its relays. Filling an empty one takes them [2.3 µs a row](../docs/results.md).

**The other relay stands by.** A host turns to it when it says that it imports, when the importer's connection breaks, or after 1.5 s of silence.
New rows come at once. The frontier waits for a comparison of the partition, which we estimate at a minute for a shard of 125 GB.
It also turns to it once the importer's rows have come too slowly for 20 s; see [a sick relay](details-that-left-the-manual.md#sick-relays). [More](one-relay-and-one-block.md).

## Two thousand hosts

Each region has 24 shards of 21 hosts, all real processes. The model is small, so the origin's CPU is nearly all its idle cost.
These runs show that hosts add nothing to the origin or the links. They say nothing of a relay that feeds 500 large shards.

On one large and quiet machine, `sudo freshet-lab run fleet`, `fleet-few` and `fleet-restart` play them. We used ten virtual machines and
[`fleet.sh`](../lab/machine/fleet.sh): 2 cores for the origin, 3 for each region's relays, 6 for each region's hosts, and 8 for the traffic.
There was no TLS, and no delay between sites. The code was f701af2 with the limits on overload. In the order of the runs:

| hosts | 2,016 | 32 | 32 | 2,016 | 32 | 2,016, which does not count |
|---|---|---|---|---|---|---|
| origin CPU for each row, µs | 286 | 326 | 328 | 392 | 382 | 409 |
| bytes between sites, MB | 75.5 | 74.6 | 74.6 | 75.4 | 74.6 | 75.4 |
| mean staleness, ms | 3.2 | 3.3 | 3.5 | 4.5 | 3.7 | 4.5 |
| cores for each relay | 0.24 | 0.08 | 0.08 | 0.24 | 0.08 | 0.28 |
| cores for each host | 0.004 | 0.025 | 0.030 | 0.005 | 0.029 | 0.005 |
| million rows checked, none wrong | 54 | 7 | 7 | 54 | 7 | 53 |

The origin's CPU rose through the runs, whatever the hosts: the three small ones differ by 17%. On one busy machine, d03e338 gave +8.0% of CPU, +1.3% of bytes and +0.60 s,
and two more runs there did not count because the lab fell behind. Their mean staleness was 7.8 and 24 s.

**The restart.** All 504 hosts of Europe were killed together, and started on empty disks. All were ready 15 real seconds after the kill.
Europe's link carried no more than the others (-0.02% of the model). None of the other 1,512 hosts refused, and their mean staleness did not rise (-1%).

**Two of these runs failed, and were not repeated.** We had set their start a minute ahead, and the lab was still reading the model back from its hosts 5 and 8 s after it.
So its trainer began late, which fails a run. One is the last column. The other was a second restart, where 154 hosts missed probes in the rush that followed,
122 of them outside Europe. At the fault, two minutes later, none outside Europe did. There were no extra bytes, and all were ready after 18 s.

On one slow machine, with TLS and 18 cores, `fleet` did not load: idle hosts alone took 13 cores. Connections then heard nothing for 4 s, and kept breaking until the lab gave up.
On all its 32 cores, at `e0c28df`, it loaded in 66 s and played to the end with no violation. We stopped it during the last checks, so it has no report.

The journal tells how each figure was reached: [lookups](the-cost-of-a-lookup.md), [latency](chores-beside-lookups.md),
[stalls](when-a-host-stalls.md), [memory](a-hosts-memory.md), [overload](a-host-under-overload.md) and [many hosts](two-thousand-hosts.md).
